//! Spellings of listed URLs, and text that is not one URL, through a running agent.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::harness::{Fixture, run_command, wait_until};

/// Model-labelled. With `may_refuse`, an `invalid_url` refusal is also correct.
const SPELLINGS: &str = include_str!("url-spellings.jsonl");

fn get_outcome(report: &Value) -> &str {
    report.get("reason").unwrap_or(&report["status"]).as_str().unwrap().split(':').next().unwrap()
}

#[test]
fn spellings_of_listed_urls_are_never_not_listed() {
    let cases: Vec<Value> = SPELLINGS.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let fixture = Fixture::start_cluster("--prefilter");
    for entry in cases.iter().map(|case| case["list"].as_str().unwrap()).collect::<BTreeSet<_>>() {
        fixture.write_file("list.txt", entry);
        let version = &fixture.run_json("publish list.txt")["version"];
        wait_until("the agent has the version", || {
            fixture.run("check --json a.test").parse_lines()[0]["version"] == *version
        });
        for case in cases.iter().filter(|case| case["list"] == entry) {
            let input = case["url"].as_str().unwrap().as_bytes();
            let reports = run_command(&mut fixture.create_command("check --json -"), input).parse_lines();
            let outcome = get_outcome(&reports[0]);
            assert!(
                outcome == case["expected"] || case["may_refuse"] == true && outcome == "invalid_url",
                "{case}: {reports:?}"
            );
        }
    }
}

#[test]
fn text_that_is_not_one_url_is_listed_or_refused() {
    let fixture = Fixture::start_cluster("--synthetic 1");
    let cases = [
        ("http://a.test/ http://listed-0.example/", "invalid_url"),
        ("http://listed-0.example/ http://a.test/", "listed"),
        ("a.test/\nlisted-0.example", "invalid_url"),
        ("", "invalid_url"),
        ("mailto:a@listed-0.example", "not_listed"),
    ];
    let outcome = run_command(fixture.create_command("check --json").args(cases.map(|case| case.0)), b"");
    let reports = outcome.expect_exit_code(3).parse_lines();
    assert_eq!(reports.iter().map(get_outcome).collect::<Vec<_>>(), cases.map(|case| case.1));
}
