//! Comparison of answers with their named version, without a copy of the list.
//!
//! A generated URL has one answer before its change step and one from then on, so a correct answer confines its
//! version to a range of steps. The ranges are compared at the end with the step of each version.

use std::collections::BTreeMap;
use std::time::Duration;

use blindlist_client::{CheckResult, Match};
use blindlist_feed::ListLine;
use blindlist_table::CHUNK_SIZE;
use serde::{Deserialize, Serialize};

use crate::measurement::CheckOutcome;
use crate::synthetic::{SyntheticList, Target};

/// The steps from `first` to `last`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StepRange {
    pub first: u64,
    pub last: u64,
}

impl StepRange {
    pub fn new_single(step: u64) -> Self {
        Self { first: step, last: step }
    }
}

/// The answers from one version.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct VersionAnswers {
    pub first_offset: Duration,
    pub last_offset: Duration,
    /// By step, the answers that are correct only from that step on.
    counts_from: BTreeMap<u64, u64>,
    /// By step, the answers that are correct only before that step.
    counts_before: BTreeMap<u64, u64>,
}

/// The answers of a run, counted by version and by the steps in which they are correct.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct AnswerCounts {
    /// Whether the last answer may lack its least specific matches, as with stripes when long details would come too late.
    #[serde(skip)]
    allows_prefix: bool,
    pub versions: BTreeMap<u64, VersionAnswers>,
    /// The answers that are correct in no step.
    impossible_count: u64,
    /// The results for URLs that no version lists, and those of them that were `suspected`.
    pub harmless_count: u64,
    pub harmless_suspected_count: u64,
}

/// The result of comparing [`AnswerCounts`] with the versions.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct VerificationResult {
    pub wrong_count: u64,
    /// The answers that depend on the step, in versions whose step is inferred and not recorded.
    pub inferred_count: u64,
    pub steps_by_version: BTreeMap<u64, u64>,
}

impl VersionAnswers {
    fn count_wrong(&self, step: u64) -> u64 {
        let early = self.counts_from.iter().filter(|&(&first, _)| step < first);
        early.chain(self.counts_before.range(..=step)).map(|(_, count)| count).sum()
    }

    /// Returns the answers that are correct in some of `steps` only.
    fn count_dependent(&self, steps: StepRange) -> u64 {
        let counts = self.counts_from.iter().chain(&self.counts_before);
        counts.filter(|&(&step, _)| steps.first < step && step <= steps.last).map(|(_, count)| count).sum()
    }
}

impl AnswerCounts {
    /// Records the result of a check for `target`. Returns the step that the answer shows to be applied, if any.
    pub fn record_outcome(&mut self, list: &SyntheticList, target: Target, outcome: &CheckOutcome) -> Option<u64> {
        self.allows_prefix = outcome.is_striped;
        if target == Target::Unlisted {
            let is_suspected_refusal = matches!(outcome.result, CheckResult::Refused { suspected: true, .. });
            self.harmless_count += 1;
            self.harmless_suspected_count += u64::from(outcome.suspected.is_some() || is_suspected_refusal);
        }
        match &outcome.result {
            CheckResult::Listed { version, matches } => {
                self.record_answer(list, target, *version, matches, outcome.end)
            }
            CheckResult::NotListed { version } => self.record_answer(list, target, *version, &[], outcome.end),
            CheckResult::Refused { .. } => None,
        }
    }

    fn record_answer(
        &mut self,
        list: &SyntheticList,
        target: Target,
        version: u64,
        matches: &[Match],
        offset: Duration,
    ) -> Option<u64> {
        // The record that has made the client give up the others may be that of an earlier version.
        let lines = [false, true].map(|is_after_change| list.get_matches(target, is_after_change));
        let is_long = |line: &ListLine| line.detail.as_ref().is_some_and(|detail| detail.len() > CHUNK_SIZE);
        let allows_prefix = self.allows_prefix && lines.iter().flatten().any(is_long);
        let max_count = if allows_prefix { matches.len().max(1) } else { usize::MAX };
        let is_expected =
            |is_after_change: bool| are_equal(matches, lines[usize::from(is_after_change)].iter().take(max_count));
        let (step, answers) = (list.get_change_step(target), self.extend_version(version, offset));
        if is_expected(true) {
            return (step > 0).then_some(step).inspect(|&step| *answers.counts_from.entry(step).or_default() += 1);
        }
        if step > 0 && is_expected(false) {
            *answers.counts_before.entry(step).or_default() += 1;
        } else {
            self.impossible_count += 1;
        }
        None
    }

    /// Returns the answers of `version`, whose period of use now includes `offset`.
    fn extend_version(&mut self, version: u64, offset: Duration) -> &mut VersionAnswers {
        let answers = self.versions.entry(version).or_insert_with(|| VersionAnswers {
            first_offset: offset,
            last_offset: offset,
            counts_from: BTreeMap::new(),
            counts_before: BTreeMap::new(),
        });
        (answers.first_offset, answers.last_offset) =
            (answers.first_offset.min(offset), answers.last_offset.max(offset));
        answers
    }

    pub fn merge(&mut self, other: Self) {
        self.impossible_count += other.impossible_count;
        self.harmless_count += other.harmless_count;
        self.harmless_suspected_count += other.harmless_suspected_count;
        for (version, answers) in other.versions {
            self.extend_version(version, answers.first_offset);
            let totals = self.extend_version(version, answers.last_offset);
            for (totals, counts) in
                [(&mut totals.counts_from, answers.counts_from), (&mut totals.counts_before, answers.counts_before)]
            {
                counts.into_iter().for_each(|(step, count)| *totals.entry(step).or_default() += count);
            }
        }
    }

    /// Counts the wrong answers, given the recorded steps of each version.
    ///
    /// Where several steps are possible, a version gets the one that contradicts the fewest answers, so the count is a
    /// lower bound. A version without a record has no earlier step than its predecessor, or than `initial_step`.
    pub fn verify_answers(
        &self,
        find_steps: impl Fn(u64) -> Option<StepRange>,
        initial_step: u64,
    ) -> VerificationResult {
        let mut result = VerificationResult { wrong_count: self.impossible_count, ..VerificationResult::default() };
        let mut min_step = initial_step;
        for (&version, answers) in &self.versions {
            let recorded_steps = find_steps(version);
            result.inferred_count +=
                answers.count_dependent(recorded_steps.unwrap_or(StepRange { first: initial_step, last: u64::MAX }));
            let steps = recorded_steps.unwrap_or(StepRange { first: min_step, last: u64::MAX });
            let later_steps = answers.counts_from.range(steps.first..=steps.last).map(|(&step, _)| step);
            let candidates = later_steps.chain([steps.first]).map(|step| (answers.count_wrong(step), step));
            let (wrong_count, step) = candidates.min().unwrap_or_default();
            result.wrong_count += wrong_count;
            result.steps_by_version.insert(version, step);
            min_step = step;
        }
        result
    }
}

/// Both lists are ordered from the most specific expression.
fn are_equal<'a>(matches: &[Match], expected: impl Iterator<Item = &'a ListLine>) -> bool {
    let actual = matches.iter().map(|found| (&found.expression, Some(found.threat_type), Some(&found.detail)));
    actual.eq(expected.map(|line| (&line.url, line.threat_type, line.detail.as_ref())))
}

#[cfg(test)]
pub(super) mod tests {
    use blindlist_launcher::synthetic::DetailSizes;

    use super::*;

    /// One change group per step, so `Added(g)` is listed from step `g + 1`.
    pub const LIST: SyntheticList =
        SyntheticList { record_count: 1000, changes_per_update: 5, details: DetailSizes::Mixed };

    fn convert_line(line: ListLine) -> Match {
        Match { expression: line.url, threat_type: line.threat_type.unwrap(), detail: line.detail.unwrap() }
    }

    pub fn create_matches(target: Target, is_after_change: bool) -> Vec<Match> {
        LIST.get_matches(target, is_after_change).into_iter().map(convert_line).collect()
    }

    /// Each answer is a version, a target and whether it shows the target's change.
    fn count_wrong(answers: &[(u64, Target, bool)], steps_by_version: &[(u64, u64)]) -> u64 {
        let mut counts = AnswerCounts::default();
        for &(version, target, is_after_change) in answers {
            let mut part = AnswerCounts::default();
            part.record_answer(&LIST, target, version, &create_matches(target, is_after_change), Duration::ZERO);
            counts.merge(part);
        }
        let steps_by_version = BTreeMap::from_iter(steps_by_version.iter().copied());
        counts
            .verify_answers(|version| steps_by_version.get(&version).copied().map(StepRange::new_single), 0)
            .wrong_count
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
    fn only_striped_answers_with_long_details_may_lack_their_least_specific_match() {
        let target = Target::ChangedWithPath(0);
        for (is_striped, details, expected) in [
            (true, DetailSizes::Full, [0, 0, 1, 1]),
            (true, DetailSizes::Short, [0, 1, 1, 1]),
            (false, DetailSizes::Full, [0, 1, 1, 1]),
        ] {
            let list = SyntheticList { details, ..LIST };
            let matches = Vec::from_iter(list.get_matches(target, true).into_iter().map(convert_line));
            let impossible_counts = [&matches[..], &matches[..1], &matches[1..], &[]].map(|matches| {
                let mut counts = AnswerCounts { allows_prefix: is_striped, ..AnswerCounts::default() };
                counts.record_answer(&list, target, 1, matches, Duration::ZERO);
                counts.impossible_count
            });
            assert_eq!(impossible_counts, expected, "is_striped={is_striped} details={details:?}");
        }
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
        let mut counts = AnswerCounts::default();
        for (target, matches) in &answers {
            assert_eq!(counts.record_answer(&LIST, *target, 1, matches, Duration::ZERO), None, "{target:?}");
        }
        assert_eq!(counts.verify_answers(|_| None, 0).wrong_count, 4);
    }
}
