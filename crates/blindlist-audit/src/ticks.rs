//! Infers a link's tick and volume from its bursts, and assembles the bursts into ticks. Times are in seconds.

use std::collections::BTreeMap;
use std::ops::Add;

use serde::Serialize;

/// Packets of one link that are at most this far apart belong to one burst.
const MAX_BURST_GAP: f64 = 0.002;
/// A link with fewer ticks has no measurable schedule.
pub(crate) const MIN_TICK_COUNT: usize = 8;
/// A sender that is descheduled while it sends splits a tick into at most this many bursts.
const MAX_PART_COUNT: usize = 8;
const RATE_WINDOW: usize = 128;
const MAX_RATE_DEVIATION: f64 = 0.03;

/// An amount of traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Volume {
    /// UDP datagrams.
    pub datagram_count: u64,
    /// UDP payload bytes.
    pub byte_count: u64,
}

impl Add for Volume {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            datagram_count: self.datagram_count + other.datagram_count,
            byte_count: self.byte_count + other.byte_count,
        }
    }
}

impl Volume {
    /// Returns `n` if this is exactly `n` times `tick`.
    fn count_ticks(self, tick: Self) -> Option<u64> {
        let count = self.datagram_count / tick.datagram_count.max(1);
        (count > 0 && self == Self { datagram_count: count * tick.datagram_count, byte_count: count * tick.byte_count })
            .then_some(count)
    }

    /// Returns whether this can be some, but not all, of the datagrams of `tick`.
    pub(crate) fn is_part_of(self, tick: Self) -> bool {
        self.datagram_count < tick.datagram_count && self.byte_count < tick.byte_count
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Burst {
    pub start: f64,
    pub end: f64,
    pub volume: Volume,
    pub has_handshake: bool,
}

impl Burst {
    /// Absorbs `other` if it is adjacent.
    pub fn try_merge(&mut self, other: &Self) -> bool {
        let is_adjacent = other.start <= self.end + MAX_BURST_GAP && self.start <= other.end + MAX_BURST_GAP;
        if is_adjacent {
            (self.start, self.end) = (self.start.min(other.start), self.end.max(other.end));
            self.volume = self.volume + other.volume;
            self.has_handshake |= other.has_handshake;
        }
        is_adjacent
    }
}

/// A link's traffic, divided into ticks of the expected volume and everything else.
pub(crate) struct Ticks {
    pub interval: f64,
    pub expected: Volume,
    /// The start of each complete tick, in ascending order.
    pub times: Vec<f64>,
    /// Complete ticks that were sent in several bursts.
    pub split_count: u64,
    /// Bursts that belong to no complete tick.
    pub irregular: Vec<Burst>,
}

impl Ticks {
    /// Returns `None` if `bursts`, which are in ascending order, hold fewer than `min_count` ticks of one volume.
    pub fn infer(bursts: &[Burst], min_count: usize) -> Option<Self> {
        let expected = find_dominant_volume(bursts, min_count)?;
        let starts: Vec<f64> =
            bursts.iter().filter(|burst| burst.volume == expected).map(|burst| burst.start).collect();
        let [_, interval] = estimate_interval(&starts)?;
        let mut ticks = Self { interval, expected, times: Vec::new(), split_count: 0, irregular: Vec::new() };
        let mut rest = bursts;
        while let Some(first) = rest.first() {
            let Some((part_count, tick_count)) = ticks.match_parts(rest) else {
                ticks.irregular.push(*first);
                rest = &rest[1..];
                continue;
            };
            // Only the first tick starts with the first part: the others followed its last part without a gap.
            let last_start = rest[part_count - 1].start;
            ticks.times.extend((0..tick_count).map(|index| if index == 0 { first.start } else { last_start }));
            ticks.split_count += u64::from(part_count > 1);
            rest = &rest[part_count..];
        }
        Some(ticks)
    }

    /// Returns the start of the first window of ticks whose rate differs from that of the whole link.
    pub fn find_rate_change(&self) -> Option<f64> {
        let differs = |estimate: f64| (estimate / self.interval - 1.0).abs() > MAX_RATE_DEVIATION;
        let has_other_rate =
            |window: &&[f64]| estimate_interval(window).is_some_and(|estimates| estimates.into_iter().all(differs));
        self.times.chunks_exact(RATE_WINDOW).find(has_other_rate).map(|window| window[0])
    }

    /// Returns how many leading `bursts` add up to whole ticks, and the number of those ticks.
    fn match_parts(&self, bursts: &[Burst]) -> Option<(usize, u64)> {
        let mut total = Volume::default();
        for (index, burst) in bursts.iter().take(MAX_PART_COUNT).enumerate() {
            total = total + burst.volume;
            // A part that is due one tick after the first is a second small tick, and not the rest of the first.
            let is_on_schedule = ((burst.start - bursts[0].start) / self.interval - 1.0).abs() < 0.1;
            match total.count_ticks(self.expected) {
                Some(1) if is_on_schedule => return None,
                Some(tick_count) => return Some((index + 1, tick_count)),
                None if total.is_part_of(self.expected) => {}
                None => return None,
            }
        }
        None
    }
}

/// Returns the volume that accounts for the most bytes among those of at least `min_count` bursts.
fn find_dominant_volume(bursts: &[Burst], min_count: usize) -> Option<Volume> {
    let mut counts = BTreeMap::<Volume, u64>::new();
    for burst in bursts {
        *counts.entry(burst.volume).or_default() += 1;
    }
    counts.retain(|_, count| *count >= min_count as u64);
    counts.into_iter().max_by_key(|(volume, count)| volume.byte_count * count).map(|(volume, _)| volume)
}

/// Returns the median gap, which a few late ticks do not move, and the mean of the gaps near it, in which send jitter
/// cancels.
fn estimate_interval(starts: &[f64]) -> Option<[f64; 2]> {
    let mut gaps: Vec<f64> = starts.windows(2).map(|pair| pair[1] - pair[0]).collect();
    gaps.sort_by(f64::total_cmp);
    let median = *gaps.get(gaps.len() / 2)?;
    gaps.retain(|gap| (gap / median - 1.0).abs() < 0.5);
    (!gaps.is_empty()).then(|| [median, gaps.iter().sum::<f64>() / gaps.len() as f64])
}
