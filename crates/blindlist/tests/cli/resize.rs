//! `resize` on a running cluster.

use blindlist_api::ProcessName;

use crate::harness::{Fixture, wait_until};

fn write_hosts(fixture: &Fixture, name: &str, indices: std::ops::Range<u32>) {
    fixture.write_file(name, String::from_iter(indices.map(|index| format!("site{index}.example\n"))));
}

#[test]
fn full_list_grows_and_keeps_its_records_and_client_file_through_a_restart() {
    let fixture = Fixture::new();
    write_hosts(&fixture, "first.txt", 0..7000);
    write_hosts(&fixture, "more.txt", 7000..15_000);
    fixture.run("cluster up --list first.txt --max-records 7000 --prefilter").expect_exit_code(0);
    let read_client_file = || std::fs::read(fixture.cluster_directory.join("public/client.toml")).unwrap();
    let export_records =
        || std::collections::BTreeSet::from_iter(fixture.run("export").stdout.lines().map(String::from));
    let (client_file, records) = (read_client_file(), export_records());
    fixture.run("publish --update more.txt").expect_error("7000");

    let version = fixture.run_json("resize --max-records 15000 --dry-run")["version"].clone();
    fixture.run("resize --max-records 6999").expect_error("7000 records, max_records is 6999");
    fixture.run("resize --max-records 15631").expect_error("max_depth 11, which allows 15630");
    fixture.run("resize --max-records 0").expect_error("expected 1 to");
    assert_eq!(fixture.run_json("cluster status --json")["saved_version"], version);

    for _ in 0..2 {
        let report = fixture.run_json("resize --max-records 15000");
        assert_eq!([&report["max_records"], &report["record_count"]], [15_000, 7000]);
        let result = &fixture.run("check --json site6999.example").parse_lines()[0];
        assert_eq!([&result["status"], &result["version"]], [&"listed".into(), &report["version"]]);
    }
    assert!(export_records() == records);
    fixture.run("publish --update more.txt").expect_exit_code(0);
    fixture.run("cluster down").expect_exit_code(0);
    fixture.run("cluster up").expect_exit_code(0);
    assert_eq!(
        fixture.check_urls("site0.example site14999.example site15000.example"),
        ["listed", "listed", "not_listed"]
    );
    assert_eq!(read_client_file(), client_file);
}

#[test]
fn interrupted_change_of_the_link_profile_continues_beside_a_dead_node() {
    let fixture = Fixture::new();
    write_hosts(&fixture, "first.txt", 0..7000);
    write_hosts(&fixture, "more.txt", 7000..40_000);
    fixture.run("cluster up --list first.txt --max-records 7000").expect_exit_code(0);
    let read_public_file = |name: &str| std::fs::read_to_string(fixture.cluster_directory.join("public").join(name));
    let client_file = read_public_file("client.toml").unwrap();
    for (options, expected) in [
        ("--stripes 4", "expected 1, or 4 with located slots"),
        ("--tick-ms 5000", "stays on its side of deadline_ms"),
        ("--tick-ms 0", "request_interval_ms"),
        ("--max-depth 10", "max_depth"),
        ("--max-depth 12 --max-records 40000", "max_depth 12, which allows"),
        ("--max-depth 14 --max-records 6999", "7000 records"),
    ] {
        fixture.run(&format!("resize {options}")).expect_error(expected);
    }
    let command = "resize --max-depth 14 --max-records 40000";
    assert_eq!(fixture.run_json(&format!("{command} --dry-run"))["max_records"], 40_000);
    assert!(read_public_file("link-profiles.toml").is_err(), "a refusal or a dry run has signed profiles");

    let cluster = fixture.open_cluster();
    cluster.kill_process("a-store-0".parse::<ProcessName>().unwrap()).unwrap();
    let mut resize = fixture.create_command(command).spawn().unwrap();
    wait_until("the group drains", || read_public_file("b-topology.toml").unwrap().contains("group_move"));
    resize.kill().and_then(|()| resize.wait()).unwrap();
    assert_eq!(fixture.run_json(command)["max_records"], 40_000);
    assert!(!read_public_file("link-profiles.toml").unwrap().contains("previous"));

    // The publisher has started with a limit of 31,260 changes.
    fixture.run("publish --update more.txt").expect_exit_code(0);
    fixture.run("cluster down").expect_exit_code(0);
    fixture.run("cluster up").expect_exit_code(0);
    assert_eq!(
        fixture.check_urls("site0.example site39999.example site40000.example"),
        ["listed", "listed", "not_listed"]
    );
    assert_eq!(fixture.run("export --operator a").stdout.lines().count(), 40_000);
    assert_eq!(read_public_file("client.toml").unwrap(), client_file);
}

#[test]
fn node_that_is_paused_during_a_change_of_the_link_profile_follows_it_after_resuming() {
    let fixture = Fixture::new();
    write_hosts(&fixture, "first.txt", 0..100);
    fixture.run("cluster up --list first.txt --max-records 7000").expect_exit_code(0);
    let (cluster, store) = (fixture.open_cluster(), "b-store-1".parse::<ProcessName>().unwrap());
    cluster.pause_process(store).unwrap();
    let version = fixture.run_json("resize --max-depth 14 --max-records 40000")["version"].as_u64();
    assert!(version.is_some());
    cluster.resume_process(store).unwrap();
    wait_until("the store has the version whose depth exceeds the first link profile", || {
        cluster.get_process_status(store).unwrap().report.is_some_and(|report| report.health.version >= version)
    });
}
