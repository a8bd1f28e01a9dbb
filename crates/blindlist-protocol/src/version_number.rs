//! The layout of version numbers.
//!
//! The first number of a [history](crate::HistoryScope) is its serial times 2^40, and the later ones are consecutive.
//! History 0 counts from 1. In data of a release before 0.3.0 its numbers may also jump to a multiple of 2^16, within
//! the 2^47 numbers of the generation. Up to serial 8,191 every number is below 2^53, so JSON represents it exactly.

use crate::Generation;

const SERIAL_SHIFT: u32 = 40;
const SERIALS_PER_GENERATION: u32 = 128;
const GENERATION_COUNT: u32 = 64;
const START_NUMBER_MULTIPLE: u64 = 1 << 16;
const MIN_START_NUMBER: u64 = 1 << 32;
/// A version whose number is not its parent's plus 1 is at least this far above every earlier one.
pub const MIN_RESTORE_DISTANCE: u64 = START_NUMBER_MULTIPLE / 2;

/// Returns the number of the first version that the history `serial` saves, or 0 for history 0.
pub fn get_first_number(serial: u16) -> u64 {
    u64::from(serial) << SERIAL_SHIFT
}

/// Returns whether a version with `number` may have a parent other than `number - 1`.
pub fn is_start_number(number: u64) -> bool {
    number >= MIN_START_NUMBER && number.is_multiple_of(START_NUMBER_MULTIPLE)
}

/// Returns whether a successor of the version `parent_number` may have `number`. The first version's parent is 0.
pub fn is_successor_number(parent_number: u64, number: u64) -> bool {
    number > parent_number && (number - 1 == parent_number || is_start_number(number))
}

impl Generation {
    /// Returns the lowest serial of a restore. Its numbers exceed all those of history 0.
    pub fn get_min_history_serial(&self) -> u16 {
        ((self.number.saturating_sub(1) % GENERATION_COUNT + 1) * SERIALS_PER_GENERATION) as u16
    }
}
