//! Bounds the requests that the agent holds until their results are written.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Condvar, Mutex, PoisonError};

use blindlist_api::agent_api::{MAX_PENDING_BYTES, MAX_PENDING_CHECKS};
use blindlist_runtime::lock;

/// The bytes of requests that all connections together may hold, apart from their guaranteed ones.
const MAX_SHARED_BYTES: usize = 64 << 20;
/// The bytes that a connection may always hold, so that long URLs on other connections do not cause it refusals.
/// Its short requests may hold as many whatever its long ones hold.
const GUARANTEED_BYTES: usize = 256 << 10;

#[derive(Default)]
struct Usage {
    request_count: usize,
    byte_count: usize,
    /// The part of `byte_count` that short requests hold.
    short_byte_count: usize,
    is_closed: bool,
}

/// The unanswered requests of one connection.
pub(super) struct Backlog<'a> {
    /// The sum of `byte_count` over all connections.
    total_byte_count: &'a AtomicUsize,
    usage: Mutex<Usage>,
    usage_changed: Condvar,
}

impl<'a> Backlog<'a> {
    pub fn new(total_byte_count: &'a AtomicUsize) -> Self {
        Self { total_byte_count, usage: Mutex::default(), usage_changed: Condvar::new() }
    }

    /// Blocks until the connection is below its limits, so a peer that does not read its results is not read either.
    pub fn reserve_request(&self) -> io::Result<Reservation<'_>> {
        self.reserve_below(MAX_PENDING_CHECKS, MAX_PENDING_BYTES)
    }

    /// Like [`reserve_request`](Self::reserve_request), but it never waits for a check to end.
    pub fn reserve_command(&self) -> io::Result<Reservation<'_>> {
        self.reserve_below(MAX_PENDING_CHECKS + 1, usize::MAX)
    }

    fn reserve_below(&self, request_count: usize, byte_count: usize) -> io::Result<Reservation<'_>> {
        let is_blocked = |usage: &mut Usage| {
            !usage.is_closed && (usage.request_count >= request_count || usage.byte_count >= byte_count)
        };
        let mut usage =
            self.usage_changed.wait_while(lock(&self.usage), is_blocked).unwrap_or_else(PoisonError::into_inner);
        if usage.is_closed {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        usage.request_count += 1;
        Ok(Reservation { backlog: self, byte_count: 0, is_short: false })
    }

    /// Makes every current and later call of [`reserve_request`](Self::reserve_request) fail.
    pub fn close(&self) {
        lock(&self.usage).is_closed = true;
        self.usage_changed.notify_one();
    }
}

/// One request's share of a [`Backlog`], released on drop.
pub(super) struct Reservation<'a> {
    backlog: &'a Backlog<'a>,
    byte_count: usize,
    is_short: bool,
}

impl Reservation<'_> {
    /// Like [`try_grow`](Self::try_grow), for all `byte_count` bytes of a short request.
    pub fn try_hold_short_request(&mut self, byte_count: usize) -> bool {
        self.is_short = true;
        self.try_grow(byte_count)
    }

    /// Adds `byte_count` bytes. Returns `false` instead of waiting for other connections, whose peers may be stopped.
    pub fn try_grow(&mut self, byte_count: usize) -> bool {
        let mut usage = lock(&self.backlog.usage);
        let held_count = if self.is_short { usage.short_byte_count } else { usage.byte_count };
        let is_guaranteed = held_count + byte_count <= GUARANTEED_BYTES;
        let add_bytes = |total| Some(total + byte_count).filter(|&total| is_guaranteed || total <= MAX_SHARED_BYTES);
        let is_reserved =
            self.backlog.total_byte_count.try_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).is_ok();
        if is_reserved {
            usage.byte_count += byte_count;
            usage.short_byte_count += byte_count * usize::from(self.is_short);
            self.byte_count += byte_count;
        }
        is_reserved
    }

    pub fn release_bytes(&mut self) {
        let byte_count = std::mem::take(&mut self.byte_count);
        self.backlog.total_byte_count.fetch_sub(byte_count, Ordering::Relaxed);
        let mut usage = lock(&self.backlog.usage);
        usage.byte_count -= byte_count;
        usage.short_byte_count -= byte_count * usize::from(self.is_short);
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.release_bytes();
        lock(&self.backlog.usage).request_count -= 1;
        self.backlog.usage_changed.notify_one();
    }
}
