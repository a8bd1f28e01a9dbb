//! When a publisher without an epoch draws one. [The agreement](crate) decides whether it leads.

use std::time::Duration;

use blindlist_runtime::Time;

use crate::View;
use crate::epoch::get_publisher_index;

const MIN_RANK_DELAY: Duration = Duration::from_secs(5);
/// A publisher that is elected although it is impaired had no better standby. It tries them again after this time.
const MIN_IMPAIRED_TERM: Duration = Duration::from_mins(5);

/// Gives the publishers their turns to succeed a leader.
pub struct ElectionTimer {
    index: u32,
    /// For how long each publisher leaves the succession to the one before it.
    rank_delay: Duration,
    /// The highest known epoch, whether the stores do not hear its publisher, and since when both are so.
    observation: Option<((u64, bool), Time)>,
    /// Whether the publisher can write versions, but may be unable to import feeds.
    pub is_impaired: bool,
    /// From when an impaired leader yields.
    yield_time: Time,
}

impl ElectionTimer {
    /// Returns the timer of the publisher `index`. Stores take a peer for dead after `silence_timeout`.
    pub fn new(index: u32, silence_timeout: Duration) -> Self {
        Self {
            index,
            rank_delay: silence_timeout.max(MIN_RANK_DELAY),
            observation: None,
            is_impaired: false,
            yield_time: Time::default(),
        }
    }

    /// Records that the publisher has drawn an epoch.
    pub fn start_term(&mut self, now: Time) {
        self.yield_time = if self.is_impaired { now + MIN_IMPAIRED_TERM } else { now };
    }

    /// Returns whether a leader asks the standbys to take over. It keeps leading until one does.
    pub fn should_yield(&self, now: Time) -> bool {
        self.is_impaired && now >= self.yield_time
    }

    /// Returns whether it is this publisher's turn to succeed the one of `known_epoch`.
    ///
    /// A restarted leader is first and does not wait, and the higher indices follow it in a cycle. Impaired ones follow all others.
    /// One that `has_write` waits only for a new leader's first version, whose epoch is `saved_epoch`, so that two writers both advance.
    pub fn poll_turn(&mut self, view: &View, known_epoch: u64, saved_epoch: u64, has_write: bool, now: Time) -> bool {
        let is_vacant = view.has_voter_quorums() && view.lacks_leader(known_epoch);
        self.observation.take_if(|(observed, _)| *observed != (known_epoch, is_vacant));
        let age = now - self.observation.get_or_insert(((known_epoch, is_vacant), now)).1;
        let count = u32::from(view.publisher_count);
        let rank = (self.index + count - get_publisher_index(known_epoch) % count) % count
            + count * u32::from(self.is_impaired);
        is_vacant && age >= self.rank_delay * rank
            || has_write && (saved_epoch >= known_epoch || age >= self.rank_delay)
    }
}
