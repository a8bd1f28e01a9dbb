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
use std::sync::Arc;
use std::time::Duration;

use blindlist_runtime::{PREFETCH_COUNT, Random, SocketIndex, Time, Transmit, prefetch_value};

use crate::channel::TickSealer;
use crate::{Schedule, Shape, get_route};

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
    socket: SocketIndex,
    destination: SocketAddr,
    datagram_size: usize,
    range: Range<usize>,
    /// Present if the datagrams are plaintext.
    sealer: Option<TickSealer>,
}

/// Holds what a frontend has written for its clients in one batch, and sends each link's part at that link's offset.
///
/// The offset is a secret hash of the client's route, so it stays the same and clients cannot choose to share one.
pub struct ClientPacer {
    offset_count: u32,
    spacing: Duration,
    max_lateness: Duration,
    hash_multiplier: u64,
    /// What has been written since the last call of [`Self::schedule_batch`].
    written_bytes: Vec<u8>,
    /// The batch of that call, which send threads read, and the one before, whose allocation the next one takes.
    scheduled_bytes: [Arc<Vec<u8>>; 2],
    ticks: Vec<HeldTick>,
    /// The send time and the index of each of `ticks` that is scheduled and not sent, in the order of time.
    send_order: VecDeque<(Time, usize)>,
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
            written_bytes: Vec::new(),
            scheduled_bytes: Default::default(),
            ticks: Vec::new(),
            send_order: VecDeque::new(),
        }
    }

    /// Holds the plaintext that `write` puts into a zeroed buffer of `shape`, and seals it when it is due.
    pub(crate) fn hold_plaintext(
        &mut self,
        socket: SocketIndex,
        destination: SocketAddr,
        shape: Shape,
        write: impl FnOnce(&mut [u8]) -> TickSealer,
    ) {
        let sealer = write(self.allocate_datagrams(socket, destination, shape.datagram_size, shape.datagram_count));
        self.ticks.last_mut().expect("the allocation adds a tick").sealer = Some(sealer);
    }

    /// Gives the datagrams that were written since the previous batch was sent their offsets from `batch_time`.
    pub fn schedule_batch(&mut self, batch_time: Time) {
        for (index, tick) in self.ticks.iter().enumerate() {
            let route = get_route(&self.written_bytes[tick.range.clone()]).unwrap_or_default();
            let hash = u64::from(route).wrapping_mul(self.hash_multiplier) >> 32;
            let offset = self.spacing * ((hash * u64::from(self.offset_count)) >> 32) as u32;
            self.send_order.push_back((batch_time + offset, index));
        }
        self.send_order.make_contiguous().sort_by_key(|&(send_time, _)| send_time);
        self.scheduled_bytes.swap(0, 1);
        let free_bytes =
            std::mem::replace(&mut self.scheduled_bytes[0], std::mem::take(&mut self.written_bytes).into());
        self.written_bytes = Arc::into_inner(free_bytes).unwrap_or_default();
        self.written_bytes.clear();
    }

    /// Returns the time at which the next datagram is due.
    pub fn get_next_deadline(&self) -> Time {
        self.send_order.front().map_or(Time::MAX, |&(send_time, _)| send_time)
    }

    /// Sends the datagrams that are due at `now`.
    pub fn send_due_datagrams(&mut self, now: Time, output: &mut dyn Transmit) {
        while let Some((send_time, index)) = self.send_order.pop_front_if(|(send_time, _)| *send_time <= now) {
            let find_later_tick = |distance| self.send_order.get(distance).map(|&(_, index)| &self.ticks[index]);
            find_later_tick(PREFETCH_COUNT).inspect(|tick| prefetch_value(*tick));
            let later_range = find_later_tick(PREFETCH_COUNT / 8).map_or(0..0, |tick| tick.range.clone());
            let HeldTick { socket, destination, datagram_size, ref range, ref mut sealer } = self.ticks[index];
            let (bytes, range, sealer) = (Arc::clone(&self.scheduled_bytes[0]), range.clone(), sealer.take());
            let datagram_count = range.len() / datagram_size;
            let write = move |buffer: &mut [u8]| {
                prefetch_value(&bytes[later_range]);
                buffer.copy_from_slice(&bytes[range]);
                if let Some(sealer) = sealer {
                    sealer.seal_datagrams(buffer);
                }
            };
            if now - send_time <= self.max_lateness {
                output.submit_datagrams(socket, destination, datagram_size, datagram_count, Box::new(write));
            }
        }
        if self.send_order.is_empty() {
            self.ticks.clear();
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
        assert!(self.send_order.is_empty(), "a batch is written before the previous one is sent");
        let start = self.written_bytes.len();
        let range = start..start + datagram_size * datagram_count;
        self.written_bytes.resize(range.end, 0);
        self.ticks.push(HeldTick { socket, destination, datagram_size, range, sealer: None });
        &mut self.written_bytes[start..]
    }
}
