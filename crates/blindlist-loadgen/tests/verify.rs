//! Each check of the history checker fails on a history that is tampered with for it, and no other check does.

use std::fs;

use blindlist_loadgen::workload::Workload;
use blindlist_loadgen::{ExportFunction, Verification, VerifyOptions, Violation, verify_history};
use blindlist_protocol::Operator;
use blindlist_table::{Record, ThreatType};
use blindlist_url::hash_expression;
use serde_json::{Value, json};

const FILES: [(&str, &str); 4] = [
    ("workload.json", r#"{"client_count":2,"duration_ms":9000,"freshness_ms":3000,"max_refused_share":0.3}"#),
    (
        "list.jsonl",
        r#"{"url":"bad.example/","threat_type":"malware","detail":"old"}
           {"url":"gone.example/","threat_type":"other","detail":""}"#,
    ),
    (
        "updates/1000.jsonl",
        r#"{"op":"upsert","url":"bad.example/","threat_type":"phishing","detail":"new"}
           {"op":"upsert","url":"bad.example/a","threat_type":"malware","detail":"path"}
           {"op":"delete","url":"gone.example/"}"#,
    ),
    (
        "lookups.csv",
        "0,0,http://www.bad.example/a\n1100,0,http://www.bad.example/a\n1150,0,http://ok.example/\n\
         2000,0,http://ok.example/\n2000,1,http://gone.example/\n8000,1,http://ok.example/\n8000,1,http://bad.example/\n",
    ),
];

fn create_match(expression: &str, threat_type: &str, detail: &str) -> Value {
    json!({"expression": expression, "threat_type": threat_type, "detail": detail})
}

/// Element `i` is the result of row `i`; the `saved` events of versions 1 to 3 are elements 7 to 9.
fn create_history() -> Vec<Value> {
    let new_matches =
        [create_match("bad.example/a", "malware", "path"), create_match("bad.example/", "phishing", "new")];
    let results = [
        json!({"status": "listed", "version": 1, "matches": [create_match("bad.example/", "malware", "old")]}),
        json!({"status": "listed", "version": 2, "matches": new_matches}),
        // It overlaps the previous check, so it may have an older version.
        json!({"status": "not_listed", "version": 1}),
        json!({"status": "not_listed", "version": 2}),
        json!({"status": "listed", "version": 1, "matches": [create_match("gone.example/", "other", "")]}),
        json!({"status": "not_listed", "version": 2}),
        json!({"status": "refused", "reason": "timeout", "suspected": true, "threat_type": "malware", "suspected_ms": 8000.1}),
    ];
    let lookups = results.into_iter().zip(FILES[3].1.lines()).enumerate().map(|(index, (mut event, row))| {
        let fields: Vec<_> = row.split(',').collect();
        let start_ms: u64 = fields[0].parse().unwrap();
        (event["event"], event["lookup_index"], event["url"]) = (json!("lookup"), json!(index), json!(fields[2]));
        (event["start_ms"], event["end_ms"]) = (json!(start_ms), json!(start_ms + 200));
        event
    });
    let saved = [(1, "list.jsonl", 0), (2, "updates/1000.jsonl", 1050), (3, "updates/1000.jsonl", 7000)].map(
        |(version, source, time)| json!({"event": "saved", "version": version, "source": source, "time_ms": time}),
    );
    lookups.chain(saved).collect()
}

fn export_version(version: u64) -> Vec<Record> {
    let entries = match version {
        1 => [("bad.example/", ThreatType::Malware, "old"), ("gone.example/", ThreatType::Other, "")],
        _ => [("bad.example/", ThreatType::Phishing, "new"), ("bad.example/a", ThreatType::Malware, "path")],
    };
    entries.map(|(url, threat_type, detail)| Record::new(hash_expression(url), threat_type, detail).unwrap()).to_vec()
}

/// Splits `history` over two files and returns the kinds of violation in it.
fn find_violations(
    history: &[Value],
    options: &VerifyOptions,
    is_partial: bool,
    export: Option<&ExportFunction>,
) -> Vec<Violation> {
    verify_with_detail("path", history, options, is_partial, export).violations.into_keys().collect()
}

/// The entry `bad.example/a` gets `detail`.
fn verify_with_detail(
    detail: &str,
    history: &[Value],
    options: &VerifyOptions,
    is_partial: bool,
    export: Option<&ExportFunction>,
) -> Verification {
    let replace_detail = |text: &str| text.replace(r#""path""#, &format!("{detail:?}"));
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("updates")).unwrap();
    FILES.iter().for_each(|(name, text)| fs::write(directory.path().join(name), replace_detail(text)).unwrap());
    let paths = ["first", "second"].map(|name| directory.path().join(name));
    for (path, events) in paths.iter().zip([&history[..2], &history[2..]]) {
        fs::write(path, events.iter().map(|event| replace_detail(&format!("{event}\n"))).collect::<String>()).unwrap();
    }
    let workload = Workload::read(directory.path()).unwrap();
    verify_history(&workload, &paths, options, is_partial, export).unwrap()
}

#[test]
fn only_a_striped_answer_with_a_long_detail_may_lack_its_least_specific_match() {
    for (stripe_count, detail_size, removed_index, is_correct) in
        [(4, 51, 1, true), (4, 51, 0, false), (4, 50, 1, false), (1, 51, 1, false)]
    {
        let (mut history, options) =
            (create_history(), VerifyOptions { stripes: Some(stripe_count), ..Default::default() });
        history[1]["matches"].as_array_mut().unwrap().remove(removed_index);
        let verification = verify_with_detail(&"x".repeat(detail_size), &history, &options, false, None);
        let counts = [verification.shortened_answers, verification.get_count(Violation::WrongAnswer)];
        assert_eq!(counts, [is_correct, !is_correct].map(u64::from), "{stripe_count} {detail_size} {removed_index}");
    }
}

#[test]
fn shortened_answer_needs_a_timeout_or_a_version_that_its_client_can_have_adopted() {
    // The check starts at 1100 ms, and the freshness bound is 3000 ms. Version 3 is left out.
    for (saved_ms, end_ms, is_correct) in
        [(-1900, 1300, true), (-1901, 1300, false), (-1901, 1599, false), (-1901, 1600, true)]
    {
        let options = VerifyOptions { stripes: Some(4), check_timeout_ms: Some(500), ..Default::default() };
        let mut history = create_history();
        history.pop();
        history[1]["matches"].as_array_mut().unwrap().pop();
        (history[8]["time_ms"], history[1]["end_ms"]) = (json!(saved_ms), json!(end_ms));
        let verification = verify_with_detail(&"x".repeat(51), &history, &options, false, None);
        let counts = [verification.shortened_answers, verification.get_count(Violation::WrongAnswer)];
        assert_eq!(counts, [is_correct, !is_correct].map(u64::from), "saved_ms={saved_ms} end_ms={end_ms}");
    }
}

#[test]
fn each_tampered_history_fails_its_own_check() {
    use Violation::*;
    type Tamper = fn(&mut Vec<Value>);
    let cases: [(&[Violation], Tamper); 26] = [
        (&[], |_| {}),
        (&[WrongAnswer], |events| events[0]["matches"][0]["detail"] = json!("new")),
        (&[WrongAnswer], |events| events[0]["matches"][0]["threat_type"] = json!("other")),
        (&[WrongAnswer], |events| events[1]["matches"][1] = events[0]["matches"][0].clone()),
        (&[WrongAnswer], |events| events[1]["matches"].as_array_mut().unwrap().truncate(1)),
        (&[WrongAnswer], |events| (events[0]["status"], events[0]["matches"]) = (json!("not_listed"), json!([]))),
        (&[WrongAnswer], |events| events[3]["status"] = json!("listed")),
        (&[WrongAnswer], |events| events[4]["version"] = json!(2)),
        (&[UnsavedVersion], |events| events[5]["version"] = json!(4)),
        (&[UnsavedVersion, WrongAnswer], |events| (events[0]["version"], events[2]["version"]) = (json!(2), json!(2))),
        (&[VersionRegression], |events| events[3]["version"] = json!(1)),
        (&[StaleVersion], |events| events[5]["version"] = json!(1)),
        (&[StaleVersion], |events| events[9]["time_ms"] = json!(5100)),
        (&[MissingResult], |events| drop(events.remove(3))),
        (&[DuplicateResult], |events| events.push(events[3].clone())),
        (&[MalformedResult], |events| events[6]["reason"] = json!("")),
        (&[MalformedResult], |events| events[6]["version"] = json!(2)),
        (&[MalformedResult], |events| events[6]["suspected"] = json!(false)),
        (&[MalformedResult], |events| events[6]["threat_type"] = Value::Null),
        (&[MalformedResult], |events| events[6]["verified_threat_type"] = json!("phishing")),
        (&[WrongAnswer], |events| events[6]["threat_type"] = json!("unwanted")),
        (&[MalformedResult], |events| events[3]["url"] = json!("http://other.example/")),
        (&[MalformedResult], |events| events[3]["start_ms"] = json!(2100)),
        (&[MalformedResult], |events| events[3]["version"] = Value::Null),
        (&[InconsistentVersions], |events| events[9]["source"] = json!("list.jsonl")),
        (&[InconsistentVersions], |events| events[9]["version"] = json!(1)),
    ];
    for (index, (expected, tamper)) in cases.into_iter().enumerate() {
        let (mut history, mut expected) = (create_history(), expected.to_vec());
        tamper(&mut history);
        expected.sort();
        assert_eq!(find_violations(&history, &VerifyOptions::default(), false, None), expected, "case {index}");
    }
}

#[test]
fn limits_and_partial_histories() {
    let (mut history, defaults) = (create_history(), VerifyOptions::default());
    let limit = |share| VerifyOptions { max_refused_share: Some(share), ..defaults.clone() };
    assert_eq!(find_violations(&history, &limit(0.15), false, None), []);
    assert_eq!(find_violations(&history, &limit(0.14), false, None), [Violation::TooManyRefusals]);

    history.truncate(4);
    let first_client = VerifyOptions { client_range: Some(0..1), ..defaults.clone() };
    assert_eq!(find_violations(&history, &first_client, true, None), []);
    assert_eq!(find_violations(&history, &defaults, true, None), [Violation::MissingResult]);
    assert_eq!(
        find_violations(&history, &first_client, false, None),
        [Violation::UnsavedVersion, Violation::UnsavedSource]
    );
    history[1]["matches"][1] = history[0]["matches"][0].clone();
    assert_eq!(find_violations(&history, &first_client, true, None), [Violation::WrongAnswer]);
}

#[test]
fn every_version_must_export_whole_from_both_operators() {
    type Damage = fn(Vec<Record>) -> Result<Vec<Record>, String>;
    let cases: [(&[Violation], Damage); 5] = [
        (&[], Ok),
        (&[Violation::LostVersion], |_| Err("no such version".into())),
        (&[Violation::LostVersion], |records| Ok(records[1..].to_vec())),
        (&[Violation::LostVersion], |records| Ok(vec![records[0].clone(); 2])),
        (&[Violation::LostVersion], |_| Ok(export_version(1))),
    ];
    for (expected, damage) in cases {
        let export = |operator, version| match (operator, version) {
            (Operator::B, 2) => damage(export_version(version)),
            _ => Ok(export_version(version)),
        };
        assert_eq!(find_violations(&create_history(), &VerifyOptions::default(), false, Some(&export)), expected);
    }
}

#[test]
fn ignored_or_overapplied_exception_is_a_wrong_answer() {
    let list = r#"{"url":"v.example/","threat_type":"malware"}
                  {"url":"v.example/kit/","threat_type":"phishing"}
                  {"url":"www.v.example/","exception":true}
                  {"url":"v.example/allowed/","exception":true}"#;
    let (host, kit) = (create_match("v.example/", "malware", ""), create_match("v.example/kit/", "phishing", ""));
    for (url, right, wrong) in [
        ("http://www.v.example/page", vec![], vec![&host]),
        ("http://www.v.example/kit/page", vec![&kit], vec![]),
        ("http://www.v.example/kit/page", vec![&kit], vec![&kit, &host]),
        ("http://v.example/a/..%2Fallowed/page", vec![&host], vec![]),
    ] {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in [FILES[0], ("list.jsonl", list), ("lookups.csv", &format!("0,0,{url}\n"))] {
            fs::write(directory.path().join(name), text).unwrap();
        }
        let (workload, paths) = (Workload::read(directory.path()).unwrap(), [directory.path().join("history")]);
        for (matches, expected) in [(right, vec![]), (wrong, vec![Violation::WrongAnswer])] {
            let status = if matches.is_empty() { "not_listed" } else { "listed" };
            let saved = json!({"event": "saved", "version": 1, "source": "list.jsonl", "time_ms": 0});
            let lookup = json!({
                "event": "lookup", "lookup_index": 0, "start_ms": 0, "end_ms": 1, "url": url, "status": status,
                "version": 1, "matches": matches,
            });
            fs::write(&paths[0], format!("{saved}\n{lookup}\n")).unwrap();
            let report = verify_history(&workload, &paths, &VerifyOptions::default(), false, None).unwrap();
            assert_eq!(Vec::from_iter(report.violations.into_keys()), expected, "{lookup}");
        }
    }
}
