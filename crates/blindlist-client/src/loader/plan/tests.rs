//! The planner and the backoff together, against a source that damages random files for days.

use std::collections::BTreeMap;

use blindlist_protocol::{Digest, VersionId};
use blindlist_runtime::{Now, Random, SeededRandom};

use super::super::backoff::{RETRY_BYTE_RATE, SnapshotLimit, Transfer};
use super::*;

const DAY_SECONDS: u64 = 86_400;
const SNAPSHOT_SIZE: u64 = 48 << 20;
const END_NUMBER: u64 = 22;

fn create_version(number: u64) -> ShortVersionId {
    VersionId { number, digest: Digest::default() }.into()
}

fn create_file(name: String, size: u64) -> FileId {
    FileId { size, ..FileId::compute(name.as_bytes()) }
}

fn create_snapshot(number: u64) -> (SnapshotEntry, u64) {
    let (file, chunks) = (create_file(format!("{number}"), SNAPSHOT_SIZE), create_file(format!("{number}.chunks"), 1));
    (SnapshotEntry { version: create_version(number), file, chunks, issue_time: 0 }, 0)
}

/// Returns the single and the merged deltas up to [`END_NUMBER`]. `draw_size` gives the size of each.
fn create_deltas(mut draw_size: impl FnMut() -> u64) -> Vec<DeltaEntry> {
    let ends = [1, 4, 16].into_iter().flat_map(|span| (1..=END_NUMBER / span).map(move |index| (span, index * span)));
    let create_delta = |(span, end): (u64, u64)| DeltaEntry {
        parent: create_version(end - span),
        version: create_version(end),
        file: create_file(format!("{span}-{end}"), draw_size()),
    };
    ends.map(create_delta).collect()
}

fn create_now(second: u64) -> Now {
    Now { time: Time(second * 1_000_000_000), unix_seconds: 1_800_000_000 + second }
}

/// A client that keeps version `start`, whatever it downloads.
struct Simulation {
    snapshots: Vec<(SnapshotEntry, u64)>,
    deltas: Vec<DeltaEntry>,
    start: Option<ShortVersionId>,
    backoff: BackoffTable,
    limit: SnapshotLimit,
    failed_bytes: BTreeMap<FileId, u64>,
    replacement_count: u64,
}

impl Simulation {
    fn new(snapshot_numbers: &[u64], deltas: Vec<DeltaEntry>, start_number: Option<u64>) -> Self {
        Self {
            snapshots: snapshot_numbers.iter().copied().map(create_snapshot).collect(),
            deltas,
            start: start_number.map(create_version),
            backoff: BackoffTable::new("https://mirror.test"),
            limit: SnapshotLimit::default(),
            failed_bytes: BTreeMap::new(),
            replacement_count: 0,
        }
    }

    /// Runs one round, in which each request for a file that `is_damaged` costs all of it. Returns the plan that succeeds.
    fn run_round(&mut self, second: u64, is_damaged: impl Fn(FileId) -> bool) -> Option<Plan> {
        let now = create_now(second);
        for _ in 0..=2 * (self.deltas.len() + self.snapshots.len()) {
            let catalog = Catalog { snapshots: &self.snapshots, deltas: &self.deltas, end_number: END_NUMBER };
            let has_recent_snapshot = self.limit.is_reached(now.time);
            let held = Holdings { versions: self.start.as_slice(), has_recent_snapshot, is_urgent: false };
            let plan = plan_download(&catalog, &held, &self.backoff, now.time);
            let (route, snapshot) = match &plan {
                Plan::Deltas(_, route) => (&route[..], None),
                Plan::FirstSnapshot(entry) => (&[][..], Some(entry.file)),
                Plan::ReplacingSnapshot(entry, route) => (&route[..], Some(entry.file)),
                Plan::Wait(_) | Plan::Unavailable => return None,
            };
            let Some(file) = route.iter().map(|delta| delta.file).chain(snapshot).find(|&file| is_damaged(file)) else {
                if matches!(plan, Plan::ReplacingSnapshot(..)) {
                    self.limit.record_snapshot(now);
                    self.replacement_count += 1;
                }
                return Some(plan);
            };
            *self.failed_bytes.entry(file).or_default() += file.size;
            let transfer = Transfer { received_bytes: file.size, verified_bytes: 0 };
            self.backoff.record_failure(file, &DownloadError::new_invalid("damaged"), transfer, now);
        }
        panic!("a round has requested some file three times");
    }
}

#[test]
fn damaged_files_stay_within_their_byte_bound_and_keep_no_intact_route_out() {
    for seed in 0..60 {
        let mut random = SeededRandom::new(seed);
        let deltas = create_deltas(|| 1000 << random.next_below(14));
        let start_number = (seed % 4 > 0).then(|| random.next_below(END_NUMBER));
        let mut simulation = Simulation::new(&[0, 16, 21], deltas.clone(), start_number);
        let files = deltas.iter().map(|delta| delta.file).chain(simulation.snapshots.iter().map(|pair| pair.0.file));
        let damaged = Vec::from_iter(files.filter(|_| random.next_below(3) == 0));
        let intact_deltas = Vec::from_iter(deltas.iter().copied().filter(|delta| !damaged.contains(&delta.file)));
        let has_route = |start| DeltaEntry::find_route(&intact_deltas, start, END_NUMBER).is_some();
        let start = simulation.start;
        let mut usable =
            simulation.snapshots.iter().rev().map(|pair| pair.0).take_while(|entry| Some(entry.version) != start);
        let is_reachable = start.is_some_and(has_route)
            || usable.any(|entry| !damaged.contains(&entry.file) && (start.is_none() || has_route(entry.version)));
        let (mut second, mut success_second) = (0, None);
        while second < 3 * DAY_SECONDS {
            success_second =
                success_second.or(simulation.run_round(second, |file| damaged.contains(&file)).map(|_| second));
            for (file, &byte_count) in &simulation.failed_bytes {
                let bound = 2 * file.size + (2 * RETRY_BYTE_RATE * second * file.size).isqrt();
                assert!(byte_count <= bound, "seed={seed} second={second}: {byte_count} bytes of {file:?}");
            }
            assert!(simulation.replacement_count <= 1 + second / DAY_SECONDS, "seed={seed} second={second}");
            second += 1 + random.next_below(if second < 3600 { 90 } else { 900 });
        }
        assert_eq!(success_second.is_some_and(|second| second < 700), is_reachable, "seed={seed}: {success_second:?}");
    }
}

#[test]
fn snapshot_that_always_fails_at_its_end_costs_three_times_its_size_a_day() {
    let mut simulation = Simulation::new(&[0], create_deltas(|| 1000), None);
    let attempt_counts = [0, 1].map(|day| {
        simulation.failed_bytes.clear();
        (day * DAY_SECONDS..(day + 1) * DAY_SECONDS).step_by(60).for_each(|second| {
            assert!(simulation.run_round(second, |file| file.size == SNAPSHOT_SIZE).is_none());
        });
        simulation.failed_bytes.values().sum::<u64>() / SNAPSHOT_SIZE
    });
    assert!(attempt_counts[0] == 3 && attempt_counts[1] <= 1, "{attempt_counts:?}");
}

#[test]
fn snapshot_replaces_a_damaged_delta_of_any_size_within_ten_minutes() {
    for size in [1000, SNAPSHOT_SIZE / 10, SNAPSHOT_SIZE / 3] {
        let mut simulation = Simulation::new(&[END_NUMBER], create_deltas(|| size), Some(END_NUMBER - 1));
        let plan = (0..=600).step_by(60).find_map(|second| simulation.run_round(second, |file| file.size == size));
        assert!(matches!(plan, Some(Plan::ReplacingSnapshot(..))), "size={size}: {plan:?}");
    }
}

#[test]
fn interrupted_download_that_advances_never_waits_beyond_its_round() {
    let (mut backoff, file) = (BackoffTable::new("https://mirror.test"), create_snapshot(0).0.file);
    let chunk_size = SNAPSHOT_SIZE / 64;
    for second in 0..64 {
        let transfer = Transfer { received_bytes: 2 * chunk_size - 1, verified_bytes: chunk_size };
        assert!(backoff.check_file(file, create_now(second).time).is_ok(), "second={second}");
        backoff.record_failure(file, &DownloadError::new_invalid("cut"), transfer, create_now(second));
    }
}
