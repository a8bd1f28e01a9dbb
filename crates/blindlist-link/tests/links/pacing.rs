//! The offsets of links within a tick.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use blindlist_link::{ClientPacer, LinkTimers, MIN_DATAGRAM_SIZE, compute_link_offset, get_route};
use blindlist_runtime::{SeededRandom, SocketIndex, Time, Transmit};

const INTERVAL: Duration = Duration::from_millis(100);

#[test]
fn any_run_of_positions_is_spread_evenly_with_partners_half_a_tick_apart() {
    for (first, count) in [(0, 2), (6, 10), (14, 30), (58, 90), (2, 210)] {
        let offsets = Vec::from_iter((first..first + count).map(|position| compute_link_offset(position, INTERVAL)));
        assert!(offsets.chunks(2).all(|pair| pair[0].abs_diff(pair[1]) == INTERVAL / 2));
        for eighth in 0..8 {
            let range = INTERVAL * eighth / 8..INTERVAL * (eighth + 1) / 8;
            assert!(offsets.iter().filter(|offset| range.contains(offset)).count() <= count.div_ceil(8));
        }
    }
}

#[test]
fn links_send_once_after_a_pause_and_then_keep_their_offsets() {
    let get_time = |millis| Time(0) + Duration::from_millis(millis);
    let mut timers = LinkTimers::new(INTERVAL);
    timers.add_link(0, get_time(80), Time(0));
    timers.add_link(1, get_time(130), Time(0));
    let mut poll_links = |millis| Vec::from_iter(std::iter::from_fn(|| timers.poll_link(get_time(millis))));
    let actual = [29, 30, 80, 1050, 1079, 1080, 1130].map(&mut poll_links);
    assert_eq!(actual, [vec![], vec![1], vec![0], vec![1, 0], vec![], vec![0], vec![1]]);
}

#[derive(Default)]
struct Recorder(Vec<Vec<u8>>);

impl Transmit for Recorder {
    fn allocate_datagrams(&mut self, _: SocketIndex, _: SocketAddr, size: usize, count: usize) -> &mut [u8] {
        self.0.push(vec![0; size * count]);
        self.0.last_mut().unwrap()
    }
}

fn write_batch(pacer: &mut ClientPacer, routes: impl Iterator<Item = u32>, batch_time: Time) {
    for route in routes {
        let datagrams = pacer.allocate_datagrams(0, ([192, 0, 2, 1], 1).into(), MIN_DATAGRAM_SIZE, 2);
        // The flags of an unsealed datagram of format 2.
        datagrams[0] = 2 << 5;
        datagrams[1..5].copy_from_slice(&route.to_le_bytes());
    }
    pacer.schedule_batch(batch_time);
}

/// Returns the offset at which each route's datagrams leave.
fn send_batch(pacer: &mut ClientPacer, batch_time: Time) -> BTreeMap<u32, Duration> {
    let mut offsets = BTreeMap::new();
    while pacer.get_next_deadline() < Time::MAX {
        let (now, mut output) = (pacer.get_next_deadline(), Recorder::default());
        pacer.send_due_datagrams(now, &mut output);
        for datagrams in output.0 {
            assert_eq!(datagrams.len(), 2 * MIN_DATAGRAM_SIZE);
            assert_eq!(offsets.insert(get_route(&datagrams).unwrap(), now - batch_time), None);
        }
    }
    offsets
}

#[test]
fn clients_keep_their_offsets_whoever_else_is_in_the_batch_and_leave_in_small_bursts() {
    for seed in 0..20 {
        let mut pacer = ClientPacer::new(1500, INTERVAL, 75 * INTERVAL, &mut SeededRandom::new(seed));
        write_batch(&mut pacer, 0..1500, Time(0));
        let offsets = send_batch(&mut pacer, Time(0));
        assert_eq!(offsets.len(), 1500);
        for offset in offsets.values() {
            assert!(*offset < INTERVAL && offsets.values().filter(|&other| other == offset).count() <= 128);
        }
        write_batch(&mut pacer, (0..1500).rev().step_by(7), Time(0) + INTERVAL);
        let later_offsets = send_batch(&mut pacer, Time(0) + INTERVAL);
        assert!(later_offsets.len() == 215 && later_offsets.iter().all(|(route, offset)| offsets[route] == *offset));
    }
}

#[test]
fn long_pause_skips_the_held_ticks() {
    let mut pacer = ClientPacer::new(10, INTERVAL, 5 * INTERVAL, &mut SeededRandom::new(1));
    for (pause, expected_count) in [(5 * INTERVAL, 10), (6 * INTERVAL, 0)] {
        let mut output = Recorder::default();
        write_batch(&mut pacer, 0..10, Time(0));
        pacer.send_due_datagrams(Time(0) + pause, &mut output);
        assert_eq!((output.0.len(), pacer.get_next_deadline()), (expected_count, Time::MAX));
    }
}
