//! Event counts for metrics.

/// Why a datagram, or the handshake message in it, was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DropCause {
    Malformed,
    UnknownSession,
    Replayed,
    Unauthenticated,
    WrongAddress,
    InvalidHandshake,
    Unauthorized,
    RateLimited,
    CapacityExceeded,
}

/// Dropped datagrams by cause, and handshake counts, since construction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct LinkCounters {
    /// Datagrams that were too short or had an unknown format.
    pub malformed: u64,
    /// Datagrams for a session or a peer that does not exist.
    pub unknown_session: u64,
    /// Datagrams whose counter was already accepted or was older than the replay window.
    pub replayed: u64,
    /// Datagrams with a wrong authentication tag.
    pub unauthenticated: u64,
    /// Datagrams from an address that is not the session's.
    pub wrong_address: u64,
    /// Handshake messages that Noise rejected.
    pub invalid_handshake: u64,
    /// Handshake messages whose credential did not name the expected peer.
    pub unauthorized: u64,
    /// Handshake messages beyond a CPU or fairness limit.
    pub rate_limited: u64,
    /// Datagrams that found the session table, the pending table or the reply queue full.
    pub capacity_exceeded: u64,
    /// Handshake messages for which Diffie-Hellman was computed.
    pub handshakes_computed: u64,
    /// Sessions that were established, rekeys included.
    pub handshakes_completed: u64,
}

impl LinkCounters {
    /// Returns each count with its name in metrics.
    pub fn list_events(&self) -> [(&'static str, u64); 11] {
        [
            ("malformed", self.malformed),
            ("unknown_session", self.unknown_session),
            ("replayed", self.replayed),
            ("unauthenticated", self.unauthenticated),
            ("wrong_address", self.wrong_address),
            ("invalid_handshake", self.invalid_handshake),
            ("unauthorized", self.unauthorized),
            ("rate_limited", self.rate_limited),
            ("capacity_exceeded", self.capacity_exceeded),
            ("handshakes_computed", self.handshakes_computed),
            ("handshakes_completed", self.handshakes_completed),
        ]
    }

    /// Returns the value of `result`, or counts its error.
    pub(crate) fn record_drop<T>(&mut self, result: Result<T, DropCause>) -> Option<T> {
        result.map_err(|cause| self.count_drop(cause)).ok()
    }

    pub(crate) fn count_drop(&mut self, cause: DropCause) {
        *match cause {
            DropCause::Malformed => &mut self.malformed,
            DropCause::UnknownSession => &mut self.unknown_session,
            DropCause::Replayed => &mut self.replayed,
            DropCause::Unauthenticated => &mut self.unauthenticated,
            DropCause::WrongAddress => &mut self.wrong_address,
            DropCause::InvalidHandshake => &mut self.invalid_handshake,
            DropCause::Unauthorized => &mut self.unauthorized,
            DropCause::RateLimited => &mut self.rate_limited,
            DropCause::CapacityExceeded => &mut self.capacity_exceeded,
        } += 1;
    }
}

/// The datagrams of one server link since its creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReceiveCounts {
    /// Authenticated datagrams.
    pub received: u64,
    /// Those, and the gaps between their counters.
    pub expected: u64,
}
