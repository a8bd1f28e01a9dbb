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
        fixture.write_file("list.txt", format!("{entry}\n"));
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

#[test]
fn line_whose_first_column_is_listed_is_never_not_listed() {
    let fixture = Fixture::new();
    fixture
        .write_file("list.txt", "https://a.example/login\nhttps://a.example/x;y\n\"https://a.example/x,y\"\nb.example");
    fixture.run("cluster up --list list.txt").expect_exit_code(0);
    let cases = [
        ("https://a.example/login,phishing", "invalid_url"),
        ("https://a.example/other,phishing", "not_listed"),
        ("https://a.example/w_100,https://c.example/x.png", "not_listed"),
        ("https://a.example/other,https://b.example/", "invalid_url"),
        (" https://a.example/login # note", "invalid_url"),
        ("https://a.example/x;y,1|2 3", "invalid_url"),
        ("https://a.example/x,y", "listed"),
        ("https://a.example/login;session=1", "not_listed"),
        ("https://b.example/login|phishing", "listed"),
        ("https://,user@c.example/", "not_listed"),
    ];
    let input = cases.map(|case| case.0).join("\n");
    let reports = run_command(&mut fixture.create_command("check --json -"), input.as_bytes()).parse_lines();
    let outcomes: Vec<_> =
        reports.iter().map(|report| (report["url"].as_str().unwrap(), get_outcome(report))).collect();
    assert_eq!(outcomes, cases);
    assert_eq!(reports[0]["suspected"], true);
    assert_eq!(fixture.check_urls(cases[0].0), ["not_listed"], "an argument is exactly one URL");
}

#[test]
fn url_above_the_size_limit_is_suspected_if_its_start_matches() {
    let fixture = Fixture::start_cluster("--synthetic 1 --prefilter");
    let path = "a".repeat(blindlist_url::MAX_URL_BYTES);
    let input = format!("http://listed-0.example/{path}\nhttp://a.test/{path}\n");
    let reports = run_command(&mut fixture.create_command("check --json -"), input.as_bytes()).parse_lines();
    let outcomes: Vec<_> = reports.iter().map(|report| (get_outcome(report), report["suspected"] == true)).collect();
    assert_eq!(outcomes, [("url_too_long", true), ("url_too_long", false)]);
}
