//! A bad file or flag gets a clear error and changes nothing.

use std::net::UdpSocket;

use crate::harness::{Fixture, find_processes};

#[test]
fn bad_options_create_nothing() {
    let fixture = Fixture::new();
    fixture.write_file("page.html", "<!DOCTYPE html><html></html>");
    for (arguments, expected) in [
        ("cluster up --list missing.jsonl", "missing.jsonl"),
        ("cluster up --list page.html", "HTML"),
        ("cluster up --list page.html --synthetic 5", "cannot be used with"),
        ("cluster up --synthetic 20 --max-records 10", "max_records is 10"),
        ("cluster up --profile huge", "possible values"),
        ("cluster up --base-port 65530", "base_port is 65530"),
        ("cluster up --backend unknown", "unknown backend"),
        ("cluster up --set generation.unknown=1", "unknown field"),
        ("cluster up --datagram-size 100", "datagram_size is 100"),
        ("cluster status", "not a cluster directory"),
        ("check example.org", "not a cluster directory"),
        ("check", "required"),
    ] {
        fixture.run(arguments).expect_error(expected);
        assert!(!fixture.cluster_directory.exists(), "{arguments}");
    }
}

#[test]
fn creation_keeps_foreign_files_and_replaces_an_incomplete_cluster() {
    let fixture = Fixture::new();
    let foreign_directory = fixture.cluster_directory.join("data");
    std::fs::create_dir_all(&foreign_directory).unwrap();
    fixture.run("cluster generate").expect_error("data exists");
    assert!(foreign_directory.exists());
    std::fs::create_dir(fixture.cluster_directory.join("cluster.incomplete")).unwrap();
    fixture.run("cluster generate").expect_exit_code(0);
    fixture.run("cluster generate").expect_error("cluster.toml exists");
}

#[test]
fn failed_up_names_the_cause_and_leaves_nothing_running() {
    let fixture = Fixture::new();
    fixture.run("cluster generate").expect_exit_code(0);
    let address =
        fixture.open_cluster().get_addresses("b-worker-2".parse::<blindlist_cluster::ProcessName>().unwrap()).unwrap()
            [0];
    let _socket = UdpSocket::bind(address).unwrap();
    fixture.run("cluster up").expect_error("b-worker-2 is not running: cannot bind");
    assert_eq!(find_processes(fixture.root.path()), [""; 0]);
}

#[test]
fn refused_publications_keep_the_saved_version() {
    let fixture = Fixture::start_cluster("--max-records 3");
    assert_eq!(fixture.run("export").expect_exit_code(0).stdout, "");
    fixture.write_file("two.txt", "a.example\nb.example\n");
    assert_eq!(fixture.run_json("publish two.txt")["version"], 2);
    fixture.write_file("more.txt", "c.example\nd.example\n");
    fixture.write_file("empty.txt", "");
    for (arguments, expected) in [
        ("publish empty.txt", "empty.txt"),
        ("publish more.txt missing.txt", "missing.txt"),
        ("publish two.txt more.txt", "max_records"),
        ("publish --update more.txt", "max_records"),
        ("rollback --to 9", "versions 1 to 2"),
        ("export --version 9", "versions 1 to 2"),
    ] {
        fixture.run(arguments).expect_error(expected);
    }
    assert_eq!(fixture.run_json("cluster status --json")["saved_version"], 2);
    assert_eq!(fixture.check_urls("a.example c.example"), ["listed", "not_listed"]);
}
