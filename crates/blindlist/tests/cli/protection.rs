//! The protection state and the canary of an agent.

use std::io::{BufRead, BufReader, Write};
use std::net::Shutdown;

use blindlist_cluster::ProcessName;
use blindlist_cluster::local_socket::connect_socket;
use serde_json::{Value, json};

use crate::harness::{Fixture, TIMEOUT, wait_until};

const WATCH_COMMAND: &[u8] = b"{\"command\":\"watch_status\"}\n";

/// Restarts the agent with the configuration that `edit_config` returns.
fn restart_agent(fixture: &Fixture, edit_config: impl Fn(String) -> String) {
    let cluster = fixture.open_cluster();
    let config_path = cluster.get_config_path(ProcessName::Agent);
    cluster.kill_process(ProcessName::Agent).unwrap();
    std::fs::write(&config_path, edit_config(std::fs::read_to_string(&config_path).unwrap())).unwrap();
    fixture.run("cluster start agent").expect_exit_code(0);
}

fn get_agent_details(fixture: &Fixture) -> Value {
    let report = fixture.open_cluster().get_process_status(ProcessName::Agent).unwrap().report;
    report.map(|report| report.details).unwrap_or_default()
}

#[test]
fn socket_reports_each_change_of_the_protection() {
    let fixture = Fixture::start_cluster("--synthetic 100 --prefilter");
    let mut stream = connect_socket(&fixture.open_cluster().get_api_socket(ProcessName::Agent)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let lines = BufReader::new(stream.try_clone().unwrap()).lines();
    let mut events = lines.skip(1).map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let mut wait_for_protection = |expected: Value| events.find(|event| event["protection"] == expected).unwrap();
    stream.write_all(WATCH_COMMAND).unwrap();
    let status = wait_for_protection(json!({"state": "protected"}));
    assert!(status["version"] == 2 && status["list_age_seconds"].as_u64().unwrap() < 600, "{status}");
    fixture.run("cluster down a-frontend-0 a-frontend-1").expect_exit_code(0);
    wait_for_protection(json!({"state": "degraded", "cause": "operator_unreachable"}));
    fixture.run("cluster start").expect_exit_code(0);
    wait_for_protection(json!({"state": "protected"}));
    // A repeated command gets a response, and the subscription does not keep the connection open.
    stream.write_all(WATCH_COMMAND).and_then(|()| stream.shutdown(Shutdown::Write)).unwrap();
    assert_eq!(events.last().unwrap()["event"], "status");
}

#[test]
fn canary_without_the_prefilter_answers_no_unlisted_url() {
    let fixture = Fixture::start_cluster("--synthetic 100 --prefilter");
    let canary = "[canary]\nlisted = [\"listed-1.example\"]\nunlisted = [\"unlisted.example\"]\ninterval_ms = 100\n";
    restart_agent(&fixture, |config| config.replace("../../filters", "missing").replace("../../data/", "") + canary);
    wait_until("the canary has verified listed URLs", || {
        get_agent_details(&fixture)["canary"]["listed"]["correct"].as_u64() >= Some(3)
    });
    let details = get_agent_details(&fixture);
    let unlisted = &details["canary"]["unlisted"];
    assert!(unlisted["correct"] == 0 && unlisted["refused"].as_u64() >= Some(2), "{details}");
    assert_eq!(details["protection"]["state"], "degraded");
}
