//! The procedures of `docs/keys.md`.

use std::collections::BTreeMap;

use blindlist_client::{CheckResult, Client, ClientOptions};
use blindlist_runtime::read_clock;
use serde_json::{Value, json};

use crate::harness::wait_until;
use crate::load::run_under_load;
use crate::rehearsal::{Rehearsal, get_commands};

const SITES: [&str; 3] = ["publisher/g1", "a/g1", "b/g1"];
const PUBLISHER_CONFIG: &str = "--config publisher/g1/nodes/publisher-0/config.toml";

fn get_details(rehearsal: &Rehearsal, site: &str) -> BTreeMap<String, Value> {
    rehearsal.get_reports(site).into_iter().map(|(name, report)| (name, json!(report.details))).collect()
}

fn run_for_all_parties(rehearsal: &Rehearsal, heading: &str) {
    rehearsal.run_script(&format!("parties='publisher a b'\n{}", get_commands(heading))).expect_exit_code(0);
}

/// Lists `host`, and waits until the agent in the directory `user` reports that.
fn publish_and_check(rehearsal: &Rehearsal, user: &str, host: &str) {
    rehearsal.run_script(&format!("blindlist publish {PUBLISHER_CONFIG} --update <(echo {host})")).expect_exit_code(0);
    let script = format!("blindlist check --config {user}/agent.toml {host}");
    wait_until("the agent lists the host", || rehearsal.run_script(&script).exit_code == Some(1));
}

#[test]
fn renewal_revocation_and_root_rotation_restart_no_node_and_refuse_no_check() {
    let rehearsal = Rehearsal::start("");
    let before = rehearsal.get_process_ids();
    run_under_load(&rehearsal, "user", true, || {
        let not_after = read_clock().unix_seconds + 30;
        let renew = |options: &str| {
            let script = format!(
                "for party in publisher a b; do
                     blindlist init delegate --dir $party/g1 --root-key $party/offline/root.toml {options}
                 done; update_parties"
            );
            rehearsal.run_script(&script).expect_exit_code(0);
        };
        renew(&format!("--not-after {not_after}"));
        wait_until("every node has the short delegation", || {
            let mut reports = SITES.iter().flat_map(|site| get_details(&rehearsal, site).into_values());
            reports.all(|report| report["delegation_not_after"] == not_after)
        });
        renew("");
        rehearsal.run_sections(&["Renew", "Rotate online keys"]);
        rehearsal.run_script(&["trusted_host=a-0\n", get_commands("A stolen key")].concat()).expect_exit_code(0);
        wait_until("the other nodes and the agent have left the revoked ones", || {
            let reports = get_details(&rehearsal, "a/g1");
            reports["a-store-2"]["responsive_worker_count"] == 4
                && reports["a-frontend-1"]["lease_count"] == 0
                && get_details(&rehearsal, "b/g1")
                    .values()
                    .all(|report| report["key_statement_serials"] == json!([1010, 0, 1002]))
        });
        // The revoked store has not heard of its revocation. The third one is not ready while it lags behind an update.
        wait_until("only the third store counts", || {
            let output = rehearsal.run_script("blindlist status --dir a/g1 a-store-2").expect_exit_code(1).stdout;
            output.contains("would leave 1 ready stores")
        });
        rehearsal
            .run_script("blindlist init push --dir a/g1 a-worker-1; reload_nodes a a-worker-1")
            .expect_exit_code(2);
        rehearsal.run_script("reload_nodes a a-worker-1").expect_exit_code(0);
        wait_until("a revoked node is neither ready nor safe to stop", || {
            // This copy of the site predates the revocation, so the cause is the node's own.
            let output = rehearsal.run_script("blindlist status --dir a/medium/g1 a-worker-1").stdout;
            output.contains("the key is revoked") && output.contains("a-worker-1 cannot start again")
        });
        rehearsal.expect_partial_failure("sign_offline a", "its key is revoked");
        wait_until("the short delegations have expired", || read_clock().unix_seconds > not_after);
        rehearsal.run_sections(&["Replace the stolen key"]);
        wait_until("the nodes are back", || {
            let reports = get_details(&rehearsal, "a/g1");
            reports["a-store-1"]["responsive_worker_count"] == 6 && reports["a-frontend-1"]["lease_count"] == 1
        });
        run_for_all_parties(&rehearsal, "Replace a root");
    });
    assert_eq!(rehearsal.get_process_ids(), before);
}

#[test]
fn publisher_cannot_publish_with_its_rotated_out_key() {
    let rehearsal = Rehearsal::start("");
    rehearsal.run_script("cp -a hosts/publisher/g1 previous-site").expect_exit_code(0);
    rehearsal.run_sections(&["Rotate online keys"]);
    publish_and_check(&rehearsal, "user", "new-key.example");
    let count_rejections =
        || get_details(&rehearsal, "b/g1")["b-store-0"]["replica"]["links"]["unauthorized"].as_u64().unwrap();
    let rejection_count = count_rejections();
    let script =
        "erase_data publisher; rm -r hosts/publisher/g1; mv previous-site hosts/publisher/g1; start_nodes publisher";
    rehearsal.run_script(script).expect_exit_code(0);
    wait_until("a store rejects its handshakes", || count_rejections() > rejection_count + 20);
    let script = format!("blindlist publish {PUBLISHER_CONFIG} --timeout 3 --update <(echo old-key.example)");
    rehearsal.run_script(&script).expect_error("3");
    assert_eq!(get_details(&rehearsal, "publisher/g1")["publisher-0"]["is_leader"], false);
    rehearsal.run_script("blindlist check --config user/agent.toml old-key.example").expect_exit_code(0);
}

#[test]
fn fleet_serves_clients_with_the_first_file_after_every_root_is_retired() {
    let rehearsal = Rehearsal::start_from_plan(&get_commands("Plan").replace("--output", "--scan-rate 1 --output"), "");
    let first_config = rehearsal.read_client_config();
    run_for_all_parties(&rehearsal, "Replace a root");
    run_for_all_parties(&rehearsal, "Retire the previous root");
    publish_and_check(&rehearsal, "user", "connected.example");

    rehearsal.run_script("cp user/client.toml publisher/g1/public").expect_exit_code(0);
    rehearsal.start_agent(2, r#"state_directory = "state""#);
    publish_and_check(&rehearsal, "user2", "offline.example");
    let count_statements = || rehearsal.run_script("find user2/state -name '*.keys'").stdout.lines().count();
    wait_until("the agent has stored all statements", || count_statements() == 3);
    rehearsal.run_script(&format!("blindlist export {PUBLISHER_CONFIG} --version 1")).expect_exit_code(0);
    let newest = rehearsal.run_script(&format!("blindlist export {PUBLISHER_CONFIG}")).expect_exit_code(0).stdout;
    assert_eq!(newest.lines().count(), 5002);

    // Without links the publisher's root comes from the pointer file. Without that too, it comes from the state directory.
    rehearsal.run_script("stop_all").expect_exit_code(0);
    for (source, state) in [("publisher/data/g1/publisher-0/filters", "empty"), ("missing", "user2/state")] {
        let options = ClientOptions {
            disable_links: true,
            filter_sources: vec![rehearsal.get_path(source).display().to_string()],
            state_directory: Some(rehearsal.get_path(state)),
            ..ClientOptions::default()
        };
        let client = Client::start(&first_config, options).unwrap();
        wait_until("the client has a prefilter of the new root", || {
            matches!(
                client.check_url(Default::default(), "connected.example"),
                CheckResult::Refused { suspected: true, .. }
            )
        });
    }
}

#[test]
fn commands_refuse_unsafe_steps_of_a_root_rotation() {
    let rehearsal = Rehearsal::configure("");
    let run = |step: &str, key: &str| {
        rehearsal.run_script(&format!("blindlist init {step} --dir a/g1 --root-key a/offline/{key}.toml"))
    };
    run("revoke", "root").expect_error("expected a node");
    run("revoke --key 12", "root").expect_error("--key");
    run("revoke --previous-root", "root").expect_error("no previous root");
    run("rotate-root --new-root-key a/offline/root.toml", "root").expect_error("exists");
    assert!(rehearsal.read_files("a-keys.toml").is_empty());
    run("rotate-root --new-root-key a/offline/next.toml", "root").expect_exit_code(0);
    run("sign", "root").expect_error("the root of party a");
    run("revoke --previous-root", "next").expect_error("run `init sign`");
    run("rotate-root --new-root-key a/offline/third.toml", "next").expect_error("unfinished");
    rehearsal.run_script("mv a/offline/{next,root}.toml").expect_exit_code(0);
    rehearsal.run_script("sign_offline a; send_files a a-{keys,directory}.toml").expect_exit_code(0);
    rehearsal.run_sections(&["Retire the previous root"]);
    run_for_all_parties(&rehearsal, "Replace a root");
    assert_eq!(rehearsal.read_client_config().create_trust().unwrap().list_key_statements().len(), 3);
}

#[test]
fn changed_link_profile_is_signed_again_before_the_publishers_root_is_retired() {
    let rehearsal = Rehearsal::start("");
    let options = "profile_options='--tick-ms 100' drain_seconds=2\n";
    rehearsal.run_script(&[options, get_commands("Change the link profile")].concat()).expect_exit_code(0);
    let run = |script: &str| rehearsal.run_script(&format!("file=g1/public/link-profiles.toml; {script}"));
    run("cp publisher/$file previous.toml").expect_exit_code(0);
    run_for_all_parties(&rehearsal, "Replace a root");
    run("cp previous.toml publisher/$file").expect_exit_code(0);
    run("blindlist init revoke --dir publisher/g1 --root-key publisher/offline/root.toml --previous-root")
        .expect_error("link-profiles.toml");
    run("cp a/$file publisher/$file").expect_exit_code(0);
    run_for_all_parties(&rehearsal, "Retire the previous root");

    rehearsal.start_agent(2, "");
    publish_and_check(&rehearsal, "user2", "after-retirement.example");
    assert_eq!(json!(rehearsal.find_agent_report(2).unwrap().details)["link_profile_serial"], 1);
    run("cp previous.toml a/$file; blindlist init push --dir a/g1").expect_error("is retired");
    // A site from a backup has the file of the retired root.
    run("cp previous.toml publisher/$file; sign_offline publisher; cmp publisher/$file b/$file").expect_exit_code(0);
}
