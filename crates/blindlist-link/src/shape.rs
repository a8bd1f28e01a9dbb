//! The fixed count and size of the datagrams that a link sends in every tick.

use blindlist_runtime::MAX_DATAGRAM_SIZE;

use crate::datagram::{DATAGRAM_OVERHEAD, MAX_TRAILER_SIZE};

/// The smallest datagram that holds every handshake message.
pub const MIN_DATAGRAM_SIZE: usize = DATAGRAM_OVERHEAD + MAX_TRAILER_SIZE;
/// What one more datagram costs, in bytes: its UDP and IP headers, and an allowance for per-datagram CPU time.
const DATAGRAM_COST: usize = 128;
/// The datagrams of one tick in one direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// UDP payload bytes in each datagram.
    pub datagram_size: usize,
    /// Datagrams in each tick.
    pub datagram_count: usize,
}

impl Shape {
    /// Returns the UDP payload bytes of one tick.
    pub fn get_total_size(&self) -> usize {
        self.datagram_size * self.datagram_count
    }

    /// Returns the value by which shapes are compared: the bytes of one tick, plus an allowance for each datagram.
    pub fn get_cost(&self) -> usize {
        (self.datagram_size + DATAGRAM_COST).saturating_mul(self.datagram_count)
    }

    pub(crate) fn assert_valid(&self) {
        assert!(
            (MIN_DATAGRAM_SIZE..=MAX_DATAGRAM_SIZE).contains(&self.datagram_size) && self.datagram_count > 0,
            "{self:?} needs a positive datagram_count and a datagram_size in {MIN_DATAGRAM_SIZE}..={MAX_DATAGRAM_SIZE}"
        );
    }
}
