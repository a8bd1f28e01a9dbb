//! What two faulty mirrors can cost a device that changes its network, and what they learn about it on the next one.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use blindlist_protocol::SNAPSHOT_CHUNK_COUNT;
use blindlist_runtime::{InlineExecutor, Now, SeededRandom, Time, lock};

use super::{Fixture, find_entry};
use crate::{ClientNode, ClientOptions, DownloadFault, FetchRequest, FetchResponse, Fetcher, FilterLoader};

const SOURCES: [&str; 2] = ["https://a.test", "https://b.test"];

/// Answers for both [`SOURCES`].
struct Mirrors {
    directory: PathBuf,
    supports_ranges: bool,
    /// Those that omit the last bytes of the snapshot.
    faulty_sources: Mutex<&'static [&'static str]>,
    /// Each request with the size of its body.
    log: Mutex<Vec<(FetchRequest, usize)>>,
}

impl Fetcher for Mirrors {
    fn start_fetch(&self, request: FetchRequest, response: FetchResponse) {
        let mut contents = std::fs::read(self.directory.join(request.get_file_name())).unwrap();
        if lock(&self.faulty_sources).iter().any(|source| is_snapshot_request(&request, source)) {
            contents.truncate(contents.len() - 10);
        }
        let range = request.range.clone().filter(|_| self.supports_ranges);
        response.set_status(if range.is_some() { 206 } else { 200 }, None);
        let range = range.unwrap_or(0..u64::MAX);
        let [start, end] = [range.start, range.end].map(|offset| offset.min(contents.len() as u64) as usize);
        response.write_body(&contents[start..end]);
        lock(&self.log).push((request, end - start));
    }
}

fn is_snapshot_request(request: &FetchRequest, source: &str) -> bool {
    request.url.starts_with(source) && request.url.ends_with(".snapshot")
}

#[test]
fn each_network_has_its_own_byte_bound_and_starts_without_the_failures_of_earlier_ones() {
    let fixture = Fixture::new(1);
    let size = find_entry(&fixture.get_path("files"), ".snapshot").metadata().unwrap().len() as usize;
    for (has_links, supports_ranges) in [(true, false), (true, true), (false, false), (false, true)] {
        let (directory, create_random) = (fixture.get_path("files"), || Box::new(SeededRandom::new(0)));
        let mirrors = Arc::new(Mirrors {
            directory,
            supports_ranges,
            faulty_sources: Mutex::new(&SOURCES),
            log: Mutex::default(),
        });
        let (options, executor) = (ClientOptions::default(), Arc::new(InlineExecutor));
        let (_node, checker) =
            ClientNode::new(&fixture.config, options, executor, create_random(), Now::default()).unwrap();
        let mut loader = FilterLoader::new(SOURCES.map(String::from).into(), mirrors.clone(), create_random());
        loader.has_links = has_links;
        let mut now = Now::default();
        // Returns the requests of `second_count` seconds on a new network, and the fault at their end.
        let mut run_on_new_network = |second_count: usize| {
            let shared = checker.get_shared();
            shared.set_needs_filter_file(true);
            let flag = if has_links { loader.is_interrupted.as_ref() } else { &shared.has_network_change };
            flag.store(true, Ordering::Relaxed);
            for _ in 0..second_count {
                now = Now { time: Time(now.time.0 + 1_000_000_000), unix_seconds: now.unix_seconds + 1 };
                loader.update_filter(&checker, || now);
            }
            (std::mem::take(&mut *lock(&mirrors.log)), checker.get_status(now).download_fault)
        };
        // With links, the first round follows the timeout of 3 s for the listing.
        let first_round_seconds = if has_links { 4 } else { 1 };
        // The client keeps all chunks but the last from here on, so a mirror with ranges resends only that.
        run_on_new_network(first_round_seconds);
        let attempt_size = if supports_ranges { size.div_ceil(SNAPSHOT_CHUNK_COUNT as usize) } else { size };
        let expected_round = run_on_new_network(first_round_seconds);
        // They total under an hour, after which the pointer would be old.
        for second_count in [5, 60, 2400, 5, 600] {
            let (requests, fault) = run_on_new_network(second_count);
            let bound = 2 * attempt_size + (2048 * second_count * attempt_size).isqrt();
            for source in SOURCES {
                let snapshots = requests.iter().filter(|(request, _)| is_snapshot_request(request, source));
                let byte_count: usize = snapshots.map(|(_, body_size)| body_size).sum();
                assert!(
                    (1..=bound).contains(&byte_count),
                    "{source}: {byte_count} of {bound} bytes in {second_count} s"
                );
            }
            assert_eq!(fault, Some(DownloadFault::Invalid));
            assert_eq!(run_on_new_network(first_round_seconds), expected_round, "after {second_count} s");
        }
        // No earlier waste delays an intact file.
        *lock(&mirrors.faulty_sources) = &SOURCES[..1];
        assert_eq!(run_on_new_network(first_round_seconds).1, None);
    }
}
