//! The order of two times whose digits have several readings.

use crate::entry::{Notation, RowTime};

/// The index of the day and of the month in `DDMM…` and in `MMDD…`.
const FIELD_INDICES: [(usize, usize); 2] = [(0, 2), (2, 0)];

/// The times of a file that decide whether they may be dates.
const SAMPLE_TIME_COUNT: usize = 1000;

/// The highest last field of a date with ten digits. It is the minute or the hour, and may be rounded up.
const MAX_LAST_FIELD: u64 = 60;

/// Compares the times of one file. `3101260900` is a Unix time, but also 31 January 2026 at 09:00.
pub(crate) struct TimeOrder {
    /// Whether at least half of the times, and of the distinct ones, are such dates too. Few Unix times are.
    has_date_readings: bool,
}

impl TimeOrder {
    pub fn new(times: impl Iterator<Item = RowTime>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        let has_date_majority = are_most_dates(&times);
        times.dedup();
        Self { has_date_readings: has_date_majority && are_most_dates(&times) }
    }

    /// Returns whether `earlier` precedes `later` in every reading that is valid for both.
    pub fn is_certainly_earlier(&self, earlier: RowTime, later: RowTime) -> bool {
        let has_reversed_dates = || {
            let mut readings = list_date_readings(earlier).into_iter().zip(list_date_readings(later));
            readings.any(|(earlier, later)| earlier.zip(later).is_some_and(|(earlier, later)| earlier >= later))
        };
        earlier.0 == later.0 && earlier < later && !(self.has_date_readings && has_reversed_dates())
    }
}

/// Returns whether at least half of an evenly spaced sample of the sorted `times` can be read as dates.
fn are_most_dates(times: &[RowTime]) -> bool {
    let is_date =
        |time: &RowTime| list_date_readings(*time).iter().any(Option::is_some) && !counts_seconds(times, *time);
    let sample = times.iter().step_by(times.len() / SAMPLE_TIME_COUNT + 1).copied();
    let (dates, others): (Vec<_>, Vec<_>) = sample.partition(is_date);
    dates.len() >= others.len()
}

/// Returns whether one of the sorted `times` differs from `number` only by a last field that no date has.
/// Consecutive seconds share their first eight digits, and so would all count as dates.
fn counts_seconds(times: &[RowTime], (notation, number): RowTime) -> bool {
    let find_index = |field| times.partition_point(|time| *time <= (notation, number / 100 * 100 + field));
    notation == Notation::UnixSeconds && find_index(MAX_LAST_FIELD) < find_index(99)
}

/// Returns a sort key for each reading of `time` that starts with the day or month and has a year of two or four digits.
fn list_date_readings((notation, number): RowTime) -> Vec<Option<[u64; 4]>> {
    // A number loses the leading zero of its day or month.
    let width = match notation {
        Notation::UnixSeconds if number % 100 > MAX_LAST_FIELD => return Vec::new(),
        Notation::UnixSeconds => 10,
        Notation::Number { digit_count: digit_count @ (13 | 16 | 19) } => usize::from(digit_count) + 1,
        Notation::Number { .. } | Notation::Iso => return Vec::new(),
    };
    let digits = format!("{number:0width$}");
    let parse_field = |index: usize, size: usize| digits[index..][..size].parse::<u64>().ok();
    let read_date = |(day_index, month_index), year_size| {
        let day = parse_field(day_index, 2).filter(|day| (1..=31).contains(day))?;
        let month = parse_field(month_index, 2).filter(|month| (1..=12).contains(month))?;
        let year = parse_field(4, year_size).filter(|year| year_size == 2 || year / 100 == 20)?;
        parse_field(4 + year_size, 2).filter(|hour| *hour < 24)?;
        Some([year, month, day, parse_field(4 + year_size, width - 4 - year_size)?])
    };
    FIELD_INDICES.into_iter().flat_map(|indices| [2, 4].map(|year_size| read_date(indices, year_size))).collect()
}
