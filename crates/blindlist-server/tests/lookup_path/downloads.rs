//! Which static prefilter files the loader fetches, and from which mirror.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, Cursor, ErrorKind, Read};
use std::rc::Rc;
use std::time::Duration;

use blindlist_client::{FilterLoader, FilterSource};
use blindlist_protocol::{FilterFile, FilterFileKind};

use crate::cluster::{Cluster, SECOND};
use crate::start_fleet;

#[derive(Default)]
pub struct MirrorState {
    pub files: BTreeMap<String, Vec<u8>>,
    is_down: bool,
    /// The files that were opened, in order.
    requests: Vec<String>,
}

/// A web server.
#[derive(Clone, Default)]
pub struct TestMirror(pub Rc<RefCell<MirrorState>>);

impl TestMirror {
    /// Serves every delta and the newest snapshot of `cluster`.
    pub fn copy_files(&self, cluster: &Cluster) {
        let (history, files) = (cluster.history.borrow(), &mut self.0.borrow_mut().files);
        for (parent_number, version) in (0..).zip(&history.versions).skip(1) {
            let file = FilterFile {
                kind: FilterFileKind::Delta,
                version: version.certified.clone(),
                payload: &version.filter_delta,
            };
            files.insert(FilterFile::get_delta_name(parent_number), file.encode());
        }
        let newest = history.versions.last().unwrap();
        let (version, payload) = (newest.certified.clone(), &newest.filter.filter().encode());
        files.insert(
            FilterFile::SNAPSHOT_NAME.into(),
            FilterFile { kind: FilterFileKind::Snapshot, version, payload }.encode(),
        );
    }

    pub fn count_requests(&self, name_part: &str) -> usize {
        self.0.borrow().requests.iter().filter(|name| name.contains(name_part)).count()
    }
}

impl FilterSource for TestMirror {
    fn open_file(&self, name: &str, _: u64) -> io::Result<Box<dyn Read>> {
        let mut state = self.0.borrow_mut();
        state.requests.push(name.into());
        let contents = state.files.get(name).ok_or(ErrorKind::NotFound);
        Ok(Box::new(Cursor::new(if state.is_down { Err(ErrorKind::ConnectionRefused) } else { contents }?.clone())))
    }

    fn get_max_retry_interval(&self) -> Duration {
        60 * SECOND
    }
}

/// Returns a cluster whose client has just woken after `version_count` more versions, and a mirror of its files.
fn miss_versions(version_count: usize) -> (Cluster, TestMirror) {
    let (mut cluster, mirror) = (start_fleet(1, 31), TestMirror::default());
    cluster.world.suspend_host(cluster.clients[0].0);
    for _ in 0..version_count {
        cluster.history.borrow_mut().publish(&cluster.deployment, Vec::new());
    }
    cluster.world.run_for(700 * SECOND);
    cluster.world.resume_host(cluster.clients[0].0);
    mirror.copy_files(&cluster);
    (cluster, mirror)
}

/// Returns the version of the client's prefilter after `seconds`.
pub fn run_loader(cluster: &mut Cluster, loader: &mut FilterLoader<TestMirror>, seconds: u32) -> Option<u64> {
    for _ in 0..4 * seconds {
        cluster.world.run_for(SECOND / 4);
        let (host, checker) = &cluster.clients[0];
        let _ = loader.update_filter(checker, || cluster.world.read_clock(*host));
    }
    cluster.get_client_status(0).filter_version
}

#[test]
fn twelve_hours_of_versions_take_each_delta_once_and_no_snapshot() {
    let (mut cluster, mirror) = miss_versions(144);
    assert_eq!(run_loader(&mut cluster, &mut FilterLoader::new(vec![mirror.clone()]), 60), Some(145));
    // The last request finds that there is no further delta.
    assert_eq!((mirror.count_requests("delta"), mirror.count_requests("snapshot")), (145, 0));
}

#[test]
fn snapshot_replaces_a_missing_or_damaged_delta_but_not_an_unreachable_one() {
    for replacement in [None, Some(b"<html>".to_vec())] {
        let (mut cluster, mirror) = miss_versions(5);
        mirror.0.borrow_mut().files.remove("filter-2.delta");
        mirror.0.borrow_mut().files.extend(replacement.map(|contents| ("filter-2.delta".into(), contents)));
        mirror.0.borrow_mut().is_down = true;
        let mut loader = FilterLoader::new(vec![mirror.clone()]);
        assert_eq!(run_loader(&mut cluster, &mut loader, 300), Some(1));
        assert!((8..=13).contains(&mirror.count_requests("")), "{:?}", mirror.0.borrow().requests);
        mirror.0.borrow_mut().is_down = false;
        assert_eq!(run_loader(&mut cluster, &mut loader, 70), Some(6));
        assert_eq!(mirror.count_requests("snapshot"), 1);
    }
}

#[test]
fn loader_moves_past_mirrors_that_are_down_or_behind() {
    let (mut cluster, mirror) = miss_versions(20);
    let (dead, lagging) = (TestMirror::default(), TestMirror::default());
    dead.0.borrow_mut().is_down = true;
    lagging.copy_files(&cluster);
    lagging.0.borrow_mut().files.retain(|name, _| name == "filter-1.delta");
    let mut loader = FilterLoader::new(vec![dead.clone(), lagging, mirror.clone()]);
    assert_eq!(run_loader(&mut cluster, &mut loader, 5), Some(21));
    assert!(dead.count_requests("") <= 3 && mirror.count_requests("snapshot") == 0);
}

#[test]
fn checks_cause_no_download() {
    let record_requests = |check_count| {
        let (mut cluster, mirror) = miss_versions(3);
        mirror.0.borrow_mut().is_down = true;
        let (mut loader, mut request_counts) = (FilterLoader::new(vec![mirror.clone()]), Vec::new());
        for second in 0..120 {
            mirror.0.borrow_mut().is_down = second < 20;
            (0..check_count).for_each(|index| cluster.submit_check(0, index));
            run_loader(&mut cluster, &mut loader, 1);
            request_counts.push(mirror.count_requests(""));
        }
        assert_eq!(cluster.get_client_status(0).filter_version, Some(4));
        request_counts
    };
    assert_eq!(record_requests(0), record_requests(30));
}
