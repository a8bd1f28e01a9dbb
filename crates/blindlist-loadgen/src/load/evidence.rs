//! Comparison of answers with their named version, without a copy of the list.
//!
//! A generated URL has one answer before its change step and one from then on, so a correct answer confines its
//! version to a range of steps. The ranges are compared at the end with the step of each version.

use std::collections::BTreeMap;

use blindlist_client::Match;
use blindlist_feed::ListLine;

use crate::synthetic::{SyntheticList, Target};
use crate::updater::VersionRecord;

/// The first and the last step, inclusive.
type StepRange = (u64, u64);

const ALL_STEPS: StepRange = (0, u64::MAX);

/// The answers of a run, counted by version and by the steps in which they are correct.
#[derive(Default)]
pub(super) struct Evidence {
    counts: BTreeMap<u64, BTreeMap<StepRange, u64>>,
    /// The answers that are correct in no step.
    impossible_count: u64,
}

/// The result of comparing [`Evidence`] with the versions.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Verdict {
    pub wrong_count: u64,
    /// The answers that depend on the step, in versions whose step is inferred and not recorded.
    pub inferred_count: u64,
    pub steps_by_version: BTreeMap<u64, u64>,
}

impl Evidence {
    /// Records an answer. Returns the first step in which it is correct.
    pub fn record_answer(
        &mut self,
        list: &SyntheticList,
        target: Target,
        version: u64,
        matches: &[Match],
    ) -> Option<u64> {
        let is_expected = |is_after_change| are_equal(matches, &target.get_matches(is_after_change));
        let steps = match list.get_change_step(target) {
            0 => is_expected(true).then_some(ALL_STEPS),
            step if is_expected(true) => Some((step, u64::MAX)),
            step => is_expected(false).then_some((0, step - 1)),
        };
        *match steps {
            Some(steps) => self.counts.entry(version).or_default().entry(steps).or_default(),
            None => &mut self.impossible_count,
        } += 1;
        steps.map(|(first, _)| first)
    }

    pub fn merge(&mut self, other: Self) {
        self.impossible_count += other.impossible_count;
        for (version, counts) in other.counts {
            let totals = self.counts.entry(version).or_default();
            counts.into_iter().for_each(|(steps, count)| *totals.entry(steps).or_default() += count);
        }
    }

    /// Counts the wrong answers.
    ///
    /// A version without a record gets the step that contradicts the fewest answers, but no earlier step than its
    /// predecessor and no earlier one than `min_step`.
    pub fn count_wrong_answers(&self, records: &BTreeMap<u64, VersionRecord>, mut min_step: u64) -> Verdict {
        let mut verdict = Verdict { wrong_count: self.impossible_count, ..Verdict::default() };
        for (&version, counts) in &self.counts {
            let count_wrong = |step: u64| -> u64 {
                counts
                    .iter()
                    .filter(|((first, last), _)| !(*first..=*last).contains(&step))
                    .map(|(_, count)| count)
                    .sum()
            };
            let candidates: Vec<_> = match records.get(&version) {
                Some(record) => record.steps.clone().collect(),
                None => {
                    let dependent = counts.iter().filter(|(steps, _)| **steps != ALL_STEPS);
                    verdict.inferred_count += dependent.map(|(_, count)| count).sum::<u64>();
                    counts.keys().map(|&(first, _)| first.max(min_step)).collect()
                }
            };
            let (wrong_count, step) =
                candidates.into_iter().map(|step| (count_wrong(step), step)).min().unwrap_or_default();
            verdict.wrong_count += wrong_count;
            verdict.steps_by_version.insert(version, step);
            min_step = step;
        }
        verdict
    }
}

/// Both lists are ordered from the most specific expression.
fn are_equal(matches: &[Match], expected: &[ListLine]) -> bool {
    let actual = matches.iter().map(|found| (&found.expression, Some(found.threat_type), Some(&found.detail)));
    actual.eq(expected.iter().map(|line| (&line.url, line.threat_type, line.detail.as_ref())))
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::Time;

    use super::*;

    /// One change group per step, so `Added(g)` is listed from step `g + 1`.
    const LIST: SyntheticList = SyntheticList { record_count: 1000, changes_per_update: 5 };

    fn create_matches(target: Target, is_after_change: bool) -> Vec<Match> {
        let convert = |line: ListLine| Match {
            expression: line.url,
            threat_type: line.threat_type.unwrap(),
            detail: line.detail.unwrap(),
        };
        target.get_matches(is_after_change).into_iter().map(convert).collect()
    }

    /// Each answer is a version, a target and whether it shows the target's change.
    fn count_wrong(answers: &[(u64, Target, bool)], steps_by_version: &[(u64, u64)]) -> u64 {
        let mut evidence = Evidence::default();
        for &(version, target, is_after_change) in answers {
            let mut part = Evidence::default();
            part.record_answer(&LIST, target, version, &create_matches(target, is_after_change));
            evidence.merge(part);
        }
        let create_record = |&(version, step)| (version, VersionRecord { steps: step..=step, time: Time(0) });
        evidence.count_wrong_answers(&steps_by_version.iter().map(create_record).collect(), 0).wrong_count
    }

    #[test]
    fn answers_must_agree_with_one_non_decreasing_step_per_version() {
        let consistent = [(7, Target::Added(0), true), (7, Target::Added(1), false), (8, Target::Deleted(3), true)];
        assert_eq!(count_wrong(&consistent, &[]), 0);
        assert_eq!(count_wrong(&consistent, &[(7, 1), (8, 2)]), 0);
        assert_eq!(count_wrong(&consistent, &[(7, 2), (8, 2)]), 1);
        assert_eq!(count_wrong(&[(7, Target::Added(1), true), (7, Target::Changed(0), false)], &[]), 1);
        assert_eq!(count_wrong(&[(7, Target::Added(1), true), (8, Target::Added(1), false)], &[]), 1);
    }

    #[test]
    fn missing_altered_and_mixed_matches_are_wrong_in_every_step() {
        let mut altered = create_matches(Target::Stable(900), true);
        altered[0].detail.push('!');
        let mut mixed = create_matches(Target::ChangedWithPath(0), true);
        mixed[1] = create_matches(Target::ChangedWithPath(0), false).remove(0);
        let answers = [
            (Target::Stable(900), Vec::new()),
            (Target::Unlisted, altered.clone()),
            (Target::Stable(900), altered),
            (Target::ChangedWithPath(0), mixed),
        ];
        let mut evidence = Evidence::default();
        for (target, matches) in &answers {
            assert_eq!(evidence.record_answer(&LIST, *target, 1, matches), None, "{target:?}");
        }
        assert_eq!(evidence.count_wrong_answers(&BTreeMap::new(), 0).wrong_count, 4);
    }
}
