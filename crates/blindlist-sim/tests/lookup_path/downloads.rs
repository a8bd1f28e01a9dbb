//! Which static prefilter files the publisher keeps and the loader fetches, from which mirror, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use blindlist_client::{CallerId, CheckResult, CheckUpdate, DownloadFault};
use blindlist_protocol::{
    Delegated, Delegation, DeltaEntry, FilterFile, FilterPointer, NodeId, Operator, Party, Profile, Role,
    SNAPSHOT_CHUNK_COUNT, Signed, decode,
};
use blindlist_runtime::{Disk, Now, Random, SeededRandom};
use blindlist_table::{Change, Geometry, PrefilterDelta, Table};

use crate::cluster::{Cluster, SECOND, create_record, create_spec};
use crate::mirror::{TestMirror, run_loader, write_version};
use crate::start_fleet;

fn publish_empty_versions(cluster: &Cluster, version_count: usize) {
    (0..version_count).for_each(|_| cluster.history.borrow_mut().publish(&cluster.deployment, Vec::new()));
}

/// Returns a cluster whose client has slept from version 2 to `newest_number`, and a mirror of its files.
fn wake_at_version(newest_number: usize) -> (Cluster, Arc<TestMirror>) {
    let (mut cluster, mirror) = (start_fleet(1, 31), Arc::<TestMirror>::default());
    publish_empty_versions(&cluster, 1);
    cluster.install_snapshot(0);
    cluster.world.run_for(35 * SECOND);
    cluster.world.suspend_host(cluster.clients[0].0);
    cluster.history.borrow_mut().issue_time = cluster.world.read_clock(cluster.clients[0].0).unix_seconds;
    publish_empty_versions(&cluster, newest_number - 2);
    cluster.world.run_for(700 * SECOND);
    cluster.world.resume_host(cluster.clients[0].0);
    mirror.copy_files(&cluster, 1);
    (cluster, mirror)
}

/// Returns a cluster whose client has no prefilter, a mirror with a snapshot of `record_count` records, and its size.
fn start_without_filter(record_count: u64) -> (Cluster, Arc<TestMirror>, usize) {
    let mut spec = create_spec(Profile::Fleet, 1000, 1, 1);
    // Twenty ticks, as in the profile, so that the lanes carry deltas of the same size.
    spec.generation.freshness_ms = 20_000;
    let (mut cluster, mirror) = (Cluster::start(&spec, 32), Arc::<TestMirror>::default());
    let table = Table::build(Geometry::new(record_count).unwrap(), [0; 32], (0..record_count).map(create_record));
    cluster.history.borrow_mut().filter_table = Some(table.unwrap());
    publish_empty_versions(&cluster, 1);
    mirror.copy_files(&cluster, 2);
    cluster.add_clients(1);
    cluster.world.run_for(10 * SECOND);
    let size = read_pointer(&mirror).snapshots[0].file.size as usize;
    (cluster, mirror, size)
}

fn read_pointer(mirror: &TestMirror) -> FilterPointer {
    let signed: Delegated<FilterPointer> = decode(&mirror.disk.read_file(FilterPointer::NAME).unwrap()).unwrap();
    signed.get_unverified().clone()
}

#[test]
fn twelve_hours_of_versions_take_a_few_deltas_and_no_snapshot() {
    let (mut cluster, mirror) = wake_at_version(145);
    assert_eq!(run_loader(&mut cluster, &mut mirror.create_loader(&["a"], 0), 5), Some(145));
    // Two single deltas and three each of 4 and 16 versions lead to version 64, and one each of 64, 16 and 1 to version 145.
    let counts = ["pointer", "index", "delta", "snapshot"].map(|extension| mirror.count_requests(extension));
    assert_eq!((counts, mirror.count_errors()), ([1, 1, 11, 0], 0));
}

#[test]
fn deltas_connect_any_two_kept_versions_although_the_publisher_restarts_and_misses_some() {
    let (cluster, mut random) = (Cluster::start(&create_spec(Profile::Fleet, 1000, 1, 1), 33), SeededRandom::new(33));
    // Two weeks are 336 of these versions, and a day is 24.
    for hour in 1..700 {
        let [added, removed] = [(); 2].map(|()| create_record(random.next_below(200)));
        let changes = if hour % 3 == 0 { Change::Delete(removed.hash()) } else { Change::Upsert(added) };
        cluster.history.borrow_mut().issue_time = hour * 3600;
        cluster.history.borrow_mut().publish(&cluster.deployment, vec![changes]);
    }
    let (history, mirror, mut written) = (cluster.history.borrow(), TestMirror::default(), Vec::new());
    let mut writer = mirror.create_writer(&cluster.deployment);
    for version in &history.versions {
        match random.next_below(20) {
            0 if version.id.number % 64 != 0 => continue,
            1..4 => writer = mirror.create_writer(&cluster.deployment),
            _ => {}
        }
        write_version(&mut writer, version);
        written.push(version);
    }
    let (pointer, names) = (read_pointer(&mirror), mirror.disk.list_files().unwrap());
    let numbers = names.iter().filter_map(|name| Some(blindlist_protocol::FileId::parse_name(name)?.0));
    assert_eq!((pointer.ranges[0].delta.parent.number, numbers.min().unwrap() / 4), (256, 64));
    assert_eq!(names.iter().filter(|name| name.ends_with("snapshot")).count(), 1);
    written.retain(|version| version.id.number >= 256);
    for _ in 0..200 {
        let mut ends = [(); 2].map(|()| written[random.next_below(written.len() as u64) as usize]);
        ends.sort_by_key(|version| version.id);
        let read_index = |name: String, _| decode(&mirror.disk.read_file(&name).unwrap());
        let deltas = pointer.list_deltas(&ends.map(|version| version.id.number), read_index).unwrap();
        let route = DeltaEntry::find_route(&deltas, ends[0].id.into(), ends[1].id.number).unwrap();
        let mut filter = ends[0].filter.filter().clone();
        for contents in route.iter().map(|delta| mirror.disk.read_file(&delta.get_name()).unwrap()) {
            let FilterFile { version, payload, .. } = FilterFile::decode(&contents).unwrap();
            let expected_digest = version.manifest.get_unverified().filter.unwrap().filter;
            filter.apply_delta(&PrefilterDelta::decode(payload).unwrap(), &expected_digest.0).unwrap();
        }
        assert!(filter.digest() == ends[1].filter.filter().digest() && route.len() <= 25, "{route:?}");
    }
}

#[test]
fn snapshot_replaces_a_delta_that_is_missing_or_damaged_for_ten_minutes_but_not_an_unreachable_one() {
    use DownloadFault::{Invalid, Missing, Rejected, Unreachable};
    let (mut cluster, mirror) = wake_at_version(261);
    cluster.world.run_for(5 * SECOND);
    let (host, checker) = &cluster.clients[0];
    let start = cluster.world.read_clock(*host);
    for (status, fault) in [(503, Unreachable), (404, Missing), (403, Rejected), (200, Invalid)] {
        mirror.log.lock().unwrap().clear();
        mirror.set_fault(move |request, response| {
            if request.get_file_name().starts_with("3-") {
                (response.status, response.contents) = (status, b"<html>".into());
            }
        });
        let mut loader = mirror.create_loader(&["a"], 0);
        let outcomes = [0..600, 600..700].map(|seconds| {
            seconds.for_each(|second| {
                _ = loader.update_filter(checker, || Now { time: start.time + second * SECOND, ..start })
            });
            (checker.get_status(start).download_fault, mirror.count_requests("snapshot"))
        });
        assert_eq!(outcomes, [(Some(fault), 0), if fault == Unreachable { (Some(fault), 0) } else { (None, 1) }]);
    }
    cluster.world.run_for(2 * SECOND);
    assert_eq!(cluster.get_client_status(0).filter_version, Some(261));
}

#[test]
fn loader_moves_past_mirrors_that_are_down_or_behind() {
    let ((mut cluster, mirror), (_, lagging)) = (wake_at_version(21), wake_at_version(3));
    mirror.set_fault(move |request, response| match lagging.disk.read_file(request.get_file_name()) {
        _ if request.url.contains("dead.test") => response.status = 503,
        Ok(contents) if request.url.contains("lagging.test") => response.contents = contents,
        _ => {}
    });
    assert_eq!(run_loader(&mut cluster, &mut mirror.create_loader(&["dead", "lagging", "a"], 0), 5), Some(21));
    assert!(mirror.count_requests("dead.test") <= 3 && mirror.count_requests("snapshot") == 0);
}

#[test]
fn client_without_a_served_version_moves_past_a_mirror_with_an_old_pointer() {
    let ((mut cluster, outdated), mirror) = (wake_at_version(2), Arc::<TestMirror>::default());
    cluster.list_hosts(Operator::B, Role::Frontend).into_iter().for_each(|host| cluster.world.suspend_host(host));
    cluster.world.run_for(10 * SECOND);
    let (host, checker) = cluster.clients[0].clone();
    let start = cluster.world.read_clock(host);
    let unix_seconds = start.unix_seconds + 7200;
    cluster.history.borrow_mut().issue_time = unix_seconds;
    publish_empty_versions(&cluster, 5);
    mirror.copy_files(&cluster, 1);
    mirror.set_fault(move |request, response| match outdated.disk.read_file(request.get_file_name()) {
        _ if request.url.contains("dead.test") => response.status = 503,
        Ok(contents) if request.url.contains("outdated.test") => response.contents = contents,
        _ => {}
    });
    for (hosts, expected) in [(["outdated", "dead"], 2), (["outdated", "a"], 7)] {
        let mut loader = mirror.create_loader(&hosts, 0);
        for second in 0..10 {
            loader.update_filter(&checker, || Now { time: start.time + second * SECOND, unix_seconds });
        }
        cluster.world.run_for(15 * SECOND);
        let status = cluster.get_client_status(0);
        assert_eq!((status.version, status.filter_version, status.download_fault), (None, Some(expected), None));
    }
}

#[test]
fn replayed_pointer_leaves_no_client_at_a_version_of_its_own() {
    for (replayed_number, expected) in [(37, 2), (259, 256)] {
        let ((mut cluster, _), (_, replaying)) = (wake_at_version(280), wake_at_version(replayed_number));
        assert_eq!(run_loader(&mut cluster, &mut replaying.create_loader(&["a"], 0), 10), Some(expected));
        assert_eq!(cluster.get_client_status(0).download_fault, Some(DownloadFault::Outdated));
    }
}

#[test]
fn cache_that_keeps_errors_and_the_pointer_sees_no_request_for_a_missing_file() {
    let (mut cluster, mirror, _) = start_without_filter(60_000);
    let (cache, mut loader) = (Arc::new(Mutex::new(BTreeMap::new())), mirror.create_loader(&["a"], 0));
    let entries = Arc::clone(&cache);
    mirror.set_fault(move |request, response| {
        let (mut entries, name) = (entries.lock().unwrap(), request.get_file_name().to_owned());
        (response.status, response.contents) =
            entries.entry(name).or_insert((response.status, response.contents.clone())).clone();
    });
    assert_eq!(run_loader(&mut cluster, &mut loader, 5), Some(2));
    // These deltas are too large for the lanes. The operators list each before the cache has its pointer.
    for number in 3..6 {
        cluster.history.borrow_mut().seed = [number; 32];
        publish_empty_versions(&cluster, 1);
        run_loader(&mut cluster, &mut loader, 10);
        mirror.copy_files(&cluster, number.into());
        run_loader(&mut cluster, &mut loader, 5);
        assert_eq!(cluster.get_client_status(0).download_fault, Some(DownloadFault::Outdated));
        cache.lock().unwrap().remove(FilterPointer::NAME);
        assert_eq!(run_loader(&mut cluster, &mut loader, 30), Some(number.into()));
    }
    assert_eq!((mirror.count_requests("snapshot"), mirror.count_requests("delta"), mirror.count_errors()), (1, 3, 0));
}

#[test]
fn suspected_url_waits_for_the_files_of_a_version_that_is_ahead_of_the_valid_prefilter() {
    let (mut cluster, mirror) = (start_fleet(1, 31), Arc::<TestMirror>::default());
    // The operators serve neither version 1 nor its successor, so the lanes cannot update the prefilter.
    cluster.history.borrow_mut().issue_time = 1;
    (0..9).for_each(|_| cluster.publish_version());
    mirror.copy_files(&cluster, 1);
    for _ in 0..3000 {
        // It is the issue time of the version that the slots name.
        if cluster.get_client_status(0).issue_time == Some(1) {
            break;
        }
        cluster.world.run_for(SECOND / 10);
    }
    let status = cluster.get_client_status(0);
    assert_eq!((status.issue_time, status.filter_version), (Some(1), Some(1)));

    let ((host, checker), (sender, receiver)) = (cluster.clients[0].clone(), std::sync::mpsc::channel());
    checker.submit_check(cluster.world.read_clock(host), CallerId(0), 0, b"http://a.b.c.host1.test/d/e/f/g", &sender);
    assert_eq!(run_loader(&mut cluster, &mut mirror.create_loader(&["a"], 0), 40), Some(10));
    let update = receiver.try_iter().last().unwrap().update;
    assert!(matches!(update, CheckUpdate::Final(CheckResult::Listed { version: 10, .. })), "{update:?}");
}

#[test]
fn prefilter_does_not_pass_the_served_version_when_the_pointer_is_ahead() {
    let (mut cluster, mirror) = wake_at_version(7);
    cluster.world.run_for(SECOND);
    let served_count = cluster.history.borrow().versions.len();
    publish_empty_versions(&cluster, 2);
    mirror.copy_files(&cluster, served_count + 1);
    cluster.history.borrow_mut().versions.truncate(served_count);
    assert_eq!(run_loader(&mut cluster, &mut mirror.create_loader(&["a"], 0), 5), Some(7));
    assert_eq!(cluster.get_client_status(0).version, Some(7));
}

#[test]
fn prefilter_of_a_lost_history_is_replaced_after_the_restored_one_has_passed_its_number() {
    let (mut cluster, mirror) = wake_at_version(3);
    let mut loader = mirror.create_loader(&["a"], 0);
    assert_eq!(run_loader(&mut cluster, &mut loader, 5), Some(3));
    cluster.world.suspend_host(cluster.clients[0].0);
    cluster.history.borrow_mut().versions.truncate(1);
    cluster.history.borrow_mut().epoch += 1;
    (0..7).for_each(|_| cluster.publish_version());
    mirror.copy_files(&cluster, 2);
    cluster.world.run_for(700 * SECOND);
    cluster.world.resume_host(cluster.clients[0].0);
    assert_eq!(run_loader(&mut cluster, &mut loader, 5), Some(8));
    assert_eq!((cluster.get_client_status(0).version, mirror.count_errors()), (Some(8), 0));
}

#[test]
fn snapshot_resumes_at_a_rounded_offset_behind_a_mirror_that_corrupts_or_cuts_it() {
    let (cluster, mirror, size) = start_without_filter(5000);
    let (mut random, chunk_size) = (SeededRandom::new(34), size.div_ceil(SNAPSHOT_CHUNK_COUNT as usize));
    for seed in 0..40 {
        let offset = chunk_size + random.next_below((size - chunk_size) as u64) as usize;
        mirror.set_fault(move |request, response| {
            match request.url.contains("faulty") && request.url.ends_with("snapshot") {
                true if seed % 2 == 0 => response.contents[offset] ^= 1,
                true => response.contents.truncate(offset),
                false => {}
            }
        });
        mirror.create_loader(&["faulty", "a"], seed).fetch_filter(&cluster.clients[0].1, Now::default()).unwrap();
        let log = std::mem::take(&mut *mirror.log.lock().unwrap());
        let ranges: Vec<_> =
            log.into_iter().filter(|entry| entry.0.url.ends_with("snapshot")).map(|entry| entry.0.range).collect();
        assert_eq!(ranges, [None, Some((offset / chunk_size * chunk_size) as u64..size as u64)], "offset={offset}");
    }
}

#[test]
fn begun_snapshot_is_completed_although_the_pointer_names_a_newer_one() {
    let (mut cluster, mirror, size) = start_without_filter(5000);
    let mut loader = mirror.create_loader(&["a"], 0);
    mirror.set_fault(move |_, response| response.contents.truncate(size / 2));
    loader.fetch_filter(&cluster.clients[0].1, Now::default()).err().unwrap();
    mirror.set_fault(|_, _| ());
    cluster.history.borrow_mut().filter_changes = vec![Change::Delete(create_record(4000).hash())];
    publish_empty_versions(&cluster, 260);
    mirror.copy_files(&cluster, 3);
    assert_eq!(read_pointer(&mirror).snapshots.len(), 2);
    cluster.world.run_for(20 * SECOND);
    assert_eq!(run_loader(&mut cluster, &mut loader, 5), Some(262));
    assert!(mirror.count_bytes("snapshot") < size * 33 / 32, "{} of {size} bytes", mirror.count_bytes("snapshot"));
}

#[test]
fn mirror_that_always_fails_late_stays_within_the_byte_bound_of_its_snapshot() {
    let (cluster, mirror, size) = start_without_filter(300_000);
    let (host, checker) = &cluster.clients[0];
    let start = cluster.world.read_clock(*host);
    let read_clock = |second: u32| Now { time: start.time + second * SECOND, unix_seconds: second.into() };
    for (supports_ranges, recovery_hours) in [(false, 7), (true, 1)] {
        mirror.set_fault(move |request, response| {
            response.status = if supports_ranges { response.status } else { 200 };
            response.contents.truncate(if request.url.ends_with("snapshot") { size - 10 } else { size });
        });
        let mut loader = mirror.create_loader(&["a"], 0);
        mirror.log.lock().unwrap().clear();
        // Each further attempt costs the whole file, or else its last chunk.
        let attempt_size = if supports_ranges { size.div_ceil(SNAPSHOT_CHUNK_COUNT as usize) } else { size };
        for day in 1..3 {
            let seconds = (86_400 * (day - 1)..86_400 * day).step_by(10);
            seconds.for_each(|second| _ = loader.update_filter(checker, || read_clock(second)));
            let bound = size + attempt_size + (2 * 1024 * 86_400 * day as usize * attempt_size).isqrt();
            let byte_count = mirror.count_bytes("snapshot");
            assert!((size + 1..=bound).contains(&byte_count), "{byte_count} bytes, size={size}");
        }
        assert_eq!(cluster.get_client_status(0).download_fault, Some(DownloadFault::Invalid));
        mirror.set_fault(|_, _| ());
        loader.fetch_filter(checker, read_clock((48 + recovery_hours) * 3600)).unwrap();
    }
}

#[test]
fn failures_of_a_mirror_without_ranges_do_not_keep_another_from_finishing_the_snapshot() {
    let (cluster, mirror, size) = start_without_filter(300_000);
    for cut_size in [size * 6 / 10, size - 10] {
        let set_fault = |other_status: Option<u16>| {
            mirror.set_fault(move |request, response| match request.url.contains("faulty") {
                true => _ = (response.status = 200, response.contents.truncate(cut_size)),
                false => response.status = other_status.unwrap_or(response.status),
            });
        };
        let mut loader = mirror.create_loader(&["faulty", "a"], 0);
        let mut fetch_filter = || loader.fetch_filter(&cluster.clients[0].1, Now::default()).err();
        set_fault(Some(503));
        mirror.log.lock().unwrap().clear();
        assert_eq!([(); 3].map(|()| fetch_filter().unwrap().fault), [DownloadFault::Invalid; 3]);
        assert_eq!(mirror.count_requests("snapshot"), 2);
        set_fault(None);
        assert!(fetch_filter().is_none(), "cut_size={cut_size}");
    }
}

#[test]
fn snapshot_that_was_signed_with_a_wrong_clock_is_not_downloaded() {
    let (mut cluster, mirror, size) = start_without_filter(5000);
    let mut deployment = (*cluster.deployment).clone();
    let secret = deployment.secrets.get_mut(&NodeId::new_publisher(0)).unwrap();
    let delegation = Delegation { not_after: 1, ..secret.delegation.get_unverified().clone() };
    secret.delegation = Signed::sign(delegation, &deployment.root_secrets[Party::Publisher as usize]);
    publish_empty_versions(&cluster, 253);
    // Version 256 gets a snapshot.
    cluster.history.borrow_mut().issue_time = 2;
    publish_empty_versions(&cluster, 20);
    let mut history = cluster.history.borrow_mut();
    let manifest = &mut history.versions[255].certified.manifest;
    *manifest = Delegated::sign(manifest.get_unverified().clone(), secret);
    drop(history);
    mirror.copy_files(&cluster, 3);
    cluster.world.run_for(60 * SECOND);
    assert_eq!(run_loader(&mut cluster, &mut mirror.create_loader(&["a"], 0), 10), Some(275));
    assert_eq!((read_pointer(&mirror).snapshots.len(), mirror.count_bytes("snapshot")), (2, size));
}

#[test]
fn retries_follow_retry_after_and_are_spread() {
    for (retry_after, expected) in [(Some(300 * SECOND), 300..=601), (None, 30..=91)] {
        let (cluster, mirror, _) = start_without_filter(100);
        mirror.set_fault(move |_, response| (response.status, response.retry_after) = (503, retry_after));
        let (host, checker) = &cluster.clients[0];
        let (start, mut loader, mut request_seconds) =
            (cluster.world.read_clock(*host), mirror.create_loader(&["a"], 0), Vec::new());
        for second in 0..30 * expected.end() {
            loader.update_filter(checker, || Now { time: start.time + second * SECOND, ..start });
            request_seconds.extend(mirror.log.lock().unwrap().drain(..).map(|_| second));
        }
        let gaps: BTreeSet<_> = request_seconds.windows(2).skip(10).map(|pair| pair[1] - pair[0]).collect();
        let is_in_range =
            |gap: &u32| (*expected.start()..=expected.end() + 90 * u32::from(retry_after.is_some())).contains(gap);
        assert!(gaps.len() >= 15 && gaps.iter().all(is_in_range), "{gaps:?}");
    }
}

#[test]
fn checks_cause_no_download() {
    let record_requests = |check_count| {
        let (mut cluster, mirror) = wake_at_version(4);
        let (mut loader, mut requests) = (mirror.create_loader(&["a"], 0), Vec::new());
        for second in 0..120 {
            mirror.set_fault(move |_, response| response.status = if second < 20 { 503 } else { response.status });
            (0..check_count).for_each(|index| cluster.submit_check(0, index));
            run_loader(&mut cluster, &mut loader, 1);
            requests.push(std::mem::take(&mut *mirror.log.lock().unwrap()));
        }
        assert_eq!(cluster.get_client_status(0).filter_version, Some(4));
        requests
    };
    assert_eq!(record_requests(0), record_requests(30));
}
