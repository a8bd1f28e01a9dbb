//! The blocks of the manual stop at a failure, and a repetition completes them.

use crate::harness::wait_until;
use crate::rehearsal::{Rehearsal, SMALL_PLAN, get_commands};

const OPTIONS: &str = "profile_options='--tick-ms 100' drain_seconds=1\n";
/// Kills the shell of `run_steps` in place of the call of `blindlist` that the file `calls` counts as number `$limit`.
const INTERRUPTION: &str = r#"BLINDLIST_LOG=info; : >calls
    blindlist() {
        [[ $1 != node ]] || exec blindlist "$@"
        echo >>calls
        (($(wc -l <calls) < limit)) || { kill -KILL $$; exit 2; }
        command blindlist "$@"
    }
"#;

/// Interrupts the block after `heading` at a later command each time, until it succeeds.
fn repeat_until_complete(rehearsal: &Rehearsal, heading: &str) {
    for limit in 1.. {
        let restore_options = format!("restore_options='--serial {} --discard-later-versions'", 200 + limit);
        let script = format!("limit={limit} {restore_options} {OPTIONS}{INTERRUPTION}{}", get_commands(heading));
        let outcome =
            rehearsal.run_script(&script.replace("--wait 1800", "--wait 90").replace("--wait 900", "--wait 90"));
        if outcome.exit_code == Some(0) {
            return assert!(limit > 1, "{heading:?} has ignored the failure of its first command");
        }
        let call_count = std::fs::read(rehearsal.get_path("calls")).unwrap().len();
        assert!(call_count >= limit, "{heading:?} fails after an interruption: {outcome:?}");
    }
}

/// Expects every node to be ready, and the agent to find the new entry `host`.
fn check_service(rehearsal: &Rehearsal, host: &str) {
    let script = format!(
        "for party in publisher a b; do blindlist status --dir $party/g1 --wait 60; done
        on_host publisher blindlist publish --config g1/nodes/publisher-0/config.toml --update /dev/stdin <<<{host}"
    );
    rehearsal.run_script(&script).expect_exit_code(0);
    let script = format!("blindlist check --config user/agent.toml {host}");
    wait_until("the agent lists the host", || rehearsal.run_script(&script).exit_code == Some(1));
}

fn check_interruptions(rehearsal: &Rehearsal, headings: &[&str]) {
    for (index, heading) in headings.iter().enumerate() {
        repeat_until_complete(rehearsal, heading);
        check_service(rehearsal, &format!("step-{index}.example"));
    }
}

#[test]
fn interrupted_creation_and_key_procedures_are_completed() {
    let rehearsal = Rehearsal::new("");
    rehearsal.run_script(SMALL_PLAN).expect_exit_code(0);
    repeat_until_complete(&rehearsal, "Create the sites");
    rehearsal.run_sections(&["Sign the first version"]);
    repeat_until_complete(&rehearsal, "Start the servers");
    rehearsal.run_sections(&["Start an agent"]);
    repeat_until_complete(&rehearsal, "A stolen key");
    check_interruptions(&rehearsal, &["Replace the stolen key", "Renew", "Rotate online keys"]);
    rehearsal.run_sections(&["Replace a root"]);
    check_interruptions(&rehearsal, &["Retire the previous root"]);
}

#[test]
fn interrupted_replacements_and_restore_are_completed() {
    let rehearsal = Rehearsal::start("");
    rehearsal.run_sections(&["Back up"]);
    check_interruptions(&rehearsal, &["Replace a machine", "Replace the publisher's host", "Restore"]);
}

#[test]
fn interrupted_changes_of_the_list_and_the_cells_are_completed() {
    let headings = ["Resize the list", "Change the link profile", "Add a cell", "Drain a cell"];
    check_interruptions(&Rehearsal::start(""), &headings);
}

#[test]
fn interrupted_changes_of_a_pool_are_completed() {
    check_interruptions(&Rehearsal::start_pool(), &["Add a machine", "Remove a machine"]);
}

#[test]
fn blocks_fail_while_a_host_is_down_and_are_completed_after_its_return() {
    let rehearsal = Rehearsal::start("");
    rehearsal.run_sections(&["Back up"]);
    let run_block = |heading| {
        let block = get_commands(heading).replace("--wait 1800", "--wait $timeout");
        rehearsal.run_script(&format!("timeout=90; [[ ! -e down/b-2 ]] || timeout=1; {OPTIONS}{block}"))
    };
    let headings = [
        "Renew",
        "Rotate online keys",
        "Replace the stolen key",
        "Replace a machine",
        "Resize the list",
        "Change the link profile",
        "Replace the publisher's host",
        "Add a cell",
        "Drain a cell",
    ];
    for (index, heading) in headings.into_iter().enumerate() {
        rehearsal.run_script("blindlist status --dir b/g1 --host b-2 --wait 60; stop_host b-2").expect_exit_code(0);
        assert_ne!(run_block(heading).exit_code, Some(0), "{heading:?} hides that a host is down");
        let check = "blindlist check --config user/agent.toml listed-7.example";
        wait_until("the agent answers", || rehearsal.run_script(check).exit_code == Some(1));
        rehearsal.run_script("start_host b-2").expect_exit_code(0);
        run_block(heading).expect_exit_code(0);
        check_service(&rehearsal, &format!("step-{index}.example"));
    }
}

#[test]
fn operator_refuses_finished_link_profiles_until_it_has_moved_every_group() {
    let rehearsal = Rehearsal::start("");
    let sign = "blindlist init link-profile --dir publisher/g1 --root-key publisher/offline/root.toml >&2";
    let send = "send_files publisher link-profiles.toml";
    rehearsal.run_script(&format!("{sign} --tick-ms 100; {send}; update_parties")).expect_exit_code(0);
    let expected = rehearsal.read_files("hosts/*/link-profiles.toml");
    let push = "blindlist init push --dir a/g1";
    rehearsal.run_script(&format!("{sign} --finish; {send}; {push}")).expect_error("a-frontend-0 still serves");
    assert_eq!(rehearsal.read_files("hosts/*/link-profiles.toml"), expected);
    let value = "{ profile_serial = 1, moved_groups = 1, draining_groups = 0 }";
    rehearsal.run_script(&format!("sed -i '1i group_move = {value}' a/g1/site.toml; {push}")).expect_exit_code(0);
}

#[test]
fn hosts_get_no_directory_with_new_groups_before_those_are_ready() {
    for heading in ["Add a cell", "Add a machine"] {
        let rehearsal = if heading == "Add a cell" { Rehearsal::start("") } else { Rehearsal::start_pool() };
        let read_directory = || rehearsal.read_files("hosts/a-0/g1/public/a-directory.toml");
        let expected = read_directory();
        rehearsal.run_script(&get_commands(heading).replace("blindlist status", "false")).expect_exit_code(1);
        assert!(expected.len() == 1 && read_directory() == expected, "{heading}");
    }
}
