//! Crashes, wipes and partitions of a running cluster.

use blindlist_api::ProcessName;
use blindlist_service::ProcessState;
use serde_json::{Value, json};

use crate::harness::{Fixture, wait_until};

const URLS: &str = "listed-7.example example.org";
const EXPECTED: [&str; 2] = ["listed", "not_listed"];

fn parse_name(name: &str) -> ProcessName {
    name.parse().unwrap()
}

fn find_node(status: &Value, name: &str) -> Value {
    status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
}

#[test]
fn checks_continue_through_crashes_and_start_restores_the_cluster() {
    let fixture = Fixture::start_cluster("--synthetic 100");
    let before = fixture.run_json("cluster status --json");
    let (worker, agent) = (find_node(&before, "b-worker-1"), find_node(&before, "agent"));
    assert_eq!([&worker["operator"], &worker["role"], &worker["index"]], [&json!("b"), &json!("worker"), &json!(1)]);
    assert!(before["saved_version"] == 2 && agent["operator"].is_null() && agent["pid"].is_u64(), "{before}");

    let cluster = fixture.open_cluster();
    for name in ["a-worker-0", "a-frontend-1", "b-store-2", "publisher-0"] {
        cluster.kill_process(parse_name(name)).unwrap();
    }
    for name in ["b-worker-1", "a-store-0"] {
        cluster.wipe_process(parse_name(name)).unwrap();
    }
    assert_eq!(fixture.check_urls(URLS), EXPECTED);
    let during = fixture.run_json("cluster status --json");
    assert!(during["saved_version"] == 2 && find_node(&during, "b-worker-1")["pid"].is_null(), "{during}");

    fixture.run("cluster start").expect_exit_code(0);
    let after = fixture.run_json("cluster status --json");
    assert_eq!(find_node(&after, "agent")["pid"], agent["pid"]);
    assert!(after["nodes"].as_array().unwrap().iter().all(|node| node["report"]["is_ready"] == true), "{after}");
    // Only the restarted worker and its one remaining peer can answer now.
    cluster.kill_process(parse_name("b-worker-0")).unwrap();
    fixture.write_file("update.txt", "added.example\n");
    assert_eq!(fixture.run_json("publish --update update.txt")["record_count"], 101);
    assert_eq!(fixture.check_urls("added.example listed-7.example"), ["listed"; 2]);
}

#[test]
fn partitioned_operator_causes_refusals_and_down_stops_a_paused_process() {
    let fixture = Fixture::start_cluster("--synthetic 100");
    let cluster = fixture.open_cluster();
    let frontends = ["a-frontend-0", "a-frontend-1"].map(parse_name);
    for name in frontends {
        cluster.set_partitioned(name, true).unwrap();
        wait_until("the partition has begun", || {
            cluster.get_process_status(name).unwrap().report.is_some_and(|report| report.is_partitioned)
        });
    }
    let report = &fixture.run("check --json listed-7.example").expect_exit_code(3).parse_lines()[0];
    assert!(
        report["status"] == "refused" && report["reason"].is_string() && report.get("version").is_none(),
        "{report}"
    );
    frontends.iter().for_each(|&name| cluster.set_partitioned(name, false).unwrap());
    wait_until("checks are answered again", || fixture.check_urls(URLS) == EXPECTED);

    cluster.reload_process(frontends[0]).unwrap();
    wait_until("the reload is logged", || {
        std::fs::read_to_string(cluster.get_log_path(frontends[0])).unwrap().contains("reloaded")
    });
    cluster.pause_process(frontends[0]).unwrap();
    wait_until("the process is paused", || cluster.get_state(frontends[0]) == ProcessState::Paused);
    fixture.run("cluster down").expect_exit_code(0);
    assert!(std::fs::read_to_string(cluster.get_log_path(frontends[0])).unwrap().ends_with("a-frontend-0 stopped\n"));
}
