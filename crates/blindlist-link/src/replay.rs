//! The anti-replay window of RFC 6479.

/// Remembers which of the latest `64 * (WORD_COUNT - 1)` counters were accepted.
pub(crate) struct ReplayWindow<const WORD_COUNT: usize> {
    /// One more than the highest accepted counter.
    next_counter: u64,
    words: [u64; WORD_COUNT],
}

impl<const WORD_COUNT: usize> ReplayWindow<WORD_COUNT> {
    const SIZE: u64 = 64 * (WORD_COUNT as u64 - 1);

    pub(crate) fn new() -> Self {
        Self { next_counter: 0, words: [0; WORD_COUNT] }
    }

    /// Returns the counters after the highest accepted one, up to and including `counter`.
    pub(crate) fn count_new_counters(&self, counter: u64) -> u64 {
        counter.saturating_add(1).saturating_sub(self.next_counter)
    }

    /// Returns whether `counter` is above every accepted counter.
    pub(crate) fn is_newest(&self, counter: u64) -> bool {
        counter >= self.next_counter
    }

    /// Returns whether `counter` may be accepted.
    pub(crate) fn is_fresh(&self, counter: u64) -> bool {
        if self.is_newest(counter) {
            return counter != u64::MAX;
        }
        self.next_counter - counter <= Self::SIZE
            && self.words[Self::get_index(counter / 64)] >> (counter % 64) & 1 == 0
    }

    /// Records the fresh and authenticated `counter`.
    pub(crate) fn insert_counter(&mut self, counter: u64) {
        if self.is_newest(counter) {
            for word in (self.next_counter.div_ceil(64)..=counter / 64).take(WORD_COUNT) {
                self.words[Self::get_index(word)] = 0;
            }
            self.next_counter = counter + 1;
        }
        self.words[Self::get_index(counter / 64)] |= 1 << (counter % 64);
    }

    fn get_index(word: u64) -> usize {
        (word % WORD_COUNT as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use blindlist_runtime::{Random, SeededRandom};

    use super::*;

    #[test]
    fn window_matches_set_of_accepted_counters() {
        let mut random = SeededRandom::new(1);
        let mut window = ReplayWindow::<4>::new();
        let mut accepted = BTreeSet::new();
        for step in 0..200_000 {
            let next_counter = accepted.last().map_or(0, |last| last + 1);
            let max_jump = if step % 500 == 0 { 2_000 } else { 5 };
            let counter = (next_counter + random.next_below(max_jump)).saturating_sub(random.next_below(260));
            let expected = !accepted.contains(&counter) && counter + 192 >= next_counter;
            assert_eq!(window.is_fresh(counter), expected, "counter={counter} next_counter={next_counter}");
            if expected {
                window.insert_counter(counter);
                accepted.insert(counter);
            }
        }
        assert!(!window.is_fresh(u64::MAX));
    }
}
