//! `rolling-restart` on a loopback cluster of profile `fleet`, and its verdicts on real reports.

use std::collections::BTreeMap;

use blindlist_api::ProcessName;
use blindlist_deploy::RestartChecker;
use blindlist_deploy::reports::StatusReport;
use blindlist_deploy::site::DeploymentDirectory;

use crate::harness::{Fixture, create_command, run_command, wait_until};
use crate::rehearsal::Rehearsal;

/// Enough that every worker has keys in flight when it stops.
const CLIENT_COUNT: u64 = 300;

#[test]
fn every_slot_is_on_time_while_all_nodes_of_an_operator_restart() {
    let fixture = Fixture::start_cluster(&format!(
        "--profile fleet --tick-ms 5000 --clients {CLIENT_COUNT} --synthetic 1000 --no-agent"
    ));
    let get_process_ids =
        || -> Vec<_> { fixture.open_cluster().get_status().nodes.iter().map(|node| node.pid).collect() };
    let process_ids = get_process_ids();
    let series_path = fixture.root.path().join("series.jsonl");
    let count_seconds = || std::fs::read_to_string(&series_path).map_or(0, |text| text.lines().count());
    let mut load = create_command(&format!(
        "load --clients {CLIENT_COUNT} --records 1000 --rate 10 --duration-ms 60000 --link-threads 1 \
         --max-missed-slot-share 0 --max-refused-share 0"
    ));
    load.arg("--client-config").arg(fixture.cluster_directory.join("public/client.toml"));
    load.arg("--filter-source").arg(fixture.cluster_directory.join("filters")).arg("--series").arg(&series_path);
    std::thread::scope(|scope| {
        let load = scope.spawn(|| run_command(&mut load, b""));
        wait_until("the load has started", || count_seconds() > 0);
        fixture.run("rolling-restart publisher-0 a-store-* a-worker-* a-frontend-*").expect_exit_code(0);
        assert!(count_seconds() < 54, "less than one tick of the load follows the restarts");
        load.join().unwrap().expect_exit_code(0);
    });
    let restarted_count = get_process_ids().iter().zip(process_ids).filter(|(new, old)| *new != old).count();
    assert_eq!(restarted_count, 9);
}

#[test]
fn every_publisher_restarts_and_a_silent_one_only_while_another_leads() {
    let fixture = Fixture::start_cluster("--synthetic 100 --no-agent --set publisher_count=2");
    let outcome = fixture.run("rolling-restart publisher-*").expect_exit_code(0);
    assert_eq!(outcome.stdout, "restarted publisher-0 on localhost\nrestarted publisher-1 on localhost\n");
    fixture.run("cluster down publisher-1").expect_exit_code(0);
    fixture.run("rolling-restart publisher-1").expect_exit_code(0);
    fixture.run("cluster down publisher-0 publisher-1").expect_exit_code(0);
    fixture.run("rolling-restart --timeout 1 publisher-*").expect_exit_code(1);
}

#[test]
fn second_restart_waits_until_the_host_of_the_first_is_back() {
    let fixture = Fixture::start_cluster("--synthetic 100 --no-agent");
    let mut first = create_command("rolling-restart a-store-0");
    let program = first.get_program().to_owned();
    first.env("PROGRAM", program).env("DIRECTORY", &fixture.cluster_directory);
    first.arg("--dir").arg(&fixture.cluster_directory);
    first.args(["--command", r#""$PROGRAM" rolling-restart --dir "$DIRECTORY" --timeout 1 a-store-1; false"#]);
    let outcome = run_command(&mut first, b"").expect_exit_code(1);
    assert!(outcome.stderr.contains("against another rolling-restart"), "{outcome:?}");
}

#[test]
fn restart_stops_at_a_host_that_is_unsafe_or_does_not_come_back() {
    let fixture = Fixture::start_cluster("--profile fleet --tick-ms 5000 --clients 4 --synthetic 100 --no-agent");
    fixture.run("status --wait 60 a-worker-0 b-worker-0").expect_exit_code(0);
    fixture.run("cluster down a-worker-2").expect_exit_code(0);
    for (options, expected) in [
        ("a-worker-*", "not safe to stop after 1 s: a-worker-0 would leave 1 usable workers"),
        ("--command false b-worker-*", "--command ended with exit status: 1"),
        ("--command true b-worker-*", "not back after 1 s: b-worker-0 has not restarted"),
    ] {
        let outcome = fixture.run(&format!("rolling-restart --timeout 1 {options}")).expect_exit_code(1);
        assert!(outcome.stdout.is_empty() && outcome.stderr.contains(expected), "{outcome:?}");
    }
}

#[test]
fn incomplete_report_or_lagging_store_permits_no_restart_that_depends_on_it() {
    let rehearsal = Rehearsal::start("");
    let plan = DeploymentDirectory::new(&rehearsal.get_path("a/g1")).read_plan().unwrap();
    let parse_node = |name: &str| name.parse::<ProcessName>().unwrap().get_node().unwrap();
    let is_safe = |reports: &BTreeMap<String, StatusReport>, stopping: &str| {
        let checker = RestartChecker::new(
            plan.spec.clone(),
            plan.list_cell_indices(),
            reports.iter().map(|(name, report)| (parse_node(name), Some(report))),
        );
        checker.check_restart_safety(&stopping.split(' ').map(parse_node).collect()).is_none()
    };
    let mut reports = BTreeMap::new();
    let selections = ["a-frontend-0", "a-worker-0 a-worker-3", "a-store-0", "b-store-0", "publisher-0"];
    wait_until("every selection may stop", || {
        reports = ["publisher/g1", "a/g1", "b/g1"].into_iter().flat_map(|site| rehearsal.get_reports(site)).collect();
        selections.iter().all(|stopping| is_safe(&reports, stopping))
    });
    let edit_details = |name: &str, edit: &dyn Fn(&mut serde_json::Value)| {
        let (mut edited, mut report) = (reports.clone(), serde_json::json!(reports[name]));
        edit(&mut report["details"]);
        edited.insert(name.into(), serde_json::from_value(report).unwrap());
        edited
    };
    for (name, field, stopping) in [
        ("a-frontend-0", "oldest_used_version", selections[0]),
        ("a-frontend-0", "confirmed_lease_count", selections[0]),
        ("a-frontend-0", "unusable_workers", selections[1]),
        ("a-worker-1", "held_versions", selections[1]),
        ("a-store-1", "is_voter", selections[2]),
        ("publisher-0", "replica", selections[4]),
    ] {
        let edited = edit_details(name, &|details| drop(details.as_object_mut().unwrap().remove(field)));
        assert!(!is_safe(&edited, stopping) && is_safe(&edited, "b-store-0"), "{name} without {field}");
    }
    let edited = edit_details("a-store-1", &|details| details["replica"]["versions_behind"] = 1.into());
    assert!(is_safe(&edited, "a-store-1") && !is_safe(&edited, "a-store-0"));
}
