//! `workload`, `replay`, `verify-history` and `load` against real clusters.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Fixture, Outcome, create_command, find_processes, run_command, wait_until};

/// The limits allow for the faults of these tests, and for other tests on the same CPUs.
const SMALL_WORKLOAD: &str = "workload w --records 2000 --clients 2 --slots-per-tick 64 --updated-share 0.3 \
                              --max-refused-share 0.5 --max-missed-slot-share 0.5";
const LIMITS: &str = "--max-refused-share 0.5 --max-missed-slot-share 0.5";

/// Returns a command that runs in the fixture's directory and keeps its temporary files there.
fn create_local_command(fixture: &Fixture, arguments: &str) -> Command {
    let mut command = create_command(arguments);
    command.current_dir(fixture.root.path()).env("TMPDIR", fixture.root.path());
    command
}

fn run_local(fixture: &Fixture, arguments: &str) -> Outcome {
    run_command(&mut create_local_command(fixture, arguments), b"")
}

#[track_caller]
fn run_for_summary(fixture: &Fixture, arguments: &str) -> Value {
    run_local(fixture, arguments).expect_exit_code(0).parse_lines().remove(0)
}

fn read_events(fixture: &Fixture, name: &str) -> Vec<Value> {
    let text = fs::read_to_string(fixture.root.path().join(name)).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn count_answered_versions(events: &[Value]) -> usize {
    let lookups = events.iter().filter(|event| event["event"] == "lookup");
    lookups.filter_map(|event| event["version"].as_u64()).collect::<BTreeSet<_>>().len()
}

/// Starts a cluster for `client_count` clients beside its agent, and links it as `c`, since its path has a space.
fn start_linked_cluster(client_count: u32, options: &str) -> Fixture {
    let clients = client_count + 1;
    let fixture = Fixture::start_cluster(&format!("--synthetic 2000 --clients {clients} {options}"));
    std::os::unix::fs::symlink(&fixture.cluster_directory, fixture.root.path().join("c")).unwrap();
    fixture
}

fn replay_every_fault_kind(options: &str) -> (Fixture, Value) {
    let fixture = Fixture::new();
    run_local(&fixture, &format!("{SMALL_WORKLOAD} --duration-ms 14000 --rate 30 --update-interval-ms 3000"))
        .expect_exit_code(0);
    let faults = "1000,kill,a,worker,0,1500\n1000,pause,b,worker,7,1500\n2500,kill,,publisher,0,1500\n\
                  4000,wipe,a,store,1,1000\n4500,partition,b,frontend,0,2000\n5000,wipe,b,worker,3,500\n\
                  5900,pause,,publisher,0,700\n8000,kill,a,frontend,1,1000\n8200,pause,a,frontend,1,1500\n\
                  8500,partition,b,store,2,2000\n13000,kill,a,worker,5,3600000\n";
    fixture.write_file("w/faults.csv", faults);
    let summary = run_for_summary(&fixture, &format!("replay w --history h.jsonl {options}"));
    assert_eq!((&summary["wrong_answers"], &summary["faults_applied"]), (&0.into(), &11.into()), "{summary}");
    assert!(summary["verification"]["exports"].as_u64() >= Some(10), "{summary}");
    assert!(summary["listed"].as_u64() > Some(0) && summary["not_listed"].as_u64() > Some(0), "{summary}");
    assert!(count_answered_versions(&read_events(&fixture, "h.jsonl")) > 1, "{summary}");
    assert_eq!(find_processes(fixture.root.path()), [""; 0]);
    (fixture, summary)
}

#[test]
fn replay_keeps_the_promises_through_every_fault_kind_and_a_tampered_history_fails() {
    let (fixture, summary) = replay_every_fault_kind("");
    let verification = run_for_summary(&fixture, "verify-history w h.jsonl");
    assert_eq!(verification["exact_answers"], summary["verification"]["exact_answers"]);

    let mut events = read_events(&fixture, "h.jsonl");
    events.iter_mut().find(|event| event["status"] == "listed").unwrap()["matches"][0]["detail"] = "altered".into();
    fixture.write_file("h.jsonl", events.iter().map(|event| format!("{event}\n")).collect::<String>());
    let verification = run_local(&fixture, "verify-history w h.jsonl").expect_exit_code(1).parse_lines().remove(0);
    assert_eq!(verification["violations"]["wrong_answer"]["count"], 1);
}

#[test]
fn replay_with_a_prefilter_keeps_the_promises_and_records_provisional_results() {
    let (fixture, summary) = replay_every_fault_kind("--prefilter");
    let events = read_events(&fixture, "h.jsonl");
    assert!(events.iter().any(|event| event["status"] == "listed" && event["suspected_ms"].is_number()), "{summary}");
}

#[test]
fn replay_publishes_and_verifies_exceptions() {
    let fixture = Fixture::new();
    let list = r#"{"url":"v.example/","threat_type":"malware"}
                  {"url":"v.example/allowed","exception":true}
                  {"url":"uncovered.example/","exception":true}"#;
    let update = r#"{"op":"delete","url":"v.example/allowed"}
                    {"url":"v.example/later","exception":true}"#;
    let lookups = [0, 6000].map(|offset| format!("{offset},0,v.example/allowed\n{offset},0,v.example/later\n"));
    fs::create_dir_all(fixture.root.path().join("w/updates")).unwrap();
    fixture.write_file("w/workload.json", r#"{"client_count":1,"slots_per_tick":64,"max_records":100}"#);
    fixture.write_file("w/list.jsonl", list);
    fixture.write_file("w/updates/2000.jsonl", update);
    fixture.write_file("w/lookups.csv", lookups.concat());
    run_for_summary(&fixture, &format!("replay w --history h.jsonl {LIMITS}"));
    let mut events = read_events(&fixture, "h.jsonl");
    events.retain(|event| event["event"] == "lookup");
    events.sort_by_key(|event| event["lookup_index"].as_u64());
    let statuses = Vec::from_iter(events.iter().map(|event| &event["status"]));
    assert_eq!(statuses, ["not_listed", "listed", "listed", "not_listed"]);

    fixture.write_file("w/updates/3000.jsonl", r#"{"url":"v.example/","exception":true}"#);
    run_local(&fixture, "replay w --history other.jsonl").expect_error("the exception v.example/ is a listed entry");
}

#[test]
fn replay_records_versions_without_changes() {
    let fixture = Fixture::new();
    run_local(&fixture, &format!("{SMALL_WORKLOAD} --duration-ms 8000 --rate 10 --update-interval-ms 4000"))
        .expect_exit_code(0);
    let settings = r#"{"client_count":2,"duration_ms":8000,"slots_per_tick":64,"publish_interval_ms":1000}"#;
    fixture.write_file("w/workload.json", settings);
    let summary = run_for_summary(&fixture, &format!("replay w --history h.jsonl {LIMITS}"));
    assert!(summary["verification"]["saved_versions"].as_u64() > Some(2), "{summary}");
}

#[test]
fn replay_without_stated_limits_fails_on_refusals_and_missed_slots() {
    let fixture = Fixture::new();
    run_local(&fixture, "workload w --records 2000 --clients 2 --slots-per-tick 64 --duration-ms 4000 --rate 20")
        .expect_exit_code(0);
    fixture.write_file("w/faults.csv", "0,kill,a,frontend,0,600000\n0,kill,a,frontend,1,600000\n");
    let summary = run_local(&fixture, "replay w --history h.jsonl").expect_exit_code(1).parse_lines().remove(0);
    let failures = summary["failures"].to_string();
    assert!(failures.contains("--max-refused-share") && failures.contains("--max-missed-slot-share"), "{summary}");
    run_local(&fixture, "verify-history w h.jsonl").expect_exit_code(1);
    run_local(&fixture, "verify-history w h.jsonl --max-refused-share 1").expect_exit_code(0);
}

#[test]
fn interrupted_replay_stops_its_cluster() {
    let fixture = Fixture::new();
    run_local(&fixture, &format!("{SMALL_WORKLOAD} --duration-ms 600000 --rate 1")).expect_exit_code(0);
    fixture.write_file("w/faults.csv", "0,pause,a,worker,0,600000\n0,pause,,publisher,0,600000\n");
    let mut child = create_local_command(&fixture, "replay w --history h.jsonl --series s.jsonl").spawn().unwrap();
    wait_until("the run has started", || {
        fs::metadata(fixture.root.path().join("s.jsonl")).is_ok_and(|file| file.len() > 0)
    });
    assert!(Command::new("sh").arg("-c").arg(format!("kill -INT {}", child.id())).status().unwrap().success());
    assert_eq!(child.wait().unwrap().code(), Some(2));
    assert_eq!(find_processes(fixture.root.path()), [""; 0]);
}

#[test]
fn replay_rejects_a_bad_row_before_it_starts_a_cluster() {
    let fixture = Fixture::new();
    run_local(&fixture, SMALL_WORKLOAD).expect_exit_code(0);
    run_local(&fixture, SMALL_WORKLOAD).expect_error("is not empty");
    fixture.write_file("w/lookups.csv", "0,0,a.example\n1,2,b.example\n");
    run_local(&fixture, "replay w --history h.jsonl --cluster-dir c").expect_error("lookups.csv:2: client_index");
    assert!(!fixture.root.path().join("c").exists());
}

#[test]
fn rejected_input_replaces_no_file_and_no_list() {
    let fixture = start_linked_cluster(2, "--slots-per-tick 96 --prefilter");
    run_local(&fixture, &SMALL_WORKLOAD.replace("2000", "1000")).expect_exit_code(0);
    run_local(&fixture, "workload bad --records 1000 --clients 4 --slots-per-tick 3").expect_exit_code(0);
    fixture.write_file("h.jsonl", "history");
    fixture.write_file("s.jsonl", "series");
    let read_state = || {
        let names = ["h.jsonl", "s.jsonl", "w/lookups.csv", "c/public/client.toml", "new.jsonl"];
        let files = names.map(|name| fs::read(fixture.root.path().join(name)).ok());
        (files, run_local(&fixture, "export --dir c").expect_exit_code(0).parse_lines().len())
    };
    let expected = read_state();
    let remote = "--client-config c/public/client.toml --publisher-socket c/run/publisher-0.sock";
    let guarded_replay = format!("replay w {remote} --filter-source c/filters");
    let replay = format!("{guarded_replay} --allow-shrink");
    let outputs = "--history h.jsonl --series s.jsonl";
    for (arguments, message) in [
        (format!("replay bad {outputs}"), "slots_per_tick"),
        ("replay bad --history new.jsonl".to_owned(), "slots_per_tick"),
        (format!("replay w {remote} {outputs}"), "--filter-source"),
        (format!("{replay} {outputs} --start-unix-ms 1"), "--start-unix-ms 1 passed"),
        (format!("{guarded_replay} {outputs}"), "shrink from 2000 to 1000 records"),
        (format!("{replay} {outputs} --ready-share 2"), "expected a share from 0 to 1"),
        (format!("{replay} {outputs} --max-refused-share NaN"), "expected a share from 0 to 1"),
        (format!("{replay} --history h.jsonl --series absent/s.jsonl"), "cannot create absent/s.jsonl"),
        (format!("{replay} --history h.jsonl --series ./h.jsonl"), "also an input or another output"),
        (format!("{replay} --history w/lookups.csv"), "also an input or another output"),
        (format!("load {remote} --series c/public/client.toml"), "also an input or another output"),
    ] {
        run_local(&fixture, &arguments).expect_error(message);
        assert!(read_state() == expected, "{arguments}");
    }
}

#[test]
fn replay_refuses_links_that_exceed_the_cpus() {
    let fixture = Fixture::new();
    run_local(&fixture, "workload w --records 1000 --clients 256 --slots-per-tick 1048576").expect_exit_code(0);
    run_local(&fixture, "replay w --history h.jsonl --profile reference")
        .expect_error("CPUs for both operators' links");
}

#[test]
fn two_processes_share_one_workload_against_a_running_cluster() {
    let fixture = start_linked_cluster(2, "--slots-per-tick 96");
    run_local(&fixture, &format!("{SMALL_WORKLOAD} --duration-ms 6000 --rate 20 --update-interval-ms 2000"))
        .expect_exit_code(0);
    // A common start time would need a bound on the start-up time, so the process that publishes runs second.
    let replay = |options, exit_code| {
        let outcome = run_local(&fixture, &format!("replay w --client-config c/public/client.toml {options}"));
        outcome.expect_exit_code(exit_code).parse_lines().remove(0)
    };
    let first = replay("--client-range 1..2 --history h1.jsonl", 3);
    assert!(first["verification"]["unattributed_answers"].as_u64() > Some(0), "{first}");
    let second = replay("--client-range 0..1 --history h0.jsonl --publisher-socket c/run/publisher-0.sock", 0);
    run_local(&fixture, "verify-history w h0.jsonl").expect_exit_code(1);
    let verification = run_for_summary(&fixture, "verify-history w h0.jsonl h1.jsonl --dir c");
    let count_answers = |summary: &Value| summary["lookups"].as_u64().unwrap() - summary["refused"].as_u64().unwrap();
    assert_eq!(verification["exact_answers"], count_answers(&first) + count_answers(&second));
    assert_eq!(verification["exports"], 6);
}

#[test]
fn load_verifies_many_sessions_through_updates_and_detects_another_list() {
    let fixture = start_linked_cluster(400, "--tick-ms 2000 --slots-per-tick 401 --prefilter");
    let load = "load --client-config c/public/client.toml --filter-source c/filters --records 2000 --rate 200";
    let updates = "--publisher-socket c/run/publisher-0.sock --update-interval-ms 5000 --duration-ms 14000";
    let summary =
        run_for_summary(&fixture, &format!("{load} --clients 300 {updates} {LIMITS} --series s.jsonl --record r"));
    assert_eq!((&summary["wrong_answers"], &summary["last_step"]), (&0.into(), &2.into()), "{summary}");
    assert!(summary["listed"].as_u64() > Some(0) && summary["slots"]["sent"].as_u64() > Some(300), "{summary}");
    assert!(read_events(&fixture, "s.jsonl").len() >= 14);
    let has_adoption_time = summary["adoption_ms"].as_object().unwrap().values().any(Value::is_number);
    assert!(summary["record_wait_ms"]["p99"].is_number() && has_adoption_time, "{summary}");
    assert_eq!(run_for_summary(&fixture, &format!("merge-load r {LIMITS}")), summary);

    // The list has no record from index 2000 on, and these checks expect them.
    let load = load.replace("2000", "2000000");
    let outcome = run_local(&fixture, &format!("{load} --clients 10 --duration-ms 2000 --listed-share 0.5"));
    assert!(outcome.expect_exit_code(1).parse_lines()[0]["wrong_answers"].as_u64() > Some(0));
}

#[test]
fn load_verifies_striped_details_of_every_size_through_updates() {
    let fixture = start_linked_cluster(200, "--profile fleet --stripes 4 --tick-ms 1000 --details mixed");
    let load = "load --client-config c/public/client.toml --filter-source c/filters --records 2000 --clients 150 \
                --rate 20 --listed-share 0.3 --updated-share 0.3 --duration-ms 14000";
    let updates = "--publisher-socket c/run/publisher-0.sock --update-interval-ms 5000";
    run_local(&fixture, &format!("{load} {updates} --details full")).expect_error("with the same --details");
    let summary = run_for_summary(&fixture, &format!("{load} {updates} {LIMITS} --details mixed"));
    assert_eq!((&summary["wrong_answers"], &summary["last_step"]), (&0.into(), &2.into()), "{summary}");
    assert!(summary["listed"].as_u64() > Some(0), "{summary}");
    let outcome = run_local(&fixture, &format!("{load} --initial-step 2 --details full"));
    assert!(outcome.expect_exit_code(1).parse_lines()[0]["wrong_answers"].as_u64() > Some(0));
}

#[test]
fn late_load_process_joins_adds_sessions_and_gives_its_verdict_after_sigterm() {
    let fixture = start_linked_cluster(8, "--tick-ms 1000 --slots-per-tick 9 --prefilter");
    let start_unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() - 5000;
    let arguments = format!(
        "load --client-config c/public/client.toml --filter-source c/filters --records 2000 --rate 20 --clients 3 \
         --add-clients 7000:5 --start-unix-ms {start_unix_ms} --duration-ms 600000 --sample-interval-ms 500 \
         --publisher-socket c/run/publisher-0.sock --update-interval-ms 300000 {LIMITS} --series s.jsonl --record r"
    );
    let child = create_local_command(&fixture, &arguments).stdout(std::process::Stdio::piped()).spawn().unwrap();
    wait_until("all sessions have been active for four samples", || {
        let series = fs::read_to_string(fixture.root.path().join("s.jsonl")).unwrap_or_default();
        series.matches(r#""active_clients":8"#).count() >= 4
    });
    assert!(Command::new("sh").arg("-c").arg(format!("kill -TERM {}", child.id())).status().unwrap().success());
    let output = child.wait_with_output().unwrap();
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(0), "{summary}");
    assert!(summary["lookups"].as_u64() > Some(0) && summary["skipped_checks"].as_u64() > Some(50), "{summary}");
    assert_eq!(run_for_summary(&fixture, &format!("merge-load r {LIMITS} --series total.jsonl")), summary);
    let lines = read_events(&fixture, "total.jsonl");
    let count_started_before = |time_ms| {
        let earlier = lines.iter().filter(|line| line["time_ms"].as_u64() < Some(time_ms));
        earlier.filter_map(|line| line["started_clients"].as_u64()).max().unwrap()
    };
    assert!(count_started_before(5000) == 0 && count_started_before(6900) <= 3);
}
