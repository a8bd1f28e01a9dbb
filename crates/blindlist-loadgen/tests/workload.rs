//! The workload generator and the parser of workload directories.

mod support;

use std::collections::{HashMap, HashSet};
use std::fs;
use std::time::Duration;

use blindlist_loadgen::workload::{FaultAction, Workload};
use blindlist_protocol::{NodeId, Operator, Role};
use blindlist_url::{CanonicalUrl, hash_expression};
use support::generate_workload;

fn get_expressions(url: &str) -> Vec<String> {
    CanonicalUrl::parse(url.as_bytes()).unwrap().get_expressions()
}

#[test]
fn seed_determines_the_files() {
    let read_files = |seed| {
        let (directory, _) = generate_workload(&format!("--fault-interval-ms 500 --seed {seed}"));
        ["lookups.csv", "faults.csv"].map(|name| fs::read(directory.path().join(name)).unwrap())
    };
    let (first, other) = (read_files(1), read_files(2));
    assert_eq!(first, read_files(1));
    assert!(first[0] != other[0] && first[1] != other[1]);
}

#[test]
fn distinct_urls_have_one_expression_each_at_the_exact_rate() {
    let (_, workload) = generate_workload("--urls distinct --rate 3000 --listed-share 0.4 --update-interval-ms 1000");
    let expressions: Vec<_> = workload.lookups.iter().flat_map(|lookup| get_expressions(&lookup.url)).collect();
    assert_eq!((workload.lookups.len(), expressions.len()), (30_000, 30_000));
    assert_eq!(expressions.iter().collect::<HashSet<_>>().len(), 30_000);
    assert_eq!(workload.lookups.iter().filter(|lookup| lookup.client_index == 3).count(), 7500);
}

#[test]
fn realistic_urls_are_skewed_and_bursty_and_ask_for_every_update() {
    let (_, workload) = generate_workload("--rate 2000 --burst-factor 5 --burst-ms 1000 --update-interval-ms 2000");
    let mut counts = HashMap::<_, usize>::new();
    for expression in workload.lookups.iter().flat_map(|lookup| get_expressions(&lookup.url)) {
        *counts.entry(hash_expression(&expression)).or_default() += 1;
    }
    let mean = counts.values().sum::<usize>() as f64 / workload.lookups.len() as f64;
    assert!((5.0..9.0).contains(&mean), "mean expression count {mean}");
    assert!(*counts.values().max().unwrap() > workload.lookups.len() / 40);
    let count_in_second = |second| workload.lookups.iter().filter(|lookup| lookup.offset.as_secs() == second).count();
    assert!((1800..2200).contains(&count_in_second(0)) && (9500..10_500).contains(&count_in_second(9)));
    assert_eq!(workload.sources.len(), 5);
    for source in &workload.sources[1..] {
        let asked_count = source.changes.iter().filter(|change| counts.contains_key(&change.hash())).count();
        assert!(source.changes.len() == 100 && asked_count > 60, "{}: {asked_count}", source.name);
    }
}

#[test]
fn common_variants_of_the_files_are_accepted() {
    let (directory, _) = generate_workload("--records 10");
    let write = |name: &str, text: &str| fs::write(directory.path().join(name), text).unwrap();
    write("workload.json", r#"{"client_count": 2, "comment": "ignored"}"#);
    write("lookups.csv", "\u{feff}0,1,http://a.example/x,y\r\n\r\n2.5,0,\"http://b.example/\"\"q\"\",z\"");
    write(
        "faults.csv",
        "offset_ms,action,operator,role,index,duration_ms\n5,kill,,publisher,,7\n1,Pause,B,worker,99,0\n",
    );
    write("updates/0900.jsonl", "");
    write("updates/10000.jsonl", r#"{"op":"delete","url":"listed-1.example/"}"#);
    let workload = Workload::read(directory.path()).unwrap();
    let urls: Vec<_> = workload.lookups.iter().map(|lookup| &*lookup.url).collect();
    assert_eq!(urls, ["http://a.example/x,y", "http://b.example/\"q\",z"]);
    assert_eq!(workload.get_duration(), Duration::from_micros(2500));
    let names: Vec<_> = workload.sources.iter().map(|source| &source.name).collect();
    assert_eq!(names, ["list.jsonl", "updates/0900.jsonl", "updates/10000.jsonl"]);
    let faults: Vec<_> = workload.faults.iter().map(|fault| (fault.action, fault.node)).collect();
    let worker = NodeId::new(Operator::B, Role::Worker, 99);
    assert_eq!(faults, [(FaultAction::Kill, NodeId::new_publisher(0)), (FaultAction::Pause, worker)]);
}

#[test]
fn errors_name_the_file_and_the_line() {
    let entry = r#"{"url":"a.example/","threat_type":"malware","detail":""}"#;
    let cases = [
        ("workload.json", "{\n\"client_count\": -1}", "workload.json:2: "),
        ("workload.json", r#"{"client_count": 0}"#, "workload.json: client_count is 0"),
        ("lookups.csv", "offset_ms,client_index,url\n5,0,a\n4,0,b\n", "lookups.csv:3: offset_ms 4 is less"),
        ("lookups.csv", "0,4,a\n", "lookups.csv:1: client_index is \"4\"; expected 0 to 3"),
        ("lookups.csv", "0,0,a\nNaN,0,a\n", "lookups.csv:2: offset_ms"),
        ("lookups.csv", "0,0\n", "lookups.csv:1: found 2 columns"),
        ("faults.csv", "0,reboot,a,worker,0,1\n", "faults.csv:1: action"),
        ("faults.csv", "0,kill,c,worker,0,1\n", "faults.csv:1: operator"),
        ("list.jsonl", &format!("{entry}\n{}\n", entry.replace("malware", "spam")), "list.jsonl: line 2: "),
        ("updates/first.jsonl", entry, "first.jsonl: expected a name"),
    ];
    for (name, text, expected) in cases {
        let (directory, _) = generate_workload("--records 10");
        fs::write(directory.path().join(name), text).unwrap();
        let error = Workload::read(directory.path()).err().expect(expected).to_string();
        assert!(error.contains(expected), "{error}");
    }
}
