//! How long a list update takes to reach the prefilters of `fleet` clients.
//!
//! The updates are additions. Their prefilter deltas are the largest kind, and have the same size for any list length.

use std::time::Duration;

use blindlist_client::{FilterError, FilterLoader};
use blindlist_protocol::{FilterFile, FilterFileKind};
use blindlist_table::{Change, Geometry, Record, Table, ThreatType};
use blindlist_url::hash_expression;

use crate::cluster::{Cluster, HOSTS_PER_VERSION, SECOND, create_record};
use crate::downloads::{TestMirror, run_loader};
use crate::start_fleet;

const CLIENT_COUNT: usize = 8;
/// The speed of static downloads: 1 Mbit/s.
const DOWNLOAD_BYTES_PER_SECOND: usize = 125_000;
/// The time for a client to notice that it needs a file, and to connect to the web server.
const DOWNLOAD_START_SECONDS: usize = 3;

/// A cluster whose clients download static delta files when they ask for them.
struct Fleet {
    cluster: Cluster,
    /// The delta file from each version to its successor.
    files: Vec<Vec<u8>>,
    /// For each client, the seconds for which it has been downloading.
    download_seconds: [usize; CLIENT_COUNT],
    /// The size of the last file that any client has downloaded.
    download_size: usize,
}

impl Fleet {
    fn start(max_records: u64, seed: u64) -> Self {
        let mut cluster = start_fleet(CLIENT_COUNT as u32, seed);
        let records = (0..HOSTS_PER_VERSION).map(create_record);
        let table = Table::build(Geometry::new(max_records).unwrap(), [0; 32], records).unwrap();
        cluster.history.borrow_mut().filter_table = Some(table);
        cluster.world.run_for(31 * SECOND);
        Self { cluster, files: Vec::new(), download_seconds: [0; CLIENT_COUNT], download_size: 0 }
    }

    fn publish_additions(&mut self, change_count: usize) {
        let create_change = |index| {
            let hash = hash_expression(&format!("update{}-{index}.test/", self.files.len()));
            Change::Upsert(Record::new(hash, ThreatType::Malware, "").unwrap())
        };
        self.cluster.history.borrow_mut().filter_changes = (0..change_count).map(create_change).collect();
        self.cluster.publish_version();
        let history = self.cluster.history.borrow();
        let newest = history.versions.last().unwrap();
        let (version, payload) = (newest.certified.clone(), &newest.filter_delta);
        self.files.push(FilterFile { kind: FilterFileKind::Delta, version, payload }.encode());
        self.download_size = 0;
    }

    /// Returns whether every client uses the newest version. Every client must have a usable prefilter throughout.
    fn run_one_second(&mut self) -> bool {
        self.cluster.world.run_for(SECOND);
        let mut is_current = true;
        for (client_index, seconds) in self.download_seconds.iter_mut().enumerate() {
            let status = self.cluster.get_client_status(client_index);
            assert_eq!(status.version, status.filter_version, "client_index={client_index} has no usable prefilter");
            let file = self.files.get(status.version.unwrap() as usize - 1);
            is_current &= file.is_none();
            *seconds = if status.needs_filter_file { *seconds + 1 } else { 0 };
            if let Some(file) = file
                && *seconds > DOWNLOAD_START_SECONDS + file.len().div_ceil(DOWNLOAD_BYTES_PER_SECOND)
            {
                let (host, checker) = &self.cluster.clients[client_index];
                let mirror = TestMirror::default();
                mirror.0.borrow_mut().files.insert(FilterFile::get_delta_name(status.version.unwrap()), file.clone());
                FilterLoader::new(vec![mirror])
                    .update_filter(checker, || self.cluster.world.read_clock(*host))
                    .unwrap();
                (*seconds, self.download_size) = (0, file.len());
            }
        }
        is_current
    }
}

#[test]
fn update_of_any_size_reaches_clients_within_five_minutes() {
    let mut fleet = Fleet::start(400_000, 20);
    // In this sparse table, 500 additions have the 2.3 KB of 300 in a full one, and 900 are about the most for the lanes.
    for (change_count, uses_lane) in
        [(300, true), (500, true), (900, true), (1000, false), (10_000, false), (300_000, false)]
    {
        fleet.publish_additions(change_count);
        let seconds = (1..=300).find(|_| fleet.run_one_second());
        println!("{change_count} changes: {seconds:?} s, static download of {} bytes", fleet.download_size);
        assert!(seconds.is_some(), "change_count={change_count} took over 300 s");
        assert!(change_count > 500 || seconds <= Some(125), "a delta of 2.3 KB took {seconds:?} s");
        assert_eq!(fleet.download_size == 0, uses_lane, "change_count={change_count}");
    }
}

#[test]
fn prefilter_stays_usable_when_versions_outpace_the_lane() {
    for change_count in [900, 1000] {
        let mut fleet = Fleet::start(10_000, 21);
        for _ in 0..6 {
            fleet.publish_additions(change_count);
            (0..120).for_each(|_| _ = fleet.run_one_second());
        }
        assert!((0..300).any(|_| fleet.run_one_second()), "change_count={change_count}");
    }
}

#[test]
fn snapshot_replaces_a_prefilter_in_use_only_after_its_delta_has_been_missing_for_30_s() {
    let mut fleet = Fleet::start(10_000, 23);
    // Too large for the lanes.
    fleet.publish_additions(2000);
    let (mut cluster, mirror) = (fleet.cluster, TestMirror::default());
    mirror.copy_files(&cluster);
    mirror.0.borrow_mut().files.remove(&FilterFile::get_delta_name(1)).unwrap();
    assert!((0..120).any(|_| {
        cluster.world.run_for(SECOND);
        cluster.get_client_status(0).needs_filter_file
    }));
    let mut loader = FilterLoader::new(vec![mirror.clone()]);
    assert_eq!(run_loader(&mut cluster, &mut loader, 29), Some(1));
    assert!(mirror.count_requests("delta") > 1 && mirror.count_requests("snapshot") == 0);
    assert_eq!(run_loader(&mut cluster, &mut loader, 10), Some(2));
    assert_eq!(mirror.count_requests("snapshot"), 1);
}

#[test]
fn failed_snapshot_reload_keeps_a_prefilter_of_any_age() {
    let mut fleet = Fleet::start(10_000, 22);
    // Too large for the lanes, which would replace the prefilter.
    fleet.publish_additions(2000);
    let mut cluster = fleet.cluster;
    let version = cluster.history.borrow().versions[1].certified.clone();
    let truncated_snapshot = FilterFile { kind: FilterFileKind::Snapshot, version, payload: &[] }.encode();
    for suspend_time in [SECOND, 601 * SECOND] {
        let (host, checker) = cluster.clients[0].clone();
        cluster.world.suspend_host(host);
        cluster.world.run_for(suspend_time);
        cluster.world.resume_host(host);
        assert!(checker.install_filter_file(cluster.world.read_clock(host), truncated_snapshot.as_slice()).is_err());
        cluster.world.run_for(11 * SECOND);
        assert_eq!(cluster.get_client_status(0).filter_version, Some(1), "suspend_time={suspend_time:?}");
        cluster.submit_check(0, 5);
        assert_eq!(cluster.collect_results(Duration::ZERO).suspected_count, 1, "suspend_time={suspend_time:?}");
    }
    assert!(cluster.get_client_status(0).needs_filter_file);
    cluster.install_snapshot(0);
    cluster.world.run_for(2 * SECOND);
    assert_eq!(cluster.get_client_status(0).filter_version, Some(2));
}

#[test]
fn file_served_as_a_delta_must_be_that_delta() {
    let mut fleet = Fleet::start(10_000, 23);
    fleet.publish_additions(1);
    let version = fleet.cluster.history.borrow().versions[1].certified.clone();
    let payload = fleet.cluster.history.borrow().versions[1].filter.filter().encode();
    let snapshot = FilterFile { kind: FilterFileKind::Snapshot, version, payload: &payload }.encode();
    let (host, checker) = &fleet.cluster.clients[0];
    let now = fleet.cluster.world.read_clock(*host);
    let install_delta = |parent_number, file: &[u8]| checker.install_filter_delta(now, parent_number, file);
    assert!(matches!(install_delta(1, &snapshot), Err(FilterError::UnexpectedFile(1))));
    assert!(matches!(install_delta(2, &fleet.files[0]), Err(FilterError::UnexpectedFile(2))));
    assert_eq!(install_delta(1, &fleet.files[0]).unwrap(), 2);
}
