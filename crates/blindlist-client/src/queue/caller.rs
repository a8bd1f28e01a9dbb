//! One caller's lookups and cache.

use std::collections::{HashMap, VecDeque};

use blindlist_runtime::Time;
use blindlist_table::PartialRecord;

/// The SHA-256 of an expression.
pub(crate) type Hash = [u8; 32];

/// A verified answer: what has arrived of the record, or `None` if the expression is not listed.
pub(crate) type Answer = Option<Box<PartialRecord>>;

/// Returns whether `answer` is a threat whose detail needs further stripes. No result has the detail of an exception.
pub(super) fn needs_detail(answer: &Answer) -> bool {
    answer.as_ref().is_some_and(|record| record.kind().threat_type().is_some() && record.missing_chunks() != 0)
}

pub(super) type AnswerCache = [HashMap<LookupTarget, Answer>; 2];

/// What one slot looks for. It is planned again for each version, since records move between sub-tables.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct LookupTarget {
    pub hash: Hash,
    /// The only sub-table that a located slot reads. A paired slot reads both, and has 0.
    pub subtable: u8,
}

/// A check that waits for a lookup.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Waiter {
    pub check_serial: u64,
    /// A check that has restarted ignores the lookups of its earlier attempts.
    pub attempt: u32,
}

#[derive(Default)]
pub(crate) struct Caller {
    /// The lookups of the current version that wait for a slot.
    pub queue: VecDeque<LookupTarget>,
    /// The waiters of each queued or sent lookup, by version number and target.
    pub waiters: HashMap<(u64, LookupTarget), Vec<Waiter>>,
    /// The total weight of the caller's unfinished checks.
    pub check_weight: usize,
    /// The most lookups that a new version can make one of its queued checks repeat.
    pub repeat_count: usize,
    pub last_used: Time,
    /// Answers of the current version. When the first map is full it replaces the second.
    cache: AnswerCache,
}

impl Caller {
    pub fn get_cached_answer(&self, target: &LookupTarget) -> Option<&Answer> {
        self.cache.iter().find_map(|answers| answers.get(target))
    }

    pub fn cache_answer(&mut self, target: LookupTarget, answer: Answer, capacity: usize) {
        if self.cache[0].len() >= capacity / 2 {
            self.cache.swap(0, 1);
            self.cache[0].clear();
        }
        if capacity > 1 {
            self.cache[0].insert(target, answer);
        }
    }

    pub fn take_cache(&mut self) -> AnswerCache {
        std::mem::take(&mut self.cache)
    }

    /// Adds `waiter` to the lookup of `target`, which is queued unless it is already queued or sent.
    pub fn add_waiter(&mut self, version: u64, target: LookupTarget, waiter: Waiter) {
        if !self.waiters.contains_key(&(version, target)) {
            // A restarted check keeps its deadline, so it precedes the later ones.
            let is_earlier = |&queued: &LookupTarget| {
                let first = self.waiters.get(&(version, queued)).and_then(|waiters| waiters.first());
                first.is_none_or(|first| first.check_serial <= waiter.check_serial)
            };
            self.queue.insert(self.queue.iter().rposition(is_earlier).map_or(0, |index| index + 1), target);
        }
        self.waiters.entry((version, target)).or_default().push(waiter);
    }

    /// Returns the serial of the oldest check that waits for the first queued lookup.
    pub fn get_first_serial(&self, version: u64) -> Option<u64> {
        Some(self.waiters.get(&(version, *self.queue.front()?))?.first()?.check_serial)
    }

    /// Applies `prune` to the waiters of each queued lookup, and forgets the lookups that nobody else waits for.
    pub fn prune_queue(&mut self, version: u64, prune: impl Fn(&mut Vec<Waiter>)) {
        self.queue.retain(|&target| {
            let waiters = self.waiters.entry((version, target)).or_default();
            prune(waiters);
            !waiters.is_empty() || self.waiters.remove(&(version, target)).is_none()
        });
    }

    /// Empties the queue and returns the waiters of its lookups.
    pub fn drain_queue(&mut self, version: u64) -> Vec<Waiter> {
        self.queue.drain(..).filter_map(|target| self.waiters.remove(&(version, target))).flatten().collect()
    }
}
