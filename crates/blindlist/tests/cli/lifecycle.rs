//! A cluster from `up` through publications to `down` and `up` again.

use std::io::{BufRead, BufReader, Write};

use blindlist_api::ProcessName;
use blindlist_url::hash_expression;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};

use crate::harness::{Fixture, find_processes, run_command};

const LIST: &str = r#"{"url":"lure.example/","threat_type":"phishing","detail":"first \u001b[2J"}
{"url":"shared.example/files/a.exe","threat_type":"malware","detail":"second"}
"#;
const UPDATE: &str = r#"{"op":"delete","url":"lure.example/"}
{"op":"upsert","url":"new.example/","threat_type":"other","detail":"third"}
{"op":"upsert","url":"shared.example/files/a.exe","threat_type":"unwanted","detail":"second"}
{"op":"upsert","url":"co.uk/","threat_type":"other","detail":""}
"#;
const URLS: &str = "www.lure.example/login shared.example/files/a.exe new.example";

fn get_counts(report: &Value) -> [u64; 5] {
    ["version", "added", "changed", "removed", "record_count"].map(|field| report[field].as_u64().unwrap())
}

#[test]
fn versions_are_published_exported_rolled_back_and_survive_a_restart() {
    let fixture = Fixture::new();
    fixture.write_file("list.jsonl", LIST);
    fixture.write_file("update.jsonl", UPDATE);
    fixture.run("cluster up --list list.jsonl").expect_exit_code(0);
    assert_eq!(fixture.check_urls(URLS), ["listed", "listed", "not_listed"]);
    let human = fixture.run("check lure.example").expect_exit_code(1).stdout;
    assert_eq!(human, "LISTED      lure.example  (version 2; phishing by lure.example/: first \\u{1b}[2J)\n");
    let first_export = fixture.run("export").expect_exit_code(0);
    let expected = json!({ "hash": hex::encode(hash_expression("shared.example/files/a.exe")), "threat_type": "malware", "detail": "second" });
    assert!(
        first_export.parse_lines().len() == 2 && first_export.parse_lines().contains(&expected),
        "{first_export:?}"
    );

    assert_eq!(get_counts(&fixture.run_json("publish --update --dry-run update.jsonl")), [2, 1, 1, 1, 2]);
    let report = fixture.run_json("publish --update update.jsonl");
    assert_eq!(get_counts(&report), [3, 1, 1, 1, 2]);
    assert_eq!(report["skipped_entries"], json!([{ "file": "update.jsonl", "line": 4, "reason": "public_suffix" }]));
    let [from_a, from_b] =
        ["a", "b"].map(|side| fixture.run(&format!("export --operator {side} --version 3")).expect_exit_code(0).stdout);
    assert!(from_a == from_b && from_a.contains("third") && !from_a.contains("first"), "{from_a}");
    assert_eq!(fixture.check_urls(URLS), ["not_listed", "listed", "listed"]);

    fixture.run("export --seed-file seed --version 1").expect_exit_code(0);
    fixture.run("export --seed-file seed").expect_exit_code(0);
    fixture.run("cluster down").expect_exit_code(0);
    assert_eq!(find_processes(fixture.root.path()), [""; 0]);
    assert!(fixture.run("check new.example").expect_exit_code(3).stdout.contains("agent_unavailable"));
    fixture.run("publish list.jsonl").expect_error("the publisher is unavailable");
    assert_eq!(fixture.run("export --version 1").stdout, first_export.stdout);

    let store_directory = fixture.cluster_directory.join("data/b-store-1");
    std::fs::remove_dir_all(&store_directory).unwrap();
    std::fs::create_dir(&store_directory).unwrap();
    std::fs::rename(fixture.root.path().join("seed"), store_directory.join("seed")).unwrap();
    fixture.run("cluster up --synthetic 5").expect_exit_code(0);
    assert_eq!(fixture.check_urls(URLS), ["not_listed", "listed", "listed"]);
    assert_eq!(get_counts(&fixture.run_json("rollback --to 1"))[1..], [1, 1, 1, 2]);
    assert_eq!(fixture.run("export").stdout, first_export.stdout);
    assert_eq!(fixture.check_urls(URLS), ["listed", "listed", "not_listed"]);
}

#[test]
fn check_paces_long_input_streams_and_accepts_any_bytes() {
    let fixture = Fixture::start_cluster("--synthetic 1000 --clients 2 --slots-per-tick 128");
    // The agent's queue holds 480 lookups.
    let check_urls = |url_count: usize| {
        let urls: Vec<_> = (0..url_count).map(|index| format!("listed-{}.example", index * 7 % 1200)).collect();
        let outcome = run_command(&mut fixture.create_command("check --json -"), urls.join("\r\n").as_bytes());
        let reports = outcome.parse_lines();
        assert_eq!(reports.len(), urls.len());
        for (index, (report, url)) in reports.iter().zip(&urls).enumerate() {
            let expected = if index * 7 % 1200 < 1000 { "listed" } else { "not_listed" };
            assert!(report["url"] == **url && report["status"] == expected, "{report}");
        }
        outcome.expect_exit_code(1);
    };
    // Together they need more slots than the agent has within its check timeout.
    std::thread::scope(|scope| {
        [1200, 400, 400, 400].into_iter().for_each(|count| drop(scope.spawn(move || check_urls(count))))
    });

    let input = [b"listed-1.example/\xff\0\n\n".as_slice(), &vec![b'a'; 3 << 20], b"\nexample.org"].concat();
    let reports = run_command(&mut fixture.create_command("check --json -"), &input).expect_exit_code(3).parse_lines();
    assert_eq!(reports.iter().map(|report| &report["status"]).collect::<Vec<_>>(), ["listed", "refused", "not_listed"]);

    let input: Vec<_> = "\u{feff}listed-1.example\rexample.org".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let reports = run_command(&mut fixture.create_command("check --json -"), &input).expect_exit_code(1).parse_lines();
    assert_eq!(reports.iter().map(|report| &report["status"]).collect::<Vec<_>>(), ["listed", "not_listed"]);

    let mut child = fixture.create_command("check -").spawn().unwrap();
    writeln!(child.stdin.as_mut().unwrap(), "example.org").unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert_eq!(line, "not listed  example.org  (version 2)");
    assert_eq!(child.wait().unwrap().code(), Some(0));
}

#[test]
fn agent_disables_core_dumps() {
    let fixture = Fixture::new();
    fixture.run("cluster generate").expect_exit_code(0);
    let limit = getrlimit(Resource::Core);
    setrlimit(Resource::Core, Rlimit { current: limit.maximum, ..limit }).unwrap();
    fixture.run("cluster start agent").expect_exit_code(0);
    let pid = fixture.open_cluster().get_process_status(ProcessName::Agent).unwrap().pid.unwrap();
    let limits = std::fs::read_to_string(format!("/proc/{pid}/limits")).unwrap();
    assert!(limits.lines().any(|line| line.split_whitespace().take(5).eq("Max core file size 0".split(' '))));
}

#[test]
fn generated_directory_runs_from_one_copy_per_host() {
    let origin = Fixture::new();
    origin.run("cluster generate --synthetic 1").expect_exit_code(0);
    // Borrows the free port range of a loopback cluster of the same size.
    let nodes = origin.run_json("cluster status --json")["nodes"].take();
    let ports =
        nodes.as_array().unwrap().iter().map(|node| node["address"].as_str().unwrap().rsplit_once(':').unwrap().1);
    let base_port = ports.map(|port| port.parse::<u16>().unwrap()).min().unwrap();
    std::fs::remove_dir_all(&origin.cluster_directory).unwrap();
    origin.write_file(
        "placement.toml",
        r#"hosts.left = { address = "127.0.0.1", processes = ["a-store-*", "a-worker-{0..5}", "a-frontend-*", "agent"] }
           hosts.right = { address = "127.0.0.2", processes = ["b-store-*", "b-worker-*", "b-frontend-*", "publisher-0"] }"#,
    );
    let options =
        format!("--placement placement.toml --base-port {base_port} --synthetic 100 --clients 2 --slots-per-tick 64");
    origin
        .run(&format!("cluster generate {options} --parity-shards 2"))
        .expect_error("no host runs a-worker-6, a-worker-7");
    origin.write_file(
        "unsafe.toml",
        r#"hosts.left = { address = "127.0.0.1", processes = ["a-store-*", "a-frontend-*", "publisher-0"] }
           hosts.right = { address = "127.0.0.2", processes = ["b-store-*", "b-worker-*", "b-frontend-*", "a-worker-*"] }"#,
    );
    origin
        .run(&format!("cluster generate {}", options.replace("placement.toml", "unsafe.toml")))
        .expect_error("are both on host left");
    origin.run(&format!("cluster generate {options}")).expect_exit_code(0);
    origin.run("cluster start").expect_error("select a host");

    let [left, right] = ["left", "right"].map(|host| {
        let copy = Fixture::new();
        let mut command = std::process::Command::new("cp");
        assert!(
            command.arg("-a").args([&origin.cluster_directory, &copy.cluster_directory]).status().unwrap().success()
        );
        copy.run(&format!("cluster start --host {host} --data-root disk")).expect_exit_code(0);
        copy
    });
    left.run("cluster start --host left --wait").expect_exit_code(0);
    assert_eq!(left.check_urls("listed-99.example listed-100.example"), ["listed", "not_listed"]);
    assert!(right.root.path().join("disk/b-store-0").is_dir() && !right.root.path().join("disk/a-store-0").exists());
}
