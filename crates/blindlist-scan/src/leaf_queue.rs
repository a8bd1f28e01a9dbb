//! Divides the leaves of one block of keys among threads, by work stealing.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

/// Joining a block costs as much as two leaves, so a thread joins only if another has this many left.
const MIN_JOIN_LEAF_COUNT: usize = 6;

/// The leaves that no thread has started.
///
/// Each thread takes single leaves from the start of its own range: consecutive leaves share tree nodes and are
/// prefetched, and a thread that is descheduled delays only one leaf.
pub(crate) struct LeafQueue {
    /// All leaves, until the first thread joins.
    unowned: Mutex<Option<Range<usize>>>,
    ranges: Vec<ThreadRange>,
}

/// The alignment prevents false sharing.
#[derive(Default)]
#[repr(align(128))]
struct ThreadRange(Mutex<Range<usize>>);

impl LeafQueue {
    pub fn new(leaves: Range<usize>, thread_count: usize) -> Self {
        Self { unowned: Mutex::new(Some(leaves)), ranges: (0..thread_count).map(|_| ThreadRange::default()).collect() }
    }

    /// Returns the leaves for `thread_index`, which must exhaust the iterator, or `None` if too few are left.
    pub fn join(&self, thread_index: usize) -> Option<impl Iterator<Item = usize>> {
        // The lock is held until the range is stored, so that the next thread to join finds leaves to steal.
        let mut unowned = lock(&self.unowned);
        let range = unowned.take().or_else(|| self.steal_leaves(MIN_JOIN_LEAF_COUNT))?;
        let own_range = &self.ranges[thread_index].0;
        *lock(own_range) = range;
        Some(std::iter::from_fn(move || {
            loop {
                if let Some(leaf) = lock(own_range).next() {
                    return Some(leaf);
                }
                let stolen = self.steal_leaves(1)?;
                *lock(own_range) = stolen;
            }
        }))
    }

    /// Removes the second half of the longest range, if that has at least `min_length` leaves.
    fn steal_leaves(&self, min_length: usize) -> Option<Range<usize>> {
        let mut longest = lock(&self.ranges.iter().max_by_key(|range| lock(&range.0).len())?.0);
        let middle = longest.start + longest.len() / 2;
        (longest.len() >= min_length).then(|| middle..std::mem::replace(&mut longest.end, middle))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another scan thread panicked")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_thread_delays_only_its_current_leaf() {
        let queue = LeafQueue::new(10..110, 3);
        let mut stalled = queue.join(0).unwrap();
        assert_eq!(stalled.next(), Some(10));
        let mut leaves: Vec<usize> = queue.join(1).unwrap().collect();
        leaves.sort_unstable();
        assert_eq!(leaves, Vec::from_iter(11..110));
        assert!(queue.join(2).is_none());
        assert_eq!(stalled.next(), None);
    }

    #[test]
    fn concurrent_threads_take_each_leaf_once() {
        for (leaf_count, thread_count) in [(1, 4), (5, 2), (7, 3), (2048, 8), (100_000, 16)] {
            let queue = &LeafQueue::new(3..3 + leaf_count, thread_count);
            let mut leaves: Vec<usize> = std::thread::scope(|scope| {
                let take_leaves = |index| scope.spawn(move || Vec::from_iter(queue.join(index).into_iter().flatten()));
                let threads: Vec<_> = (0..thread_count).map(take_leaves).collect();
                threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
            });
            leaves.sort_unstable();
            assert_eq!(leaves, Vec::from_iter(3..3 + leaf_count), "thread_count={thread_count}");
        }
    }
}
