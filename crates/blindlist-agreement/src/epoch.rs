//! The layout of epochs, and which epochs a publisher key may sign.
//!
//! An epoch is a counter, then the publisher's index, then random bits that tell its processes apart. The counter is
//! at least the Unix time, so a later start nearly always exceeds even an epoch that no answering store has seen. It is
//! at most the `not_after` of the key's delegation, so a key with a longer delegation exceeds whatever a stolen one signs.

use blindlist_protocol::Delegated;
use blindlist_protocol::messages::replication::Ballot;
use blindlist_runtime::Random;

const RANDOM_BITS: u32 = 28;
const INDEX_BITS: u32 = 2;
const COUNTER_SHIFT: u32 = RANDOM_BITS + INDEX_BITS;
/// Leaves half of the counter's range to the increments after a start with a wrong clock.
const MAX_CLOCK_COUNTER: u64 = 1 << (63 - COUNTER_SHIFT);

/// Returns the index of the publisher that has drawn `epoch`.
pub fn get_publisher_index(epoch: u64) -> u32 {
    (epoch >> RANDOM_BITS) as u32 % (1 << INDEX_BITS)
}

/// Returns the lowest `not_after` of a delegation whose key may sign `epoch`.
pub(crate) fn get_counter(epoch: u64) -> u64 {
    epoch >> COUNTER_SHIFT
}

/// Returns an epoch of the publisher `index` above `highest`, unless the counter would overflow.
pub(crate) fn draw_epoch(highest: u64, index: u32, unix_seconds: u64, random: &mut dyn Random) -> Option<u64> {
    let counter = (get_counter(highest) + 1).max(unix_seconds.min(MAX_CLOCK_COUNTER));
    Some(
        counter.checked_mul(1 << COUNTER_SHIFT)?
            | u64::from(index) << RANDOM_BITS
            | random.next_below(1 << RANDOM_BITS),
    )
}

/// Returns whether the key that signed `ballot` may sign its epoch.
pub fn is_within_delegation(ballot: &Delegated<Ballot>) -> bool {
    get_counter(ballot.get_unverified().epoch) <= ballot.get_not_after()
}
