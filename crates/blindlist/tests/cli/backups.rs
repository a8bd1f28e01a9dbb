//! Every store of a real cluster returns to an old copy of its data directory.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blindlist_api::ProcessName;
use blindlist_launcher::LocalCluster;
use blindlist_protocol::Role;

use crate::harness::{Fixture, TIMEOUT, wait_until};

const FRESHNESS: Duration = Duration::from_secs(6);

fn list_processes(cluster: &LocalCluster, roles: &[Role]) -> Vec<ProcessName> {
    let has_role = |name: &ProcessName| matches!(name, ProcessName::Node(node) if roles.contains(&node.role));
    cluster.get_process_names().into_iter().filter(has_role).collect()
}

/// Replaces the directory `destination` by a copy of the files in `source`.
fn copy_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        std::fs::remove_dir_all(destination).unwrap();
    }
    std::fs::create_dir_all(destination).unwrap();
    for path in std::fs::read_dir(source).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_file()) {
        std::fs::copy(&path, destination.join(path.file_name().unwrap())).unwrap();
    }
}

fn get_backup_directory(fixture: &Fixture, name: ProcessName) -> PathBuf {
    fixture.root.path().join(format!("backup/{name}"))
}

fn start_processes(fixture: &Fixture, names: &[ProcessName]) {
    let names: Vec<_> = names.iter().map(ProcessName::to_string).collect();
    fixture.run(&format!("cluster start {}", names.join(" "))).expect_exit_code(0);
}

fn add_host(fixture: &Fixture, host: &str) {
    fixture.write_file("update.txt", format!("{host}\n"));
    fixture.run("publish --update update.txt").expect_exit_code(0);
    wait_until("the host is listed", || fixture.check_urls(host) == ["listed"]);
}

#[test]
fn restored_stores_refuse_without_the_publisher_and_heal_with_it() {
    let fixture =
        Fixture::start_cluster(&format!("--synthetic 100 --set generation.freshness_ms={}", FRESHNESS.as_millis()));
    let cluster = fixture.open_cluster();
    let restored = list_processes(&cluster, &[Role::Store, Role::Worker]);
    cluster.stop_all().unwrap();
    restored
        .iter()
        .for_each(|&name| copy_directory(&cluster.get_data_directory(name), &get_backup_directory(&fixture, name)));
    fixture.run("cluster up").expect_exit_code(0);
    add_host(&fixture, "added.example");

    for has_publisher in [false, true] {
        cluster.get_process_names().into_iter().for_each(|name| cluster.kill_process(name).unwrap());
        restored
            .iter()
            .for_each(|&name| copy_directory(&get_backup_directory(&fixture, name), &cluster.get_data_directory(name)));
        let mut names = cluster.get_process_names();
        names.retain(|&name| has_publisher || name != cluster.find_publisher());
        start_processes(&fixture, &names);
        cluster.wait_until_listening(&names, TIMEOUT).unwrap();
        // No lease has survived, so the superseded version is never answered, not even within the bound.
        let check_host = || {
            let status = fixture.check_urls("added.example").remove(0);
            assert_ne!(status, "not_listed", "has_publisher={has_publisher}");
            status
        };
        if has_publisher {
            wait_until("the newest version is served", || check_host() == "listed");
            cluster.wait_until_ready(TIMEOUT).unwrap();
            continue;
        }
        let stores = list_processes(&cluster, &[Role::Store]);
        let iter_reports = || stores.iter().map(|&name| cluster.get_process_status(name).unwrap().report);
        wait_until("the stores have caught up with each other", || {
            iter_reports()
                .all(|report| report.is_some_and(|report| serde_json::json!(report.details)["is_caught_up"] == true))
        });
        let start = Instant::now();
        while start.elapsed() < 2 * FRESHNESS {
            assert!(check_host().starts_with("no_fresh_version"));
            std::thread::sleep(Duration::from_millis(200));
        }
        assert!(iter_reports().flatten().all(|report| !report.health.is_ready));
    }
}

/// The publisher's disk is lost too, and the other processes keep running with the lost versions.
#[test]
fn workers_frontends_and_the_agent_follow_stores_that_restart_from_an_older_seed_file() {
    let fixture = Fixture::start_cluster("--synthetic 100 --prefilter");
    let cluster = fixture.open_cluster();
    fixture.run("export --seed-file seed").expect_exit_code(0);
    for (round, lost_count) in [1, 4].into_iter().enumerate() {
        (0..lost_count).for_each(|index| add_host(&fixture, &format!("lost-{index}.example")));
        let names = [list_processes(&cluster, &[Role::Store]), vec![cluster.find_publisher()]].concat();
        names.iter().for_each(|&name| cluster.wipe_process(name).unwrap());
        fixture.run("cluster restore --seed seed").expect_exit_code(0);
        start_processes(&fixture, &names);
        wait_until("the restored list is served", || {
            fixture.check_urls("listed-7.example lost-0.example") == ["listed", "not_listed"]
        });
        cluster.wait_until_ready(TIMEOUT).unwrap();
        add_host(&fixture, &format!("round-{round}.example"));
    }
}
