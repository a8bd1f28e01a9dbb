//! Each step of the runbook, under load, with no wrong answer and no refusal.

use std::collections::BTreeMap;

use blindlist_client::{Client, ClientOptions};
use blindlist_runtime::read_clock;

use crate::harness::wait_until;
use crate::load::run_under_load;
use crate::rehearsal::{Rehearsal, SMALL_PLAN, get_commands};

/// Returns the names whose values in `after` are not those in `before`, separated by spaces.
fn list_changes<T: PartialEq>(before: &BTreeMap<String, T>, after: &BTreeMap<String, T>) -> String {
    let changed = after.iter().filter(|&(name, value)| before.get(name) != Some(value));
    changed.map(|(name, _)| name.as_str()).collect::<Vec<_>>().join(" ")
}

/// Returns the key requests in the master copies of the sites.
fn read_requests(rehearsal: &Rehearsal) -> BTreeMap<String, String> {
    let mut files = rehearsal.read_files("requests/*");
    files.retain(|path, _| !path.contains("medium") && !path.starts_with("hosts/"));
    files
}

fn count_clients(rehearsal: &Rehearsal, site: &str, frontend: &str) -> u64 {
    serde_json::json!(rehearsal.get_reports(site)[frontend].details)["lease_count"].as_u64().unwrap()
}

/// Starts an agent from the present client file and checks a listed URL through it.
fn check_with_new_agent(rehearsal: &Rehearsal, number: u8) {
    rehearsal.start_agent(number, "");
    wait_until("the agent is ready", || rehearsal.find_agent_report(number).unwrap().health.is_ready);
    rehearsal
        .run_script(&format!("blindlist check --config user{number}/agent.toml listed-7.example"))
        .expect_exit_code(1);
}

#[test]
fn rolling_upgrade_restarts_every_node_with_renewed_delegations() {
    let rehearsal = Rehearsal::start("");
    let before = rehearsal.get_process_ids();
    let requests = read_requests(&rehearsal);
    run_under_load(&rehearsal, "user", true, || {
        let renew = get_commands("Renew").replace("sign_offline a", "sign_offline a --valid-days 120");
        rehearsal.run_script(&(renew + get_commands("Rolling upgrade"))).expect_exit_code(0);
    });
    assert_eq!(list_changes(&before, &rehearsal.get_process_ids()).split(' ').count(), 23);
    assert_eq!(requests, read_requests(&rehearsal));
    let reports = rehearsal.get_reports("a/g1");
    let min_expiry = Some(read_clock().unix_seconds + 119 * 24 * 3600);
    assert!(
        reports.values().all(|report| serde_json::json!(report.details)["delegation_not_after"].as_u64() > min_expiry)
    );
    assert_eq!(serde_json::json!(reports["a-frontend-0"].details)["directory"]["serial"], 2);
}

#[test]
fn resized_list_needs_no_restart_and_stays_within_the_operators_limits() {
    let rehearsal = Rehearsal::start("");
    let before = rehearsal.get_process_ids();
    run_under_load(&rehearsal, "user", true, || drop(rehearsal.run_sections(&["Resize the list"])));
    assert_eq!(before, rehearsal.get_process_ids());
    wait_until("the store has the new table", || {
        serde_json::json!(rehearsal.get_reports("b/g1")["b-store-0"].details)["replica"]["max_records"] == 20_000
    });
    let resize = "blindlist resize --config publisher/g1/nodes/publisher-0/config.toml --max-records 20001";
    rehearsal.run_script(resize).expect_error("max_records is 20001; max_records_limit is 20000");
}

#[test]
fn changed_link_profile_restarts_only_the_frontends_and_needs_no_new_client_file() {
    let add_group =
        r#"sed -i -E "s/'(.)-store-2'/&, '\1-frontend-2'/; s/'(.)-store-0'/&, '\1-frontend-3'/" plan/placement.toml"#;
    let rehearsal = Rehearsal::start_from_plan(&[SMALL_PLAN, add_group].concat(), "--set settings.groups_per_cell=2");
    let (before, client_config) = (rehearsal.get_process_ids(), rehearsal.read_client_config());
    let resize = "blindlist resize --config publisher/g1/nodes/publisher-0/config.toml --max-records 70000";
    rehearsal.run_script(resize).expect_error("the link profile has max_depth 12");
    let options = "profile_options='--tick-ms 100 --max-depth 14' groups='0 1' drain_seconds=2\n";
    run_under_load(&rehearsal, "user", true, || {
        rehearsal.run_script(&[options, get_commands("Change the link profile"), resize].concat()).expect_exit_code(0);
    });
    let frontends = ["a", "b"].map(|party| [0, 1, 2, 3].map(|index| format!("{party}-frontend-{index}")).join(" "));
    assert_eq!(list_changes(&before, &rehearsal.get_process_ids()), frontends.join(" "));
    assert_eq!(rehearsal.read_client_config(), client_config);
    check_with_new_agent(&rehearsal, 2);
    for number in [1, 2] {
        assert_eq!(serde_json::json!(rehearsal.find_agent_report(number).unwrap().details)["link_profile_serial"], 1);
    }
}

#[test]
fn replaced_machine_takes_over_the_redundancy_of_its_predecessor() {
    let rehearsal = Rehearsal::start("");
    let before = rehearsal.get_process_ids();
    run_under_load(&rehearsal, "user", true, || {
        rehearsal.run_sections(&["Replace a machine"]);
        assert_eq!(list_changes(&before, &rehearsal.get_process_ids()), "a-frontend-0 a-store-0 a-worker-0 a-worker-3");
        // From here on, every lookup and every update needs the nodes of the new machine.
        rehearsal
            .run_script("blindlist status --dir a/g1 --host a-1 --wait 60; stop_nodes a --host a-1")
            .expect_exit_code(0);
    });
    let outcome = rehearsal.run_script("blindlist status --dir a/g1").expect_exit_code(1);
    assert!(outcome.stdout.ends_with("7 of 11 nodes are ready\n"), "{outcome:?}");
    for (name, reason) in
        [("a-store-0", "1 ready stores"), ("a-worker-2", "1 usable workers"), ("a-frontend-0", "no ready frontend")]
    {
        let outcome = rehearsal.run_script(&format!("blindlist status --dir a/g1 {name}")).expect_exit_code(1);
        assert!(outcome.stdout.lines().last().unwrap().contains(reason), "{outcome:?}");
    }
}

#[test]
fn rotated_keys_serve_after_their_predecessors_have_expired() {
    let rehearsal = Rehearsal::start("");
    let before = read_requests(&rehearsal);
    run_under_load(&rehearsal, "user", true, || {
        let rotate_publisher_key =
            get_commands("Rotate online keys").replace("offline publisher", "offline publisher $validity");
        let not_after = read_clock().unix_seconds + 20;
        let publish =
            "blindlist publish --config publisher/g1/nodes/publisher-0/config.toml --update <(echo old-key.example)";
        let script = format!(
            "validity='--not-after {not_after}'\n{rotate_publisher_key}{publish}\nvalidity=\n{rotate_publisher_key}"
        );
        rehearsal.run_script(&script).expect_exit_code(0);
        let script = get_commands("Replace the stolen key").replace("--host a-1", "a-store-1 a-worker-1 a-frontend-1");
        rehearsal.run_script(&script).expect_exit_code(0);
        wait_until("the publisher's second key has expired", || read_clock().unix_seconds > not_after);
        // An empty store fetches the versions that the expired key signed.
        let script = "stop_nodes b b-store-0; rm -r hosts/b-0/data/g1/b-store-0; start_nodes b b-store-0";
        rehearsal.run_script(script).expect_exit_code(0);
        wait_until("the store has every version", || {
            rehearsal.get_reports("b/g1").get("b-store-0").is_some_and(|report| {
                report.health.is_ready && serde_json::json!(report.details)["replica"]["oldest_version"] == 1
            })
        });
    });
    let expected = [
        "a/g1/requests/a-frontend-1",
        "a/g1/requests/a-store-1",
        "a/g1/requests/a-worker-1",
        "publisher/g1/requests/publisher-0",
    ];
    assert_eq!(
        list_changes(&before, &read_requests(&rehearsal)),
        expected.map(|stem| format!("{stem}.toml")).join(" ")
    );
    assert!(rehearsal.read_files("pending-secret.toml").is_empty());
    check_with_new_agent(&rehearsal, 2);
}

#[test]
fn added_cell_admits_a_refused_client_and_drained_cell_hands_it_back() {
    let rehearsal = Rehearsal::start("");
    let before = rehearsal.get_process_ids();
    let start_client = |_| Client::start(&rehearsal.read_client_config(), ClientOptions::default()).unwrap();
    let other_clients: Vec<_> = (0..3).map(start_client).collect();
    wait_until("the cell is full", || {
        other_clients.iter().all(|client| client.checker().get_status(read_clock()).is_connected)
    });
    rehearsal.start_agent(2, "");
    let check = || rehearsal.run_script("blindlist check --config user2/agent.toml listed-7.example");
    wait_until("the fifth client is refused", || check().stdout.contains("service_full"));

    run_under_load(&rehearsal, "user", true, || {
        rehearsal.run_sections(&["Add a cell"]);
        wait_until("the fifth client is admitted", || check().exit_code == Some(1));
    });
    drop(other_clients);
    for (site, party) in [("a/g1", "a"), ("b/g1", "b")] {
        let count_both_cells =
            || [0, 2].map(|index| count_clients(&rehearsal, site, &format!("{party}-frontend-{index}")));
        wait_until("each cell has one client", || count_both_cells() == [1, 1]);
    }
    run_under_load(&rehearsal, "user2", false, || drop(rehearsal.run_sections(&["Drain a cell"])));
    assert_eq!(count_clients(&rehearsal, "a/g1", "a-frontend-0"), 2);
    assert_eq!(rehearsal.get_process_ids(), before);
}

#[test]
fn machine_joins_and_leaves_a_pool_with_its_frontends_and_no_other_node_restarts() {
    let rehearsal = Rehearsal::start_pool();
    let (before, read_site) =
        (rehearsal.get_process_ids(), || std::fs::read(rehearsal.get_path("a/g1/site.toml")).unwrap());
    let site_file = read_site();
    for (arguments, message) in [
        ("add-machine a-0", "already has"),
        ("remove-machine a-0", "runs a-store-0"),
        ("add-machine a-3 --cell 1", "no cell"),
    ] {
        rehearsal.run_script(&format!("blindlist init {arguments} --dir a/g1")).expect_error(message);
    }
    assert_eq!(read_site(), site_file);
    let count_evaluated_keys =
        || serde_json::json!(rehearsal.get_reports("a/g1")["a-worker-3"].details)["keys"]["evaluated"].as_u64();
    run_under_load(&rehearsal, "user", true, || {
        rehearsal.run_sections(&["Add a machine"]);
        assert_eq!(list_changes(&before, &rehearsal.get_process_ids()), "a-frontend-6 a-frontend-7 a-worker-3");
        wait_until("the new worker answers the agent's keys", || count_evaluated_keys() > Some(200));
        assert_eq!(rehearsal.read_client_config().directories[0].get_unverified().groups.len(), 4);
        rehearsal.run_script("blindlist init cell 1 --dir a/g1").expect_error("use a higher index");
        rehearsal.run_sections(&["Remove a machine"]);
    });
    assert_eq!(rehearsal.get_process_ids(), before);
    assert_eq!(rehearsal.read_client_config().directories[0].get_unverified().groups.len(), 3);
}

#[test]
fn refused_second_signature_keeps_the_first_seed_file() {
    let rehearsal = Rehearsal::new("");
    rehearsal.run_script(SMALL_PLAN).expect_exit_code(0);
    rehearsal.run_sections(&["Create the sites", "Sign the first version"]);
    let read_seed_file = || std::fs::read(rehearsal.get_path("publisher/g1/public/first.seed")).unwrap();
    let expected = read_seed_file();
    rehearsal.run_script(get_commands("Sign the first version")).expect_exit_code(2);
    assert!(!expected.is_empty() && read_seed_file() == expected, "first.seed has changed");
}
