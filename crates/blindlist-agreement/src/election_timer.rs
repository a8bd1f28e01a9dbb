//! When a publisher without an epoch draws one. [The agreement](crate) decides whether it leads.

use std::time::Duration;

use blindlist_runtime::Time;

use crate::epoch::get_publisher_index;
use crate::{Report, View};

const MIN_RANK_DELAY: Duration = Duration::from_secs(5);
/// A publisher that is elected although it is impaired had no better standby. It tries them again after this time.
const MIN_IMPAIRED_TERM: Duration = Duration::from_mins(5);

/// Why a publisher may draw an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// The stores have heard no working leader for long enough.
    Succession,
    /// A write waits, and the leader may be working.
    Write,
}

impl Turn {
    /// Returns whether the stores in `view` can elect a candidate that knows `known_epoch` and holds the version `saved`.
    ///
    /// A store that restarts between a fence and its election can learn from no leader what it has voted for, and waits
    /// for both other stores of its operator. So only six voters, which write and hear their links, depose a working leader.
    pub fn is_winnable(self, view: &View, known_epoch: u64, saved: u64) -> bool {
        let lacks_leader = view.lacks_leader(known_epoch);
        let is_working =
            |store: &Report| view.is_voter(store) && store.state.saved >= saved && (store.has_leader || lacks_leader);
        view.has_voter_quorums()
            && match self {
                Self::Succession => lacks_leader,
                Self::Write => view.stores.iter().flatten().all(|store| store.as_ref().is_some_and(is_working)),
            }
    }
}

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

    /// Returns this publisher's turn to succeed the one of `known_epoch`, if it has one.
    ///
    /// A restarted leader is first and does not wait, and the higher indices follow it in a cycle. Impaired ones follow all others.
    /// One that `has_write` waits only for a new leader's first version, whose epoch is `saved_epoch`, so that two writers both advance.
    pub fn poll_turn(
        &mut self,
        view: &View,
        known_epoch: u64,
        saved_epoch: u64,
        has_write: bool,
        now: Time,
    ) -> Option<Turn> {
        let is_vacant = view.has_voter_quorums() && view.lacks_leader(known_epoch);
        self.observation.take_if(|(observed, _)| *observed != (known_epoch, is_vacant));
        let age = now - self.observation.get_or_insert(((known_epoch, is_vacant), now)).1;
        let count = u32::from(view.publisher_count);
        let rank = (self.index + count - get_publisher_index(known_epoch) % count) % count
            + count * u32::from(self.is_impaired);
        if is_vacant && age >= self.rank_delay * if has_write { rank.min(1) } else { rank } {
            return Some(Turn::Succession);
        }
        (has_write && (saved_epoch >= known_epoch || age >= self.rank_delay)).then_some(Turn::Write)
    }
}
