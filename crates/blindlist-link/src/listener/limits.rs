//! The limits of a listener, and those that follow from them.

use std::time::Duration;

/// The lowest rate of [`ListenerLimits::new`], so that a small deployment admits a burst of new clients.
const MIN_HANDSHAKES_PER_SECOND: u32 = 2000;
/// Added to a client's tick for the round trip, the handshake queue and the client's scheduling.
const HANDSHAKE_TIMEOUT_MARGIN: Duration = Duration::from_secs(5);

/// Bounds on a listener's memory and CPU time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListenerLimits {
    /// Open sessions. Every [`SessionId::index`](crate::SessionId::index) is below it.
    pub max_sessions: usize,
    /// The sustained rate of Diffie-Hellman handshakes, rekeys included. Hellos without a cookie may use half of it.
    pub handshakes_per_second: u32,
    /// The longest tick of a client link.
    pub client_interval: Duration,
}

impl ListenerLimits {
    /// Returns limits under which `client_count` clients all reconnect within one `client_interval`, without cookies.
    ///
    /// An interval below one second counts as one second.
    pub fn new(client_count: usize, spare_session_count: usize, client_interval: Duration) -> Self {
        let reconnections_per_second = (client_count as f64 / client_interval.as_secs_f64().max(1.0)).ceil() as u32;
        Self {
            max_sessions: client_count + spare_session_count,
            handshakes_per_second: reconnections_per_second.saturating_mul(2).max(MIN_HANDSHAKES_PER_SECOND),
            client_interval,
        }
    }

    /// Returns how long a cookie awaits the client's next datagram.
    pub(super) fn get_handshake_timeout(&self) -> Duration {
        self.client_interval * 5 / 4 + HANDSHAKE_TIMEOUT_MARGIN
    }

    /// Returns how long a pending session awaits the client's second request, since the first may be lost.
    ///
    /// The pending table has no limit of its own that a flood could fill: the handshake rate and this timeout bound it.
    pub(super) fn get_pending_timeout(&self) -> Duration {
        self.get_handshake_timeout() + self.client_interval
    }

    /// Returns the most cookie replies of one tick.
    pub(super) fn get_max_cookie_replies(&self) -> usize {
        (self.handshakes_per_second as usize / 4).max(1 << 14)
    }
}
