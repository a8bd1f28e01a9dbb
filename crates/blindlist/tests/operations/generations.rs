//! While two generations run, a confirmed command has the same effect in both.

use crate::harness::{Outcome, wait_until};
use crate::rehearsal::{Rehearsal, SMALL_PLAN, get_commands};

/// A publisher polls its feeds at its start, and then not for the duration of a test.
const FUNCTIONS: &str = r#"
run_command() { blindlist "${@:2}" --config "publisher/$1/nodes/${publisher:-publisher-0}/config.toml"; }
write_feed() { { printf '%s\n' "$@"; print_list; } >download && mv download feeds/a.txt; }
poll_feeds() {
    site=$1 restart_nodes publisher publisher-0
    for _ in {1..300}; do [[ $(run_command $1 feeds status) ]] && return; sleep 0.1; done
    return 1
}
"#;
const SET_FEED_DIRECTORY: &str = r#"
sed -i "1i publisher.feed_directory = \"$PWD/feeds\"" publisher/$site/site.toml
blindlist init push --dir publisher/$site
"#;
const ADD_STANDBY: &str = "sed -i 's/\"publisher-0\"/\"publisher-*\"/' plan/placement.toml\n";

fn run_script(rehearsal: &Rehearsal, script: &str) -> Outcome {
    rehearsal.run_script(&[FUNCTIONS, script].concat())
}

/// Starts both generations with the feed `a.txt`. Each has the number of publishers in `publisher_counts`.
fn start_generations(publisher_counts: [u8; 2]) -> Rehearsal {
    let rehearsal = Rehearsal::new("");
    run_script(&rehearsal, "mkdir feeds; write_feed first.example").expect_exit_code(0);
    let start_servers = get_commands("Start the servers")
        .replace("publisher a b; do start_nodes $party; done", "a b; do start_nodes $party; done; poll_feeds $site")
        .replace("in publisher a b", "in a b");
    let steps = [("", "Sign the first version"), (get_commands("Raise `max_records`"), "Seed the generation")];
    for ((variables, seed_heading), count) in steps.into_iter().zip(publisher_counts) {
        let options = format!("SPEC_OPTIONS='--set publisher_count={count}'\n");
        let sites = [variables, &options, SMALL_PLAN, ADD_STANDBY, get_commands("Create the sites")].concat();
        run_script(&rehearsal, &[&sites, SET_FEED_DIRECTORY, get_commands(seed_heading), &start_servers].concat())
            .expect_exit_code(0);
    }
    rehearsal
}

#[track_caller]
fn expect_equal_lists(rehearsal: &Rehearsal, expected_count: usize) {
    let [old, new] = ["g1", "g2"].map(|site| {
        let script = format!("poll_feeds {site}; run_command {site} export");
        run_script(rehearsal, &script).expect_exit_code(0).stdout
    });
    assert_eq!([old.lines().count(), new.lines().count()], [expected_count; 2]);
    assert!(old == new, "the generations have different records");
}

#[test]
fn rollback_and_replacement_outlast_the_next_poll_whichever_generation_has_polled_first() {
    let rehearsal = start_generations([1, 1]);
    let version = rehearsal.get_reports("publisher/g1")["publisher-0"].health.version.unwrap();
    let rollback = format!("run_command g1 rollback --to {version} --store-directory a/data/g1/a-store-0/data");
    for (site, hosts, command) in [
        ("g2", "first.example wrong-1.example", rollback.as_str()),
        ("g1", "wrong-{1,2}.example", &rollback),
        ("g1", "wrong-{1,2,3}.example", "run_command g1 publish <(echo first.example; print_list)"),
    ] {
        run_script(&rehearsal, &format!("write_feed {hosts}; poll_feeds {site}; {command}")).expect_exit_code(0);
        expect_equal_lists(&rehearsal, 5001);
    }
    // Generation 2 can no longer import the reports that the rollback rejects in generation 1.
    let script = format!("write_feed wrong-4.example; poll_feeds g1; rm feeds/a.txt; {rollback}");
    run_script(&rehearsal, &script).expect_error("different entries of the feed \"a.txt\"");
    run_script(&rehearsal, &format!("write_feed wrong-4.example; {rollback}")).expect_exit_code(0);
    expect_equal_lists(&rehearsal, 5001);
}

#[test]
fn rollback_and_replacement_keep_a_feed_that_fits_only_the_next_generation() {
    let rehearsal = start_generations([1, 1]);
    let version = rehearsal.get_reports("publisher/g1")["publisher-0"].health.version.unwrap();
    let rollback = format!("rollback --to {version} --store-directory a/data/g1/a-store-0/data");
    run_script(&rehearsal, "seq -f 'large-%.0f.example' 15000 >feeds/b.txt").expect_exit_code(0);
    for command in [&rollback, "publish <(echo first.example; print_list)"] {
        let script = format!("run_command g1 publish --update <(echo wrong.example) >&2; run_command g1 {command}");
        run_script(&rehearsal, &script).expect_error("different entries of the feed \"b.txt\"");
        let counts = run_script(&rehearsal, "for site in g1 g2; do run_command $site export | wc -l; done");
        assert_eq!(counts.expect_exit_code(0).stdout, "5001\n20001\n", "command={command}");
    }
}

#[test]
fn replacement_removes_a_record_that_a_rollback_has_restored_in_both_generations() {
    let rehearsal = start_generations([1, 1]);
    let version = rehearsal.get_reports("publisher/g1")["publisher-0"].health.version.unwrap();
    let rollback = format!("run_command g1 rollback --to {version} --store-directory a/data/g1/a-store-0/data");
    let replacement = "run_command g1 publish <(echo second.example; print_list)";
    let count_records = "for site in g1 g2; do run_command $site export | wc -l; done";
    // With equal feeds, also when only a repetition reaches generation 2.
    let script = format!("write_feed second.example; {rollback} >&2; site=g2 stop_nodes publisher; {replacement}");
    run_script(&rehearsal, &script).expect_error("but the next one has not");
    run_script(&rehearsal, &format!("poll_feeds g2; {replacement}")).expect_exit_code(0);
    expect_equal_lists(&rehearsal, 5001);
    // With a feed that fits only generation 2.
    run_script(&rehearsal, &rollback).expect_exit_code(0);
    run_script(&rehearsal, &format!("seq -f 'large-%.0f.example' 15000 >feeds/b.txt; {replacement}"))
        .expect_error("different entries of the feed \"b.txt\"");
    assert_eq!(run_script(&rehearsal, count_records).expect_exit_code(0).stdout, "5001\n20001\n");
}

#[test]
fn accepted_feed_stays_in_a_generation_that_does_not_see_its_file() {
    let rehearsal = start_generations([1, 1]);
    for (edit, site, expected) in [
        (r#"s|/feeds"|/other"|"#, "g1", "its file is not in feed_directory"),
        ("/^feed_directory/d", "g1", "runs without feed_directory"),
        ("/^feed_directory/d", "g2", "runs without feed_directory"),
    ] {
        // Only the running process has the edit.
        let script = format!(
            "mkdir -p other; path=publisher/g2/nodes/publisher-0/config.toml
            sed -i.old '{edit}' $path; poll_feeds g2; mv $path.old $path
            run_command {site} feeds accept a.txt"
        );
        run_script(&rehearsal, &script).expect_error(expected);
    }
    expect_equal_lists(&rehearsal, 5001);
}

#[test]
fn repeated_command_reaches_the_generation_that_missed_it() {
    let rehearsal = start_generations([1, 1]);
    let script = "write_feed bit.ly; echo other.example >feeds/b.txt; poll_feeds g1; poll_feeds g2
        run_command g1 publish --update <(printf 'op,url\ndelete,listed-2.example\ndelete,listed-3.example\n')
        run_command g1 allow listed-{1,2}.example
        rm feeds/b.txt; site=g2 stop_nodes publisher";
    run_script(&rehearsal, script).expect_exit_code(0);
    let commands = [
        "allow --remove listed-1.example",
        "allow --remove listed-2.example",
        "allow --remove listed-3.example",
        "feeds accept-entry bit.ly",
        "feeds accept b.txt",
    ];
    let run_command = |command: &str| run_script(&rehearsal, &format!("run_command g1 {command}"));
    for command in commands {
        run_command(command).expect_error("but the next one has not");
    }
    run_script(&rehearsal, "site=g2 start_nodes publisher").expect_exit_code(0);
    wait_until("generation 2 has a publisher", || {
        rehearsal.get_reports("publisher/g2").values().any(|report| report.health.is_ready)
    });
    for command in commands {
        run_command(command).expect_exit_code(0);
        run_command(command).expect_error("the publisher has refused the request");
    }
    // Only the delete of listed-2.example, which was also allowlisted, remains.
    expect_equal_lists(&rehearsal, 5000);
    run_command("publish --update <(printf 'op,url\ndelete,listed-2.example\n')").expect_exit_code(0);
    run_command("allow --remove listed-2.example").expect_exit_code(0);
    expect_equal_lists(&rehearsal, 5001);
}

#[test]
fn change_reaches_the_next_generation_after_a_failover_of_either() {
    let rehearsal = start_generations([3, 2]);
    for (index, (site, standby, publisher)) in
        [("g2", "publisher-1", "publisher-0"), ("g1", "publisher-2", "publisher-2")].into_iter().enumerate()
    {
        run_script(&rehearsal, &format!("site={site}; stop_nodes publisher; start_nodes publisher {standby}"))
            .expect_exit_code(0);
        wait_until("the standby leads", || {
            rehearsal.get_reports(&format!("publisher/{site}")).values().any(|report| report.health.is_ready)
        });
        let script = format!(
            "publisher={publisher} run_command g1 allow listed-{index}.example >&2
            publisher=publisher-1 run_command g2 export"
        );
        assert_eq!(run_script(&rehearsal, &script).expect_exit_code(0).stdout.lines().count(), 5000 - index);
    }
}

#[test]
fn change_during_a_replacement_follows_it_in_both_generations() {
    let rehearsal = start_generations([1, 1]);
    // The pause queues the second request before the first one has passed its poll in generation 2.
    let script = r#"pid=$(<publisher/run/g2/publisher-0.pid)
        trap 'kill -CONT $pid' EXIT
        wait_for_count() { for _ in {1..300}; do (($(run_command g1 export | wc -l) == $1)) && return; sleep 0.1; done; return 1; }
        kill -STOP $pid
        run_command g1 publish <(print_list) & first_pid=$!
        wait_for_count 5000
        run_command g1 publish --update <(echo later.example) & second_pid=$!
        wait_for_count 5001
        kill -CONT $pid
        wait $first_pid
        wait $second_pid"#;
    run_script(&rehearsal, script).expect_exit_code(0);
    expect_equal_lists(&rehearsal, 5001);
}

#[test]
fn change_is_not_confirmed_without_the_site_of_the_next_generation_until_forwarding_ends() {
    let rehearsal = start_generations([1, 1]);
    let run_command = |command: &str| run_script(&rehearsal, &format!("run_command g1 {command}"));
    run_command("feeds end-forwarding").expect_error("generation 2 has a site on this host");
    run_script(&rehearsal, "site=g2 stop_nodes publisher; mv publisher/g2 g2.removed").expect_exit_code(0);
    // The first version precedes the export, and a rollback does not restore that.
    let rollback = "rollback --to 1 --store-directory a/data/g1/a-store-0/data";
    for command in [rollback, "allow listed-1.example", "allow --remove other.example", "feeds reset"] {
        run_command(command).expect_error("generation 2, which has no site on this host");
    }
    assert_eq!(run_command("export").expect_exit_code(0).stdout.lines().count(), 5000);
    run_command("feeds end-forwarding --dry-run").expect_exit_code(0);
    run_command("allow listed-1.example").expect_error("feeds end-forwarding");
    run_command("feeds end-forwarding").expect_exit_code(0);
    run_command("allow listed-1.example").expect_exit_code(0);
    // A publisher records a next generation whose export it has missed, as after an upgrade.
    let script = "mv g2.removed publisher/g2; poll_feeds g1; run_command g1 allow listed-2.example";
    run_script(&rehearsal, script).expect_error("but the next one has not");
    run_script(&rehearsal, "mv publisher/g2 g2.removed; run_command g1 allow listed-2.example")
        .expect_error("generation 2, which has no site on this host");
    run_script(&rehearsal, "mv g2.removed publisher/g2").expect_exit_code(0);
}

#[test]
fn export_is_refused_if_the_host_of_a_standby_lacks_the_next_generation() {
    let rehearsal = Rehearsal::new("--set publisher_count=2");
    let add_host = "echo 'hosts.publisher-1 = { address = \"127.0.3.2\", processes = [\"publisher-1\"] }' \
                    >>plan/placement.toml\n";
    let configure = [get_commands("Raise `max_records`"), "SPEC_OPTIONS=\n", SMALL_PLAN].concat();
    for plan in [[SMALL_PLAN, add_host].concat(), configure] {
        rehearsal.run_script(&[&plan, get_commands("Create the sites")].concat()).expect_exit_code(0);
    }
    run_script(&rehearsal, "run_command g1 export --version 1 --feed-state feed-state")
        .expect_error("no publisher at 127.0.3.2");
}

#[test]
fn second_seed_refuses_an_export_whose_tombstone_is_on_another_host() {
    let rehearsal = start_generations([2, 1]);
    let run_export = "site=g2 erase_data publisher; run_command g1 export --feed-state feed-state >export.jsonl";
    let run_seed = "blindlist init seed --dir publisher/g2 --export export.jsonl --feed-state feed-state >/dev/null";
    let start_publisher = |site: &str, node: &str| {
        let script = format!("site={site}; stop_nodes publisher; start_nodes publisher {node}");
        run_script(&rehearsal, &script).expect_exit_code(0);
        wait_until("the publisher leads", || {
            rehearsal.get_reports(&format!("publisher/{site}")).values().any(|report| report.health.is_ready)
        });
    };
    // The publisher of the export forwards the change, and then a standby does.
    for (index, node) in ["publisher-0", "publisher-1"].into_iter().enumerate() {
        run_script(&rehearsal, run_export).expect_exit_code(0);
        start_publisher("g2", "publisher-0");
        if node != "publisher-0" {
            start_publisher("g1", node);
        }
        let script = format!(
            "publisher={node} run_command g1 allow listed-{index}.example; site=g2 erase_data publisher
            find publisher/data/g1 -name 'stale-export-*' -delete"
        );
        run_script(&rehearsal, &script).expect_exit_code(0);
        run_script(&rehearsal, run_seed).expect_error("no publisher on this host confirms");
    }
    start_publisher("g1", "publisher-0");
    run_script(&rehearsal, run_seed).expect_error("no publisher on this host confirms");
    run_script(&rehearsal, &format!("{run_export}; {run_seed}")).expect_exit_code(0);
}

#[test]
fn seed_needs_an_export_that_has_found_its_site() {
    let rehearsal = Rehearsal::new("");
    let start_servers = ["Create the sites", "Sign the first version", "Start the servers"].map(get_commands).concat();
    rehearsal.run_script(&[SMALL_PLAN, &start_servers].concat()).expect_exit_code(0);
    let run_export = |name: &str, options: &str| {
        run_script(&rehearsal, &format!("run_command g1 export {options} --feed-state {name}.state >{name}.jsonl"))
    };
    let run_seed = |name: &str| {
        let files = format!("--export {name}.jsonl --feed-state {name}.state --output $(mktemp -u -p .)");
        rehearsal.run_script(&format!("blindlist init seed --dir publisher/g2 {files}"))
    };
    run_export("early", "").expect_exit_code(0);
    let version =
        run_script(&rehearsal, "run_command g1 allow listed-7.example | jq .version").expect_exit_code(0).stdout;
    let create_sites = [get_commands("Raise `max_records`"), SMALL_PLAN, get_commands("Create the sites")].concat();
    rehearsal.run_script(&(create_sites + "site=g1 stop_nodes publisher")).expect_exit_code(0);
    run_export("unrecorded", &format!("--version {}", version.trim())).expect_exit_code(0);
    run_export("failed", "").expect_error("has not recorded the next generation");
    run_seed("early").expect_error("before generation 1 had recorded generation 2");
    run_seed("unrecorded").expect_exit_code(0);

    rehearsal.run_script("site=g1 start_nodes publisher").expect_exit_code(0);
    wait_until("the publisher leads", || {
        rehearsal.get_reports("publisher/g1").values().any(|report| report.health.is_ready)
    });
    run_export("recorded", "").expect_exit_code(0);
    // The export of a standby leaves its marker on another host.
    rehearsal.run_script("mv publisher/g2/exported .").expect_exit_code(0);
    run_seed("recorded").expect_error("copy its g2/exported here");
    rehearsal.run_script("cp exported publisher/g2").expect_exit_code(0);
    run_seed("recorded").expect_exit_code(0);
    // That host still has the marker, but only a new export of the same list seeds again.
    rehearsal.run_script("mv exported publisher/g2").expect_exit_code(0);
    run_seed("recorded").expect_error("precedes an earlier start of that generation");
    run_export("repeated", "").expect_exit_code(0);
    run_seed("repeated").expect_exit_code(0);
}
