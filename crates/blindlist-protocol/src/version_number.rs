//! The layout of version numbers, which lets one number name one list across restores and generations.
//!
//! | Bits | Contents |
//! |---|---|
//! | 47 to 52 | The generation's number less 1, modulo 64 |
//! | 16 to 46 | The seconds from 2025 to the last restore, or 0 |
//! | 0 to 15 | The versions since. They carry into the seconds, which pass far faster than that |
//!
//! Every number is below 2^53, so JSON and Prometheus represent it exactly.

use crate::Generation;

const SEQUENCE_BITS: u32 = 16;
const GENERATION_SHIFT: u32 = 47;
const GENERATION_COUNT: u64 = 64;
/// 2025-01-01.
const START_UNIX_SECONDS: u64 = 1_735_689_600;
/// Leaves an eighth of the seconds to the restores that follow one with a wrong clock.
const MAX_CLOCK_SECONDS: u64 = 7 << 28;
/// A history that counts from 1 stays below this number, and every other one starts at or above it.
const MIN_START_NUMBER: u64 = 1 << 32;
/// A restore skips at least this many numbers above the highest known one.
pub const MIN_RESTORE_DISTANCE: u64 = 1 << (SEQUENCE_BITS - 1);
/// The numbers that a restore skips if the clocks give no bound. They last for 40 years at a version in five minutes.
const FALLBACK_DISTANCE: u64 = 1 << 22;

/// Returns whether a version with `number` may have a parent other than `number - 1`.
pub fn is_start_number(number: u64) -> bool {
    number >= MIN_START_NUMBER && number.is_multiple_of(1 << SEQUENCE_BITS)
}

/// Returns whether a successor of the version `parent_number` may have `number`. The first version's parent is 0.
pub fn is_successor_number(parent_number: u64, number: u64) -> bool {
    number > parent_number && (number - 1 == parent_number || is_start_number(number))
}

/// Returns the part of `number` that every restore increases.
pub fn get_restore_prefix(number: u64) -> u64 {
    if number < MIN_START_NUMBER { 0 } else { number >> SEQUENCE_BITS }
}

impl Generation {
    /// Returns the number of the generation's first version, which is 1 in generation 1.
    pub fn get_first_version_number(&self) -> u64 {
        self.get_base_number().max(1)
    }

    /// Returns the number at which a restore at `unix_seconds` continues, if the clocks were always correct.
    pub fn get_clock_number(&self, unix_seconds: u64) -> u64 {
        let seconds = unix_seconds.saturating_sub(START_UNIX_SECONDS).min(MAX_CLOCK_SECONDS);
        self.get_base_number() + (seconds << SEQUENCE_BITS).max(MIN_START_NUMBER)
    }

    /// Returns the number at which a restore at `unix_seconds` continues. `highest_number` is the highest known one.
    ///
    /// If that is ahead of the clock, the time since the backup's `issue_time` separates two restores of one backup.
    pub fn select_restore_number(&self, highest_number: u64, issue_time: u64, unix_seconds: u64) -> u64 {
        let clock_number = self.get_clock_number(unix_seconds);
        if clock_number >= highest_number + MIN_RESTORE_DISTANCE {
            return clock_number;
        }
        let age_distance = clock_number.saturating_sub(self.get_clock_number(issue_time));
        let max_distance = self.get_clock_number(u64::MAX).saturating_sub(highest_number);
        (highest_number + age_distance.min(max_distance) + FALLBACK_DISTANCE).next_multiple_of(1 << SEQUENCE_BITS)
    }

    fn get_base_number(&self) -> u64 {
        (u64::from(self.number.saturating_sub(1)) % GENERATION_COUNT) << GENERATION_SHIFT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeploymentSpec, Profile};

    const UNIX_SECONDS: u64 = 1_800_000_000;

    fn create_generation(number: u32) -> Generation {
        Generation { number, ..DeploymentSpec::new(Profile::Small, 100).unwrap().generation }
    }

    #[test]
    fn restores_stay_between_the_highest_number_and_the_next_generation_with_any_clock() {
        assert_eq!(create_generation(1).get_first_version_number(), 1);
        for (number, limit) in [(1, create_generation(2).get_first_version_number()), (64, 1 << 53)] {
            let generation = create_generation(number);
            let mut highest = generation.get_first_version_number();
            assert!(is_successor_number(0, highest));
            for unix_seconds in [0, 0, UNIX_SECONDS, UNIX_SECONDS, 0, u64::MAX, u64::MAX, UNIX_SECONDS] {
                let restored = generation.select_restore_number(highest, 0, unix_seconds);
                assert!(is_successor_number(highest, restored), "unix_seconds={unix_seconds}");
                assert!((highest + MIN_RESTORE_DISTANCE..limit).contains(&restored), "unix_seconds={unix_seconds}");
                assert!(get_restore_prefix(restored) > get_restore_prefix(highest));
                highest = restored + 70_000;
            }
        }
    }

    #[test]
    fn later_restore_of_one_backup_exceeds_the_earlier_one_without_knowing_it() {
        let generation = create_generation(1);
        for backup_number in [5, generation.get_clock_number(UNIX_SECONDS + 1_000_000)] {
            let [first, second] =
                [10, 11].map(|age| generation.select_restore_number(backup_number, UNIX_SECONDS, UNIX_SECONDS + age));
            assert!(second >= first + MIN_RESTORE_DISTANCE, "backup_number={backup_number}");
        }
    }
}
