//! Exception records and the threat type of a suspected URL, as the agent's callers see them.

use std::io::{BufRead, BufReader, Write};
use std::net::Shutdown;

use blindlist_api::ProcessName;
use blindlist_api::agent_api::ExpressionHash;
use blindlist_api::local_socket::connect_socket;
use blindlist_url::hash_expression;
use serde_json::{Value, json};

use crate::harness::{Fixture, wait_until};
use crate::protection::{get_agent_details, restart_agent};

const LIST: &str = r#"{"url":"v.example/","threat_type":"malware","detail":"host"}
{"url":"v.example/kit/","threat_type":"phishing","detail":"kit"}
{"url":"v.example/docs/bad","threat_type":"unwanted","detail":"page"}
"#;
/// Each URL with the threat type of its only match, once `v.example/docs/` and `www.v.example/` are exceptions.
const CASES: [(&str, Option<&str>); 7] = [
    ("v.example/docs/page", None),
    ("www.v.example/page", None),
    ("v.example/page", Some("malware")),
    ("v.example/docs/bad", Some("unwanted")),
    ("www.v.example/kit/page", Some("phishing")),
    ("v.example/a/..%2Fdocs/page", Some("malware")),
    ("v.example/docs/..%2Fpage", Some("malware")),
];

fn start_with_exceptions(options: &str) -> Fixture {
    let fixture = Fixture::new();
    let exceptions =
        ["v.example/docs/", "www.v.example/"].map(|url| format!("{}\n", json!({"url": url, "exception": true})));
    fixture.write_file("list.jsonl", LIST.to_owned() + &exceptions.concat());
    fixture.run(&format!("cluster up --list list.jsonl {options}")).expect_exit_code(0);
    fixture
}

/// Returns the events of one check, without `hello`.
fn read_check_events(fixture: &Fixture, url: &str) -> Vec<Value> {
    let mut stream = connect_socket(&fixture.open_cluster().get_api_socket(ProcessName::Agent)).unwrap();
    writeln!(stream, "{}", json!({"id": 1, "url": url})).and_then(|()| stream.shutdown(Shutdown::Write)).unwrap();
    BufReader::new(stream).lines().skip(1).map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect()
}

#[test]
fn exceptions_apply_with_and_without_a_prefilter() {
    for options in ["", "--prefilter"] {
        let fixture = start_with_exceptions(options);
        for (url, expected) in CASES {
            let mut events = read_check_events(&fixture, url);
            let result = events.pop().unwrap();
            let types = Vec::from_iter(result["matches"].as_array().unwrap().iter().map(|found| &found["threat_type"]));
            assert!(result["status"] != "refused" && types == expected.as_slice(), "{result}");
            assert!(
                events.iter().all(|event| expected.is_some_and(|expected| event["threat_type"] == expected)),
                "{url}: {events:?}"
            );
            assert!(options.is_empty() || events.is_empty() == expected.is_none(), "{url}: {events:?}");
        }
    }
}

#[test]
fn decision_precedes_the_result_and_has_no_detail() {
    let events = read_check_events(&start_with_exceptions("--prefilter"), "v.example/kit/page");
    let version = &events.last().unwrap()["version"];
    let hashes = ["v.example/kit/", "v.example/"].map(|expression| ExpressionHash(hash_expression(expression)));
    assert_eq!(events[0], json!({"event": "suspected", "id": 1, "threat_type": "phishing", "filter_matches": hashes}));
    let decisions = [("v.example/kit/", "phishing"), ("v.example/", "malware")].map(|(expression, threat_type)| {
        json!({
            "event": "suspected", "id": 1, "version": version, "expression": expression, "threat_type": threat_type,
            "filter_matches": hashes,
        })
    });
    assert!(events.len() == 3 && decisions.contains(&events[1]), "{events:?}");
}

#[test]
fn refusals_apply_exceptions_and_name_the_threat_offline_and_without_links() {
    let fixture = start_with_exceptions("--prefilter");
    let check_refusals = |code: &str| {
        wait_until("the agent has its prefilter", || get_agent_details(&fixture)["filter_version"].is_u64());
        let urls = CASES.map(|(url, _)| url).join(" ");
        for (report, (_, expected)) in fixture.run(&format!("check --json {urls}")).parse_lines().iter().zip(CASES) {
            assert_eq!((&report["code"], report["threat_type"].as_str()), (&json!(code), expected), "{report}");
            assert_eq!(
                (report["suspected"] == true, &report["verified_threat_type"]),
                (expected.is_some(), &Value::Null)
            );
        }
    };
    fixture.run("cluster down a-frontend-0 a-frontend-1").expect_exit_code(0);
    restart_agent(&fixture, |config| config);
    check_refusals("no_fresh_version");
    restart_agent(&fixture, |config| config + "disable_links = true\nfilter_update_interval_ms = 500\n");
    check_refusals("links_disabled");

    fixture.run("cluster start").expect_exit_code(0);
    fixture.write_file("update.jsonl", r#"{"url":"v.example/","threat_type":"other"}"#);
    fixture.run_json("publish --update update.jsonl");
    wait_until("the new type has arrived", || fixture.run("check v.example").stdout.contains("suspected other"));
}
