//! The ages of the newest versions, and when the next one may follow without retiring a version that clients use.
//!
//! | A version waits for | In `fleet` |
//! |---|---|
//! | `min_version_interval_ms` after its parent | 2 s |
//! | 1.25, 2.5, 3.75 and 5 ticks after the fourth to seventh version before it | Four at once, then at most 38 s each; one every 30 s never waits |
//! | Five ticks after the previous new table, if it needs one too | 150 s |

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindlist_protocol::messages::replication::CreationAges;
use blindlist_protocol::{LinkProfile, MAX_LIVE_VERSIONS, VersionId};
use blindlist_runtime::Time;

use crate::replica::Replica;

/// The oldest live versions, over which the follow time is spread. The others may follow each other at once.
const PACED_VERSION_COUNT: u32 = 4;

/// An age that was `initial_age` at `time`.
#[derive(Clone, Copy)]
struct SaveTime {
    time: Time,
    initial_age: Duration,
}

pub(super) struct VersionPacer {
    follow_time: Duration,
    /// The newest saved versions, by number.
    save_times: BTreeMap<u64, SaveTime>,
    /// The newest versions that this process has created, each with a time before it signed their manifest.
    creation_times: VecDeque<(VersionId, Time)>,
    /// The number of the last version of this process that replaced the table.
    replacement_number: Option<u64>,
}

impl VersionPacer {
    pub fn new(link_profile: &LinkProfile) -> Self {
        Self {
            follow_time: link_profile.get_follow_time(),
            save_times: BTreeMap::new(),
            creation_times: VecDeque::new(),
            replacement_number: None,
        }
    }

    /// Paces the following versions for the clients of `link_profile`.
    pub fn set_link_profile(&mut self, link_profile: &LinkProfile) {
        self.follow_time = link_profile.get_follow_time();
    }

    /// Records that the version `number` was saved `initial_age` before `now`, unless its age is known.
    pub fn record_saved_version(&mut self, number: u64, initial_age: Duration, now: Time) {
        self.save_times.entry(number).or_insert(SaveTime { time: now, initial_age });
        if self.save_times.len() > MAX_LIVE_VERSIONS {
            self.save_times.pop_first();
        }
    }

    /// Records that this process began to build `version` at `start_time`.
    pub fn record_creation(&mut self, version: VersionId, start_time: Time) {
        self.creation_times.push_front((version, start_time));
        self.creation_times.truncate(MAX_LIVE_VERSIONS);
    }

    pub fn list_creation_ages(&self, now: Time) -> CreationAges {
        let get_age_ms = |time: Time| u32::try_from((now - time).as_millis() + 1).unwrap_or(u32::MAX);
        CreationAges {
            ages_ms: self.creation_times.iter().map(|&(version, time)| (version, get_age_ms(time))).collect(),
        }
    }

    /// Returns the time since the version `number` was saved. It is unlimited for a version that is not recent.
    pub fn get_age(&self, number: u64, now: Time) -> Duration {
        self.save_times.get(&number).map_or(Duration::MAX, |saved| saved.initial_age.saturating_add(now - saved.time))
    }

    /// Returns the milliseconds from the creation of the version `number` by this process until it was saved, or else 0.
    pub fn get_staging_ms(&self, number: u64) -> u32 {
        let creation = self.creation_times.iter().find(|(version, _)| version.number == number);
        let times = self.save_times.get(&number).zip(creation);
        times.map_or(0, |(saved, &(_, time))| u32::try_from((saved.time - time).as_millis()).unwrap_or(u32::MAX))
    }

    /// Returns whether the version that the successor of `saved` retires has been superseded for the follow time.
    ///
    /// Each younger version needs a part of that, so that a burst is followed by short waits instead of a long one.
    pub fn allows_successor(&self, saved: u64, now: Time) -> bool {
        (1..=PACED_VERSION_COUNT).all(|part_count| {
            let distance = MAX_LIVE_VERSIONS - 2 - (PACED_VERSION_COUNT - part_count) as usize;
            let min_age = self.follow_time * part_count / PACED_VERSION_COUNT;
            self.save_times
                .range(..=saved)
                .nth_back(distance)
                .is_none_or(|(&number, _)| self.get_age(number, now) >= min_age)
        })
    }

    /// Returns whether the version `number`, which replaces its parent's table, may be offered, and records it if so.
    ///
    /// A pool's worker holds two tables, so it drops the one before the previous replacement. This is the
    /// least wait, which holds even if the stores have restarted. They extend it by the time of the rollout.
    pub fn admit_replacement(&mut self, number: u64, replica: &Replica, now: Time) -> bool {
        let previous = self.replacement_number.filter(|&previous| previous < number);
        let is_admitted =
            previous.is_none_or(|previous| self.get_age(previous, now) >= replica.get_table_follow_time(previous));
        if is_admitted {
            self.replacement_number = Some(number);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use blindlist_protocol::{DeploymentSpec, Profile};
    use blindlist_runtime::{Random, SeededRandom};

    use super::*;

    /// Returns the second at which each version is saved, if each is submitted `gaps` seconds after the previous one.
    fn list_save_seconds(gaps: &[u64]) -> Vec<u64> {
        let mut pacer =
            VersionPacer::new(&DeploymentSpec::new(Profile::Fleet, 16_000_000).unwrap().create_link_profile());
        let (get_time, mut second) = (|second| Time(0) + Duration::from_secs(second), 0);
        let save_version = |(saved, gap): (u64, &u64)| {
            second = (second + gap..).find(|&second| pacer.allows_successor(saved, get_time(second))).unwrap();
            pacer.record_saved_version(saved + 1, Duration::ZERO, get_time(second));
            second
        };
        (0..).zip(gaps).map(save_version).collect()
    }

    #[test]
    fn four_versions_at_once_and_one_in_every_tick_do_not_wait() {
        assert_eq!(list_save_seconds(&[2; 6]), [2, 4, 6, 8, 40, 77]);
        let gaps = [[30; 20].as_slice(), &[2; 2]].concat();
        assert_eq!(list_save_seconds(&gaps).last(), Some(&604));
    }

    #[test]
    fn every_version_stays_live_for_150_s_and_none_waits_over_38_s() {
        let mut random = SeededRandom::new(1);
        for max_gap in [1, 5, 20, 60] {
            let gaps: Vec<_> = (0..500).map(|_| random.next_below(max_gap)).collect();
            let seconds = list_save_seconds(&gaps);
            assert!(seconds.windows(MAX_LIVE_VERSIONS).all(|window| window[MAX_LIVE_VERSIONS - 1] - window[0] >= 150));
            assert!(seconds.windows(2).zip(&gaps[1..]).all(|(pair, &gap)| pair[1] - pair[0] <= gap.max(38)));
        }
    }
}
