//! The limit on requests to addresses that only an operator has named, and that have never answered.
//!
//! To a client, a dead frontend and a third party's host are alike. Without a limit, a directory could aim every client's
//! requests at any host. The addresses of the client's file have none, since whoever ships that file chooses them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use blindlist_protocol::Directory;
use blindlist_runtime::Time;

/// The requests that may leave without a gap: those of two joins, or of one join and half an hour in `fleet`.
const BURST_REQUEST_COUNT: u32 = 128;
/// After those, one request may leave in this many ticks, which is also the longest wait for a frontend that returns.
const REFILL_TICK_COUNT: u32 = 16;

/// A token bucket for each member index. It lasts as long as the links, so no directory and no handshake refills it.
pub(super) struct UnverifiedRequestLimiter {
    /// The directory of the client's file.
    pub configured: Arc<Directory>,
    /// When each bucket is full again.
    full_times: [Time; 2],
}

impl UnverifiedRequestLimiter {
    pub fn new(configured: Arc<Directory>) -> Self {
        Self { configured, full_times: [Time(0); 2] }
    }

    pub fn is_configured(&self, address: SocketAddr) -> bool {
        self.configured.groups.iter().any(|group| group.frontends.contains(&address))
    }

    /// Returns whether a request to the unverified address of `member_index` may leave, and then counts it.
    pub fn take_token(&mut self, now: Time, member_index: usize, request_interval: Duration) -> bool {
        let refill_interval = REFILL_TICK_COUNT * request_interval;
        let full_time = self.full_times[member_index].max(now) + refill_interval;
        let has_token = full_time - now <= BURST_REQUEST_COUNT * refill_interval;
        if has_token {
            self.full_times[member_index] = full_time;
        }
        has_token
    }
}
