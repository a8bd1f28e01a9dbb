//! Downloads over lanes.

use std::sync::Arc;

use blindlist_link::{
    Download, FRAME_LANE_CHUNK, LaneSender, MAX_NAME_SIZE, Object, PlaintextTick, Shape, get_lane_request_size,
};
use blindlist_runtime::{Random, SeededRandom};

use crate::support::*;

const NAME: &[u8] = b"snapshot/7";
const MAX_SIZE: usize = 1 << 26;
/// In a stream of 16 KiB to 2 MiB.
const CHUNK_HEADER_SIZE: usize = 12;

fn create_object(seed: u64, size: usize) -> Object {
    Object::new(Arc::new(generate_bytes(&mut SeededRandom::new(seed), size)))
}

fn collect_bodies(tick: &PlaintextTick) -> Vec<Vec<u8>> {
    tick.iter_datagrams().flatten().map(|(_, body)| body.to_vec()).collect()
}

fn write_requests(downloads: &mut [Download], source_index: usize, lane_bytes: usize) -> Vec<Vec<u8>> {
    let shape = Shape::fit_client_frames(1_200, &[(get_lane_request_size(MAX_NAME_SIZE), downloads.len())]).unwrap();
    collect_bodies(&PlaintextTick::new(shape, |writer| {
        for download in downloads {
            download.write_request(writer, source_index, lane_bytes);
        }
    }))
}

/// Writes `frames` and a saturated lane, and returns the tick and its lane data bytes.
pub fn count_lane_bytes(shape: Shape, frames: &[Vec<u8>]) -> (PlaintextTick, usize) {
    let mut sender = LaneSender::new();
    sender.handle_request(&write_requests(&mut [Download::new(NAME, MAX_SIZE)], 0, 20_000)[0]);
    let tick = PlaintextTick::new(shape, |writer| {
        assert!(frames.iter().all(|body| writer.push_bytes(FRAME_DATA, body)));
        sender.write_chunks(writer, |_| Some(Object::new(Arc::new([1; 20_000]))));
    });
    let chunks = tick.iter_datagrams().flatten().filter(|frame| frame.0 == FRAME_LANE_CHUNK);
    let lane_bytes = chunks.map(|(_, body)| body.len() - CHUNK_HEADER_SIZE).sum();
    (tick, lane_bytes)
}

/// Alters the chunks of a tick.
type Tamper = fn(u64, &mut Vec<Vec<u8>>);

struct Source {
    sender: LaneSender,
    object: Option<Object>,
    paths: [Path<Vec<u8>>; 2],
    tamper: Tamper,
}

impl Source {
    fn new(seed: u64, object: Option<&Object>, faults: Faults) -> Self {
        let paths = [0, 1].map(|direction| Path::new(seed * 2 + direction, faults));
        Self { sender: LaneSender::new(), object: object.cloned(), paths, tamper: |_, _| () }
    }

    fn run_tick(&mut self, tick: u64, index: usize, downloads: &mut [Download], lane_bytes: usize) {
        for request in self.paths[0].exchange_messages(tick, write_requests(downloads, index, lane_bytes)) {
            self.sender.handle_request(&request);
        }
        let shape = Shape::fit_frames(1_200, &[], lane_bytes).unwrap();
        let mut chunks = collect_bodies(&PlaintextTick::new(shape, |writer| {
            self.sender.write_chunks(writer, |_| self.object.clone())
        }));
        (self.tamper)(tick, &mut chunks);
        for chunk in self.paths[1].exchange_messages(tick, chunks) {
            downloads.iter_mut().for_each(|download| download.handle_chunk(index, &chunk));
        }
    }
}

/// Returns the ticks and the restarts that it takes to get `expected`.
fn run_download(expected: &Object, sources: &mut [Source], lane_bytes: usize) -> (u64, usize) {
    let mut downloads = [Download::new(NAME, MAX_SIZE)];
    let mut restart_count = 0;
    for tick in 1..20_000 {
        for (index, source) in sources.iter_mut().enumerate() {
            source.run_tick(tick, index, &mut downloads, lane_bytes);
        }
        match downloads[0].take_complete().map(|object| object.verify()) {
            Some(Ok(bytes)) if bytes == expected.get_bytes() => return (tick, restart_count),
            Some(_) => {
                restart_count += 1;
                downloads[0].restart();
            }
            None => {}
        }
    }
    panic!("the download did not complete; restart_count={restart_count}");
}

#[test]
fn downloads_complete_exactly_under_faults() {
    for seed in 0..200 {
        let mut random = SeededRandom::new(seed);
        let object = create_object(seed, (random.next_below(300_000) >> random.next_below(19)) as usize);
        let mut sources: Vec<_> =
            (0..=seed % 3).map(|index| Source::new(seed + index, Some(&object), Faults::SEVERE)).collect();
        let (_, restart_count) = run_download(&object, &mut sources, 100 + random.next_below(10_000) as usize);
        assert_eq!(restart_count, 0, "seed={seed}");
    }
}

#[test]
fn small_object_takes_one_round_trip_from_any_source() {
    for size in [0, 1, 700, 1_968] {
        let object = create_object(1, size);
        for holder in 0..3 {
            let mut sources =
                [0, 1, 2].map(|index| Source::new(1, (index == holder).then_some(&object), Faults::default()));
            assert_eq!(run_download(&object, &mut sources, 2_000), (1, 0), "size={size} holder={holder}");
        }
    }
}

#[test]
fn two_sources_with_one_request_per_response_waste_nothing() {
    for size in [3_000, 3_968, 9_000, 50_000] {
        let object = create_object(1, size);
        let mut sources = [0, 1].map(|seed| Source::new(seed, Some(&object), Faults::default()));
        assert_eq!(run_download(&object, &mut sources, 2_000), ((size as u64 + 32).div_ceil(4_000), 0));
    }
}

#[test]
fn lanes_stay_full_and_add_up_across_long_round_trips() {
    const LANE_BYTES: usize = 50_000;
    let object = create_object(1, 600 * LANE_BYTES);
    for (live_count, dead_count, loss_percent) in
        [(1, 0, 0), (3, 0, 0), (2, 1, 0), (1, 2, 0), (1, 0, 1), (1, 0, 5), (3, 0, 5)]
    {
        let mut sources: Vec<_> = (0..live_count + dead_count)
            .map(|index| {
                let faults = Faults { loss_percent, delay_ticks: [8, 0, 3][index as usize], ..Faults::default() };
                Source::new(index, (index < live_count).then_some(&object), faults)
            })
            .collect();
        let (actual, _) = run_download(&object, &mut sources, LANE_BYTES);
        // Requests and chunks are both lost.
        let ideal = 600 * 100 * 100 / live_count / (100 - loss_percent).pow(2) + 16;
        println!("live={live_count} dead={dead_count} loss_percent={loss_percent} ticks={actual} ideal={ideal}");
        assert!(actual <= ideal + ideal / 20 + 32, "actual={actual} ideal={ideal}");
    }
}

#[test]
fn one_lying_source_cannot_block_download() {
    let (object, false_object) = (create_object(1, 100_000), create_object(2, 150_000));
    let lies: [(&Object, Tamper); 5] = [
        (&false_object, |_, _| ()),
        (&false_object, |tick, chunks| chunks.retain(|_| tick == 1)),
        (&false_object, |_, chunks| chunks.iter_mut().for_each(|chunk| chunk.truncate(CHUNK_HEADER_SIZE + 1))),
        (&object, |_, chunks| chunks.iter_mut().for_each(|chunk| chunk[CHUNK_HEADER_SIZE] ^= 1)),
        (&object, |tick, chunks| chunks.iter_mut().for_each(|chunk| chunk[4] ^= tick as u8)),
    ];
    for (case, (served, tamper)) in lies.into_iter().enumerate() {
        for faulty_index in 0..3 {
            let honest_faults = Faults { delay_ticks: 5, loss_percent: 5, ..Faults::default() };
            let mut sources = [0, 1, 2].map(|seed| Source::new(seed, Some(&object), honest_faults));
            sources[(faulty_index + 1) % 3].object = None;
            sources[faulty_index] = Source { tamper, ..Source::new(0, Some(served), Faults::default()) };
            let (tick_count, _) = run_download(&object, &mut sources, 4_000);
            println!("case={case} faulty_index={faulty_index} ticks={tick_count}");
            assert!(tick_count < 400, "case={case} faulty_index={faulty_index} tick_count={tick_count}");
        }
    }
}

#[test]
fn source_that_changes_its_contents_after_many_failed_checks_keeps_no_long_turn() {
    let (object, false_object) = (create_object(1, 20_000), create_object(2, 20_000));
    let mut sources = [0, 1, 2].map(|seed| Source::new(seed, Some(&false_object), Faults::default()));
    let (mut downloads, mut restart_count) = ([Download::new(NAME, MAX_SIZE)], 0);
    let mut turns = (0..).flat_map(|tick| (0..3).map(move |index| (tick, index)));
    while restart_count < 60 || downloads[0].get_missing_size() == 0 {
        if downloads[0].take_complete().is_some() {
            restart_count += 1;
            downloads[0].restart();
        }
        let (tick, index) = turns.next().unwrap();
        sources[index].run_tick(tick, index, &mut downloads, 4_000);
    }
    sources.iter_mut().for_each(|source| source.object = Some(object.clone()));
    turns.take(3 * 40).for_each(|(tick, index)| sources[index].run_tick(tick, index, &mut downloads, 4_000));
    assert_eq!(downloads[0].take_complete().expect("40 ticks suffice").verify().unwrap(), object.get_bytes());
}

#[test]
fn concurrent_downloads_share_one_lane() {
    let object = create_object(1, 40_000);
    let mut source = Source::new(1, Some(&object), Faults::default());
    let mut downloads = [&b""[..], b"second", &[7; MAX_NAME_SIZE]].map(|name| Download::new(name, MAX_SIZE));
    for tick in 0..80 {
        source.run_tick(tick, 0, &mut downloads, 2_000);
    }
    assert!(
        downloads.iter_mut().all(|download| download.take_complete().unwrap().verify().unwrap() == object.get_bytes())
    );
    assert!(source.sender.is_idle());
}

#[test]
fn object_above_max_size_is_ignored() {
    let mut source = Source::new(1, Some(&create_object(1, 1_001)), Faults::default());
    let mut downloads = [Download::new(NAME, 1_000), Download::new(NAME, 1_001)];
    source.run_tick(0, 0, &mut downloads, 4_000);
    assert_eq!(downloads.map(|mut download| download.take_complete().is_some()), [false, true]);
}

#[test]
fn corrupted_lane_frames_never_verify_as_other_contents() {
    let object = create_object(1, 5_000);
    let mut random = SeededRandom::new(1);
    let (mut sender, mut downloads) = (LaneSender::new(), [Download::new(NAME, 1 << 20)]);
    let mut outcome_counts = [0; 2];
    for _ in 0..20_000 {
        let source_index = random.next_below(2) as usize;
        for request in write_requests(&mut downloads, source_index, 2_000) {
            sender.handle_request(&mutate_datagram(&mut random, &request));
            sender.handle_request(&request);
        }
        let shape = Shape { datagram_size: 600, datagram_count: 8 };
        for chunk in
            collect_bodies(&PlaintextTick::new(shape, |writer| sender.write_chunks(writer, |_| Some(object.clone()))))
        {
            let chunk = if random.next_below(10) == 0 { mutate_datagram(&mut random, &chunk) } else { chunk };
            downloads[0].handle_chunk(source_index, &chunk);
        }
        if let Some(result) = downloads[0].take_complete().map(|object| object.verify()) {
            outcome_counts[usize::from(result.is_ok())] += 1;
            assert!(result.ok().is_none_or(|bytes| bytes == object.get_bytes()));
            downloads[0].restart();
        }
    }
    assert!(outcome_counts.iter().all(|&count| count > 0), "outcome_counts={outcome_counts:?}");
}
