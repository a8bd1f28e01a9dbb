//! The protection state, the canary and the mode without links.

use std::io::{BufRead, BufReader, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::mpsc;
use std::time::Duration;

use blindlist_api::ProcessName;
use blindlist_api::local_socket::{connect_socket, write_message};
use blindlist_client::ProtectionCause::{LinksDisabled, Stopped};
use blindlist_client::{CallerId, CheckResult, Client, ClientOptions, Protection, Refusal};
use blindlist_deploy::config::{AgentFile, read_toml};
use serde_json::{Value, json};

use crate::harness::{Fixture, TIMEOUT, wait_until};

const WATCH_COMMAND: &[u8] = b"{\"command\":\"watch_status\"}\n";

/// Restarts the agent with the configuration that `edit_config` returns.
pub fn restart_agent(fixture: &Fixture, edit_config: impl Fn(String) -> String) {
    let cluster = fixture.open_cluster();
    let config_path = cluster.get_config_path(ProcessName::Agent);
    cluster.kill_process(ProcessName::Agent).unwrap();
    std::fs::write(&config_path, edit_config(std::fs::read_to_string(&config_path).unwrap())).unwrap();
    fixture.run("cluster start agent").expect_exit_code(0);
}

pub fn get_agent_details(fixture: &Fixture) -> Value {
    let report = fixture.open_cluster().get_process_status(ProcessName::Agent).unwrap().report;
    report.map(|report| serde_json::json!(report.details)).unwrap_or_default()
}

#[test]
fn socket_reports_each_change_of_the_protection() {
    let fixture = Fixture::start_cluster("--synthetic 100 --prefilter");
    let (mut stream, mut events) = send_requests(&fixture, &[]);
    let mut wait_for_protection = |expected: Value| events.find(|event| event["protection"] == expected).unwrap();
    stream.write_all(WATCH_COMMAND).unwrap();
    let status = wait_for_protection(json!({"state": "protected"}));
    assert!(status["version"].is_u64() && status["list_age_seconds"].as_u64().unwrap() < 600, "{status}");
    fixture.run("cluster down a-frontend-0 a-frontend-1").expect_exit_code(0);
    wait_for_protection(json!({"state": "degraded", "cause": "operator_unreachable"}));
    fixture.run("cluster start").expect_exit_code(0);
    wait_for_protection(json!({"state": "protected"}));
    // A repeated command gets a response, and the subscription does not keep the connection open.
    stream.write_all(WATCH_COMMAND).and_then(|()| stream.shutdown(Shutdown::Write)).unwrap();
    assert_eq!(events.last().unwrap()["event"], "status");
}

/// Sends `requests` to the agent, and returns the events that follow its `hello`.
fn send_requests(fixture: &Fixture, requests: &[Value]) -> (UnixStream, impl Iterator<Item = Value> + use<>) {
    let mut stream = connect_socket(&fixture.open_cluster().get_api_socket(ProcessName::Agent)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    requests.iter().for_each(|request| write_message(&mut stream, request).unwrap());
    let lines = BufReader::new(stream.try_clone().unwrap()).lines();
    (stream, lines.skip(1).map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()))
}

#[test]
fn socket_names_the_matches_of_the_prefilter_also_in_a_cached_result() {
    let fixture = Fixture::start_cluster("--synthetic 100 --prefilter");
    wait_until("the agent is protected", || get_agent_details(&fixture)["protection"]["state"] == "protected");
    let (mut stream, mut events) = send_requests(&fixture, &[]);
    let expected = json!([hex::encode(blindlist_url::hash_expression("listed-1.example/"))]);
    for (url, expected) in
        [("listed-1.example/a", &expected), ("listed-1.example/b", &expected), ("a.test", &Value::Null)]
    {
        write_message(&mut stream, &json!({"id": 1, "url": url})).unwrap();
        let is_last = |event: Value| {
            assert_eq!(&event["filter_matches"], expected, "{event}");
            event["event"] == "result"
        };
        assert!(events.any(is_last));
    }
}

#[test]
fn socket_reports_a_wait_for_lookups_only_on_request() {
    let fixture = Fixture::start_cluster("--synthetic 100");
    assert_eq!(fixture.check_urls("a.test"), ["not_listed"]);
    for (reports_waits, expected) in [(true, ["waiting", "result"].as_slice()), (false, &["result"])] {
        let command = json!({"command": "watch_status", "reports_waits": reports_waits});
        let (stream, events) = send_requests(&fixture, &[command, json!({"id": 1, "url": "b.test"})]);
        stream.shutdown(Shutdown::Write).unwrap();
        let names = events.map(|event| event["event"].clone()).filter(|name| name != "status");
        assert_eq!(Vec::from_iter(names), expected);
    }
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

#[test]
fn agent_without_links_follows_the_static_files_and_sends_no_datagram() {
    let fixture = Fixture::start_cluster("--synthetic 100 --profile fleet --tick-ms 5000 --clients 16");
    let list_suspected = || -> Vec<bool> {
        let reports = fixture.run("check --json listed-1.example added.example").expect_exit_code(3).parse_lines();
        assert!(reports.iter().all(|report| report["code"] == "links_disabled"), "{reports:?}");
        reports.iter().map(|report| report["suspected"] == true).collect()
    };
    let wait_for_cause =
        |cause: &str| wait_until(cause, || get_agent_details(&fixture)["protection"]["cause"] == cause);
    let options = "disable_links = true\nfilter_update_interval_ms = 500\n";
    restart_agent(&fixture, |config| config.replace("../../data/", "") + options);
    wait_for_cause("links_disabled");
    assert_eq!(list_suspected(), [true, false]);
    let (_stream, mut statuses) = send_requests(&fixture, &[json!({"command": "watch_status"})]);
    assert!(statuses.next().unwrap()["filter_version"].is_u64());

    fixture.write_file(
        "update.jsonl",
        "{\"op\":\"delete\",\"url\":\"listed-1.example/\"}\n{\"op\":\"upsert\",\"url\":\"added.example/\"}\n",
    );
    let version = fixture.run_json("publish --update update.jsonl")["version"].clone();
    wait_until("the prefilter is updated", || get_agent_details(&fixture)["filter_version"] == version);
    assert!(statuses.any(|status| status["filter_version"] == version));
    wait_for_cause("links_disabled");
    assert_eq!(list_suspected(), [false, true]);
    let report = fixture.open_cluster().get_process_status(ProcessName::Agent).unwrap().report.unwrap();
    assert_eq!(report.traffic.sent_datagrams, 0);

    restart_agent(&fixture, |config| config.replace("../../filters", "missing"));
    wait_for_cause("download_failed");
    assert_eq!(list_suspected(), [false, true]);
}

#[test]
fn client_without_links_downloads_only_on_request() {
    let fixture = Fixture::start_cluster("--synthetic 100 --prefilter");
    let cluster = fixture.open_cluster();
    let config =
        read_toml(&AgentFile::read(&cluster.get_config_path(ProcessName::Agent)).unwrap().client_file).unwrap();
    let state_directory = tempfile::tempdir().unwrap();
    let options = ClientOptions {
        disable_links: true,
        state_directory: Some(state_directory.path().into()),
        filter_sources: vec![cluster.get_filter_directory().display().to_string()],
        ..ClientOptions::default()
    };
    let is_suspected = |client: &Client| match client.check_url(CallerId(0), "added.example") {
        CheckResult::Refused { reason: Refusal::LinksDisabled { filter_age: Some(_) }, suspected, .. } => suspected,
        result => panic!("{result:?}"),
    };
    let first_options = ClientOptions { filter_sources: vec!["missing".into()], ..options.clone() };
    let (client, (sender, changes)) = (Client::start(&config, first_options).unwrap(), mpsc::channel());
    // The subscription must follow the client to its new configuration.
    client.checker().subscribe_to_protection(sender);
    client.update_config(&config, Some(options.filter_sources.clone())).unwrap();
    let wait_for_update = || while changes.recv_timeout(TIMEOUT).unwrap() != Protection::Degraded(LinksDisabled) {};
    wait_for_update();
    fixture.write_file("update.txt", "added.example\n");
    fixture.run_json("publish --update update.txt");
    assert_eq!(fixture.check_urls("added.example"), ["listed"]);
    client.checker().notify_network_change();
    assert!(!is_suspected(&client));
    assert!(changes.recv_timeout(Duration::from_secs(2)).is_err() && !is_suspected(&client));
    client.checker().update_prefilter();
    wait_for_update();
    assert!(is_suspected(&client));
    drop(client);
    assert_eq!(changes.iter().last(), Some(Protection::Off(Stopped)));
    assert!(is_suspected(&Client::start(&config, options).unwrap()), "the first check waits for the stored prefilter");
}
