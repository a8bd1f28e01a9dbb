//! How long a list update takes to reach the prefilters of `fleet` clients.
//!
//! The updates are additions. Their prefilter deltas are the largest kind, and have the same size for any list length.

use std::sync::Arc;
use std::time::Duration;

use blindlist_client::DownloadFault;
use blindlist_protocol::CertifiedManifest;
use blindlist_runtime::{Disk, Now};
use blindlist_table::{Change, Geometry, Record, Table, ThreatType};
use blindlist_url::hash_expression;

use crate::cluster::{Cluster, HOSTS_PER_VERSION, SECOND, create_record};
use crate::mirror::{TestMirror, run_loader};
use crate::start_fleet_with_stripes;

const CLIENT_COUNT: usize = 8;
/// The speed of static downloads: 1 Mbit/s.
const DOWNLOAD_BYTES_PER_SECOND: usize = 125_000;
/// The time for a client to notice that it needs a file, and to connect to the web server.
const DOWNLOAD_START_SECONDS: usize = 3;

/// A cluster whose clients download static delta files when they ask for them.
struct Fleet {
    cluster: Cluster,
    mirror: Arc<TestMirror>,
    /// For each client, the seconds for which it has been downloading.
    download_seconds: [usize; CLIENT_COUNT],
    /// The size of the last file that any client has downloaded.
    download_size: usize,
}

impl Fleet {
    fn start(max_records: u64, seed: u64) -> Self {
        Self::start_with_stripes(max_records, 1, seed)
    }

    fn start_with_stripes(max_records: u64, stripe_count: u8, seed: u64) -> Self {
        let mut cluster = start_fleet_with_stripes(CLIENT_COUNT as u32, stripe_count, seed);
        let records = (0..HOSTS_PER_VERSION).map(create_record);
        let table = Table::build(Geometry::new(max_records).unwrap(), [0; 32], records).unwrap();
        cluster.history.borrow_mut().filter_table = Some(table);
        cluster.world.run_for(31 * SECOND);
        let mirror = Arc::<TestMirror>::default();
        mirror.copy_files(&cluster, 1);
        Self { cluster, mirror, download_seconds: [0; CLIENT_COUNT], download_size: 0 }
    }

    fn count_versions(&self) -> usize {
        self.cluster.history.borrow().versions.len()
    }

    fn publish_additions(&mut self, change_count: usize) {
        let version_count = self.count_versions();
        let create_change = |index| {
            let hash = hash_expression(&format!("update{}-{index}.test/", version_count));
            Change::Upsert(Record::new(hash, ThreatType::Malware, "").unwrap())
        };
        self.cluster.history.borrow_mut().filter_changes = (0..change_count).map(create_change).collect();
        self.cluster.history.borrow_mut().issue_time =
            self.cluster.world.read_clock(self.cluster.clients[0].0).unix_seconds;
        self.cluster.publish_version();
        self.mirror.copy_files(&self.cluster, self.count_versions());
        self.download_size = 0;
    }

    /// Returns whether every client uses the newest version. Every client must have a usable prefilter throughout.
    fn run_one_second(&mut self) -> bool {
        self.cluster.world.run_for(SECOND);
        let mut is_current = true;
        for (client_index, seconds) in self.download_seconds.iter_mut().enumerate() {
            let status = self.cluster.get_client_status(client_index);
            assert_eq!(status.version, status.filter_version, "client_index={client_index} has no usable prefilter");
            let history = self.cluster.history.borrow();
            let missing_versions = &history.versions[status.version.unwrap() as usize..];
            is_current &= missing_versions.is_empty();
            *seconds = if status.needs_filter_file { *seconds + 1 } else { 0 };
            let size: usize =
                missing_versions.iter().map(|version| CertifiedManifest::MAX_SIZE + version.filter_delta.len()).sum();
            if size > 0 && *seconds > DOWNLOAD_START_SECONDS + size.div_ceil(DOWNLOAD_BYTES_PER_SECOND) {
                let (host, checker) = &self.cluster.clients[client_index];
                self.mirror.log.lock().unwrap().clear();
                self.mirror.create_loader(&["a"], 0).update_filter(checker, || self.cluster.world.read_clock(*host));
                assert!(self.mirror.count_errors() == 0 && self.mirror.count_bytes("") < 2 * size);
                (*seconds, self.download_size) = (0, self.mirror.count_bytes(""));
            }
        }
        is_current
    }
}

#[test]
fn update_of_any_size_reaches_clients_within_five_minutes() {
    let mut fleet = Fleet::start(400_000, 20);
    // In this sparse table, 500 additions have the 2.3 KB of 300 in a full one, and 850 are about the most for the lanes.
    for (change_count, uses_lane) in
        [(300, true), (500, true), (850, true), (1000, false), (10_000, false), (300_000, false)]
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
fn usual_update_reaches_clients_within_125_s_despite_the_larger_manifests_of_stripes() {
    let mut fleet = Fleet::start_with_stripes(400_000, 4, 20);
    for _ in 0..3 {
        fleet.publish_additions(500);
        let seconds = (1..=300).filter(|_| !fleet.run_one_second()).count() + 1;
        println!("500 changes: {seconds} s");
        assert!(seconds <= 125 && fleet.download_size == 0, "a delta of 2.4 KB took {seconds} s");
    }
}

/// Returns the longest time until all clients use a version, if one with a delta of 2.3 KB follows at each interval.
fn measure_adoption_seconds(interval_seconds: usize, version_count: usize, seed: u64) -> usize {
    let (mut fleet, mut longest) = (Fleet::start(400_000, seed), 0);
    for second in 0..interval_seconds * (version_count - 1) + 155 {
        if second % interval_seconds == 0 && fleet.count_versions() <= version_count {
            fleet.publish_additions(500);
        }
        fleet.run_one_second();
        let numbers = (0..CLIENT_COUNT).map(|index| fleet.cluster.get_client_status(index).version.unwrap() as usize);
        if let Some(oldest) = numbers.min().filter(|&oldest| oldest < fleet.count_versions()) {
            longest = longest.max(second + 1 - (oldest - 1) * interval_seconds);
        }
    }
    println!("a version every {interval_seconds} s: {longest} s");
    longest
}

#[test]
fn frequent_versions_reach_every_client_within_150_s() {
    for (interval_seconds, version_count) in [(30, 12), (100, 5)] {
        assert!(measure_adoption_seconds(interval_seconds, version_count, 24) <= 150);
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_adoption_at_each_interval() {
    for interval_seconds in [22, 30, 45, 60, 80, 100, 110, 118, 130, 300] {
        assert!(measure_adoption_seconds(interval_seconds, 12, 25) <= 150);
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
fn snapshot_replaces_a_prefilter_in_use_only_after_its_delta_has_been_missing_for_ten_minutes() {
    let mut fleet = Fleet::start(10_000, 23);
    // Too large for the lanes.
    fleet.publish_additions(2000);
    let names = fleet.mirror.disk.list_files().unwrap();
    fleet.mirror.disk.remove_file(names.iter().find(|name| name.ends_with("delta")).unwrap()).unwrap();
    // The publisher notices the loss, and adds a snapshot.
    fleet.publish_additions(0);
    let Fleet { mut cluster, mirror, .. } = fleet;
    assert!((0..120).any(|_| {
        cluster.world.run_for(SECOND);
        cluster.get_client_status(0).needs_filter_file
    }));
    let mut loader = mirror.create_loader(&["a"], 0);
    assert_eq!(run_loader(&mut cluster, &mut loader, 599), Some(1));
    assert!(mirror.count_requests("delta") > 1 && mirror.count_requests("snapshot") == 0);
    assert_eq!(run_loader(&mut cluster, &mut loader, 100), Some(3));
    assert_eq!(mirror.count_requests("snapshot"), 1);
}

#[test]
fn failed_snapshot_reload_keeps_a_prefilter_of_any_age() {
    let mut fleet = Fleet::start(10_000, 22);
    // Too large for the lanes, which would replace the prefilter.
    fleet.publish_additions(2000);
    let (mut cluster, mirror) = (fleet.cluster, Arc::<TestMirror>::default());
    mirror.copy_files(&cluster, 2);
    cluster.world.run_for(35 * SECOND);
    mirror.set_fault(|request, response| response.contents.retain(|_| !request.url.ends_with("snapshot")));
    for suspend_time in [SECOND, 601 * SECOND] {
        let (host, checker) = cluster.clients[0].clone();
        cluster.world.suspend_host(host);
        cluster.world.run_for(suspend_time);
        cluster.world.resume_host(host);
        assert!(mirror.create_loader(&["a"], 0).fetch_filter(&checker, cluster.world.read_clock(host)).is_err());
        cluster.world.run_for(11 * SECOND);
        assert_eq!(cluster.get_client_status(0).filter_version, Some(1), "suspend_time={suspend_time:?}");
        cluster.submit_check(0, 5);
        assert_eq!(cluster.collect_results(Duration::ZERO).suspected_count, 1, "suspend_time={suspend_time:?}");
    }
    assert!(cluster.get_client_status(0).needs_filter_file && mirror.count_requests("snapshot") > 0);
    cluster.install_snapshot(0);
    cluster.world.run_for(2 * SECOND);
    assert_eq!(cluster.get_client_status(0).filter_version, Some(2));
}

#[test]
fn file_served_as_a_delta_must_be_that_delta() {
    let mut fleet = Fleet::start(10_000, 23);
    (0..2).for_each(|_| fleet.publish_additions(2000));
    fleet.cluster.world.run_for(61 * SECOND);
    let files = fleet.mirror.disk.get_image();
    for (name, contents) in &files {
        let contents = contents.to_vec();
        fleet.mirror.set_fault(move |request, response| {
            if request.get_file_name().starts_with("2-") && request.url.ends_with("delta") {
                response.contents.clone_from(&contents);
            }
        });
        let result = fleet.mirror.create_loader(&["a"], 0).fetch_filter(&fleet.cluster.clients[0].1, Now::default());
        let expected =
            if name.starts_with("2-") && name.ends_with("delta") { Ok(3) } else { Err(DownloadFault::Invalid) };
        assert_eq!(result.map(|file| file.get_version_number()).map_err(|error| error.fault), expected, "{name}");
    }
}
