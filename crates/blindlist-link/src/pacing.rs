//! Fixed offsets within a tick, so that a process does not send all its links at one instant.
//!
//! Such a burst overflows the queue of a network interface. No offset depends on what a link carries.
//!
//! | Links | Offset |
//! |---|---|
//! | Between the frontends and workers of a pool, and from a store to either | The peer's index with its five bits reversed, in 32nds of the tick. The two members of a group are half a tick apart. Each process has a random phase |
//! | From a frontend to clients | A secret hash of the client's route, among up to 32 offsets within the batch interval with at most 128 leases each |
//! | In an erasure-coded cell, and among stores and the publisher | None. An offset adds up to a tick to a slot's wait |

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use blindlist_runtime::{PREFETCH_COUNT, Random, SocketIndex, Time, Transmit, prefetch_value};

use crate::{Schedule, get_route};

/// A tick has at most `1 << OFFSET_BITS` different offsets. Each costs a wake-up, which preempts a scan thread.
const OFFSET_BITS: u32 = 5;
/// The most client links that share an offset, on average. A frontend with fewer in a batch adds nothing to their wait.
const CLIENTS_PER_OFFSET: usize = 128;

/// Returns the offset of the link with `position` in a tick of `interval`.
///
/// The offsets are the van der Corput sequence: any number of consecutive positions is spread evenly, and the
/// positions `2 * i` and `2 * i + 1` are half a tick apart.
pub fn compute_link_offset(position: usize, interval: Duration) -> Duration {
    interval * ((position as u32).reverse_bits() >> (u32::BITS - OFFSET_BITS)) / (1 << OFFSET_BITS)
}

/// The ticks of server links that share an interval. As in a [`Schedule`], missed ticks are skipped.
pub struct LinkTimers<K> {
    interval: Duration,
    deadlines: BTreeSet<(Time, K)>,
}

impl<K: Copy + Ord> LinkTimers<K> {
    /// Returns timers without links.
    pub fn new(interval: Duration) -> Self {
        Self { interval, deadlines: BTreeSet::new() }
    }

    /// Adds `link` with a tick at `tick_time`, which is not before `now`. Its first tick is within one interval of `now`.
    pub fn add_link(&mut self, link: K, tick_time: Time, now: Time) {
        let delay_nanos = (tick_time - now).as_nanos() % self.interval.as_nanos();
        self.deadlines.insert((now + Duration::from_nanos(delay_nanos as u64), link));
    }

    /// Removes the links that `is_kept` rejects.
    pub fn retain_links(&mut self, mut is_kept: impl FnMut(&K) -> bool) {
        self.deadlines.retain(|(_, link)| is_kept(link));
    }

    /// Returns the time at which the next tick of any link is due.
    pub fn get_next_deadline(&self) -> Time {
        self.deadlines.first().map_or(Time::MAX, |&(deadline, _)| deadline)
    }

    /// Returns a link whose tick is due, once for each tick.
    pub fn poll_link(&mut self, now: Time) -> Option<K> {
        let &(deadline, link) = self.deadlines.first()?;
        let mut schedule = Schedule::new(deadline, self.interval);
        schedule.poll_tick(now)?;
        self.deadlines.pop_first();
        self.deadlines.insert((schedule.get_next_deadline(), link));
        Some(link)
    }
}

/// The datagrams of one call of [`Transmit::allocate_datagrams`].
struct HeldTick {
    send_time: Time,
    socket: SocketIndex,
    destination: SocketAddr,
    datagram_size: usize,
    range: Range<usize>,
}

/// Holds what a frontend has sealed for its clients in one batch, and sends each link's part at that link's offset.
///
/// The offset is a secret hash of the client's route, so it stays the same and clients cannot choose to share one.
pub struct ClientPacer {
    offset_count: u32,
    spacing: Duration,
    max_lateness: Duration,
    hash_multiplier: u64,
    bytes: Vec<u8>,
    /// Ordered by `send_time`, after [`Self::schedule_batch`].
    ticks: VecDeque<HeldTick>,
}

impl ClientPacer {
    /// Returns a pacer for `client_count` clients in each batch of `interval`.
    ///
    /// After a pause of the process, it skips the ticks that are over `max_lateness` late.
    pub fn new(client_count: usize, interval: Duration, max_lateness: Duration, random: &mut dyn Random) -> Self {
        // A power of two gives the offsets of the server links, so both share their wake-ups.
        let offset_count = client_count.div_ceil(CLIENTS_PER_OFFSET).next_power_of_two().min(1 << OFFSET_BITS) as u32;
        Self {
            offset_count,
            spacing: interval / offset_count,
            max_lateness,
            hash_multiplier: random.next_u64() | 1,
            bytes: Vec::new(),
            ticks: VecDeque::new(),
        }
    }

    /// Gives the datagrams that were written since the previous batch was sent their offsets from `batch_time`.
    pub fn schedule_batch(&mut self, batch_time: Time) {
        for tick in &mut self.ticks {
            let route = get_route(&self.bytes[tick.range.clone()]).unwrap_or_default();
            let hash = u64::from(route).wrapping_mul(self.hash_multiplier) >> 32;
            tick.send_time = batch_time + self.spacing * ((hash * u64::from(self.offset_count)) >> 32) as u32;
        }
        self.ticks.make_contiguous().sort_by_key(|tick| tick.send_time);
    }

    /// Returns the time at which the next datagram is due.
    pub fn get_next_deadline(&self) -> Time {
        self.ticks.front().map_or(Time::MAX, |tick| tick.send_time)
    }

    /// Sends the datagrams that are due at `now`.
    pub fn send_due_datagrams(&mut self, now: Time, output: &mut dyn Transmit) {
        while let Some(tick) = self.ticks.pop_front_if(|tick| tick.send_time <= now) {
            let HeldTick { send_time, socket, destination, datagram_size, range } = tick;
            if let Some(later) = self.ticks.get(PREFETCH_COUNT / 4) {
                prefetch_value(&self.bytes[later.range.clone()]);
            }
            if now - send_time <= self.max_lateness {
                let datagrams =
                    output.allocate_datagrams(socket, destination, datagram_size, range.len() / datagram_size);
                datagrams.copy_from_slice(&self.bytes[range]);
            }
        }
        if self.ticks.is_empty() {
            self.bytes.clear();
        }
    }
}

impl Transmit for ClientPacer {
    fn allocate_datagrams(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        datagram_size: usize,
        datagram_count: usize,
    ) -> &mut [u8] {
        let range = self.bytes.len()..self.bytes.len() + datagram_size * datagram_count;
        self.bytes.resize(range.end, 0);
        self.ticks.push_back(HeldTick {
            send_time: Time::MAX,
            socket,
            destination,
            datagram_size,
            range: range.clone(),
        });
        &mut self.bytes[range]
    }
}
