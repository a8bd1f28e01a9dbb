//! A bad file or flag gets a clear error and changes nothing.

use std::net::UdpSocket;

use crate::harness::{Fixture, create_command, find_processes, run_command};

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
        ("cluster up --profile reference --cells 500", "for both operators' links"),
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
        fixture.open_cluster().get_addresses("b-worker-2".parse::<blindlist_api::ProcessName>().unwrap()).unwrap()[0];
    let _socket = UdpSocket::bind(address).unwrap();
    fixture.run("cluster up").expect_error("b-worker-2 is not running: cannot bind");
    assert_eq!(find_processes(fixture.root.path()), [""; 0]);
}

#[test]
fn node_without_its_address_reports_a_temporary_failure() {
    let fixture = Fixture::new();
    fixture.run("cluster generate").expect_exit_code(0);
    let path = fixture.cluster_directory.join("nodes/a-store-0/config.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    // 192.0.2.0/24 is reserved for documentation, so no interface has it.
    for (field, expected) in [("bind_ip = '192.0.2.77'", 75), ("unknown = 1", 2)] {
        std::fs::write(&path, format!("{field}\n{text}")).unwrap();
        run_command(create_command("node --config").arg(&path), b"").expect_exit_code(expected);
    }
}

#[test]
fn root_key_is_refused_inside_the_site_by_any_path_and_accepted_outside() {
    let root = tempfile::tempdir().unwrap();
    let site = root.path().join("site");
    std::fs::create_dir(&site).unwrap();
    std::os::unix::fs::symlink(&site, root.path().join("link")).unwrap();
    let create_key =
        |path| run_command(create_command("init root --party a --root-key").arg(path).current_dir(&site), b"");
    for path in ["root.toml", "../link/keys/root.toml", "../missing/../site/root.toml"] {
        create_key(path).expect_error("inside the site directory");
    }
    // A file in the place of `public/` fails the second write.
    std::fs::write(site.join("public"), "").unwrap();
    create_key("../offline/root.toml").expect_error("cannot write");
    std::fs::remove_file(site.join("public")).unwrap();
    create_key("../offline/root.toml").expect_exit_code(0);
}

#[test]
fn shrunken_list_needs_confirmation() {
    let fixture = Fixture::start_cluster("--synthetic 3000");
    fixture.write_file("cut.txt", "listed-0.example\n");
    let publish = |options: &str| {
        let mut command = create_command(&format!("publish cut.txt {options} --config"));
        command.arg(fixture.cluster_directory.join("nodes/publisher-0/config.toml"));
        run_command(command.current_dir(fixture.root.path()), b"")
    };
    publish("--dry-run").expect_error("shrink from 3000 to 1 ");
    publish("").expect_error("shrink from 3000 to 1 ");
    assert_eq!(fixture.run_json("cluster status --json")["saved_version"], 2);
    assert_eq!(publish("--allow-shrink").expect_exit_code(0).parse_lines()[0]["removed"], 2999);

    assert_eq!(fixture.run_json("rollback --to 1")["version"], 4);
    fixture.run("publish cut.txt").expect_error("shrink from 3000 to 1 ");
    assert_eq!(fixture.run_json("publish --allow-shrink cut.txt")["version"], 5);
}

#[test]
fn refused_publications_keep_the_saved_version() {
    let fixture = Fixture::start_cluster("--max-records 3");
    assert_eq!(fixture.run("export").expect_exit_code(0).stdout, "");
    fixture.write_file("two.txt", "a.example\nb.example\n");
    assert_eq!(fixture.run_json("publish two.txt")["version"], 3);
    fixture.write_file("more.txt", "c.example\nd.example\n");
    fixture.write_file("empty.txt", "");
    for (arguments, expected) in [
        ("publish empty.txt", "empty.txt"),
        ("publish more.txt missing.txt", "missing.txt"),
        ("publish two.txt more.txt", "max_records"),
        ("publish --update more.txt", "max_records"),
        ("allow two.txt", "is a file"),
        ("rollback --to 9", "versions 1 to 3"),
        ("export --version 9", "versions 1 to 3"),
        ("export --seed-file two.txt", "is not a seed file"),
    ] {
        fixture.run(arguments).expect_error(expected);
    }
    assert_eq!(fixture.run_json("cluster status --json")["saved_version"], 3);
    assert_eq!(fixture.check_urls("a.example c.example"), ["listed", "not_listed"]);
}
