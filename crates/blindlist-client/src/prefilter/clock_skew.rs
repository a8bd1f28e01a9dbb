//! How far the wall clock of a client is ahead of the publisher's.
//!
//! Without a served version, a clock that is ahead makes every pointer look old. No pointer has a negative age, so the lowest
//! apparent age is an upper bound of the skew. A mirror that replays old pointers cannot raise it.

use std::collections::BTreeMap;

use blindlist_protocol::Digest;
use blindlist_runtime::Now;
use serde::{Deserialize, Serialize};

/// Smaller differences between the two clocks are rounding and drift.
const MIN_STEP_SECONDS: i64 = 60;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ClockSkew {
    /// The lowest apparent age of any pointer, in seconds.
    min_age: Option<i64>,
    /// By the digest of the source's location, which may hold a password.
    first_issue_times: BTreeMap<Digest, u64>,
    /// Whether the pointer of one source has advanced. Until then all may be frozen mirrors.
    is_confirmed: bool,
    /// The wall clock minus the monotonic clock at the previous pointer, in seconds.
    clock_offset: Option<i64>,
}

impl ClockSkew {
    /// Call it when the monotonic clock may have restarted, which would look like a step of the wall clock.
    pub fn clear_clock_offset(&mut self) {
        self.clock_offset = None;
    }

    /// Returns `now` by the publisher's clock. Every recorded issue time must be that of a served version.
    pub fn correct_clock(&mut self, now: Now) -> Now {
        self.follow_clock_step(now);
        Now { unix_seconds: now.unix_seconds.saturating_sub(self.min_age.unwrap_or(0).max(0) as u64), ..now }
    }

    /// Records the pointer of `location` with `issue_time`, and returns its age in seconds by the publisher's clock.
    pub fn estimate_age(&mut self, location: &str, issue_time: u64, now: Now) -> u64 {
        let (age, min_age) = self.record_issue_time(issue_time, now);
        self.is_confirmed = self.is_confirmed
            || issue_time > *self.first_issue_times.entry(Digest::compute(location.as_bytes())).or_insert(issue_time);
        (age - if self.is_confirmed { min_age } else { 0 }) as u64
    }

    /// Returns the apparent age of `issue_time`, and the lowest one.
    pub fn record_issue_time(&mut self, issue_time: u64, now: Now) -> (i64, i64) {
        self.follow_clock_step(now);
        let age = now.unix_seconds.saturating_sub(issue_time) as i64;
        (age, *self.min_age.insert(self.min_age.map_or(age, |min_age| min_age.clamp(0, age))))
    }

    fn follow_clock_step(&mut self, now: Now) {
        let offset = now.unix_seconds as i64 - (now.time.0 / 1_000_000_000) as i64;
        let step = self.clock_offset.replace(offset).map(|previous| offset - previous);
        let step = step.filter(|step| step.abs() >= MIN_STEP_SECONDS).unwrap_or(0);
        self.min_age = self.min_age.map(|min_age| min_age.saturating_add(step));
    }
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::{decode, encode};
    use blindlist_runtime::Time;

    use super::*;

    const START: u64 = 1_800_000_000;

    /// Returns the estimate for a pointer of `age` after `elapsed` seconds, on a clock that is `lead` seconds ahead.
    fn estimate_age(skew: &mut ClockSkew, elapsed: u64, lead: u64, age: u64) -> u64 {
        let now = Now { time: Time(elapsed * 1_000_000_000), unix_seconds: START + elapsed + lead };
        skew.estimate_age("mirror", START + elapsed - age, now)
    }

    #[test]
    fn clock_that_is_ahead_is_corrected_from_the_second_version() {
        let skew = &mut ClockSkew::default();
        let ages =
            [(0, 0), (100, 100), (300, 0), (9000, 8700)].map(|(elapsed, age)| estimate_age(skew, elapsed, 7200, age));
        assert_eq!(ages, [7200, 7300, 0, 8700]);
    }

    #[test]
    fn replayed_pointers_stay_old_after_a_restart() {
        let mut skew = ClockSkew::default();
        estimate_age(&mut skew, 0, 0, 0);
        let skew = &mut decode(&encode(&skew)).unwrap();
        assert_eq!([20_000, 20_300, 20_600].map(|elapsed| estimate_age(skew, elapsed, 0, 7200)), [7200; 3]);
    }

    /// A clock that is ahead and a mirror that lags give the same inputs, so the pointers must count as old.
    #[test]
    fn pointers_that_look_older_after_a_reboot_count_as_old() {
        for (lead, age) in [(7200, 0), (0, 7200)] {
            let skew = &mut ClockSkew::default();
            estimate_age(skew, 0, 0, 0);
            skew.clear_clock_offset();
            assert_eq!([7500, 7800, 8100].map(|elapsed| estimate_age(skew, elapsed, lead, age)), [7200; 3]);
        }
    }

    /// Bug 207: the test above shows why no rule can pass this one.
    #[test]
    #[should_panic(expected = "a current pointer counts as old")]
    fn known_issue_207_clock_step_during_a_reboot_changes_no_age() {
        let skew = &mut ClockSkew::default();
        estimate_age(skew, 0, 0, 0);
        skew.clear_clock_offset();
        assert_eq!(estimate_age(skew, 300, 7200, 0), 0, "a current pointer counts as old");
    }

    #[test]
    fn served_version_corrects_the_clock_also_after_a_step() {
        let get_now =
            |elapsed: u64, lead| Now { time: Time(elapsed * 1_000_000_000), unix_seconds: START + elapsed + lead };
        let skew = &mut ClockSkew::default();
        skew.record_issue_time(START, get_now(0, 7200));
        let times =
            [(100, 7200), (200, 0), (300, 9000)].map(|(elapsed, lead)| skew.correct_clock(get_now(elapsed, lead)));
        assert_eq!(times.map(|now| now.unix_seconds - START), [100, 200, 300]);
    }

    #[test]
    fn step_of_the_wall_clock_changes_no_age() {
        let skew = &mut ClockSkew::default();
        assert_eq!([(0, 0), (300, 7200), (600, 0)].map(|(elapsed, lead)| estimate_age(skew, elapsed, lead, 0)), [0; 3]);
    }
}
