//! The result of a verification.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::Verdict;

const MAX_EXAMPLE_COUNT: usize = 5;

/// A way in which a history breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// The status or the matches differ from the list of the named version.
    WrongAnswer,
    /// An answer names a version that was never saved, or ends before that version's update was submitted.
    UnsavedVersion,
    /// A client answered from an older version than in a check that had ended before this one started.
    VersionRegression,
    /// An answer's version had been superseded for longer than the freshness bound.
    StaleVersion,
    /// A row of `lookups.csv` has no result.
    MissingResult,
    /// A row has several results.
    DuplicateResult,
    /// A result contradicts its row or itself, as a refusal without a reason does.
    MalformedResult,
    /// A version has two sources, or the sources are unknown or out of order.
    InconsistentVersions,
    /// The list or an update was never saved.
    UnsavedSource,
    /// An operator does not export a saved version whole.
    LostVersion,
    /// The share of refusals exceeds the limit.
    TooManyRefusals,
}

/// The occurrences of one kind of violation.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Occurrences {
    /// Their number.
    pub count: u64,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

/// What a verification checked and found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verification {
    /// The answers that were compared with the list of their named version.
    pub exact_answers: u64,
    /// The answers whose version has no `saved` event. Each was compared with every version of the list.
    pub unattributed_answers: u64,
    /// The answers from striped slots that lack their least specific matches.
    pub shortened_answers: u64,
    /// The refusals.
    pub refused: u64,
    /// The versions that have a `saved` event.
    pub saved_versions: usize,
    /// The exports that were compared, one for each operator and selected version.
    pub exports: usize,
    /// The longest time for which an answer's version had been superseded.
    pub max_staleness_ms: f64,
    /// Empty if the history keeps every promise.
    pub violations: BTreeMap<Violation, Occurrences>,
}

impl Verification {
    /// Returns the number of occurrences of `violation`.
    pub fn get_count(&self, violation: Violation) -> u64 {
        self.violations.get(&violation).map_or(0, |occurrences| occurrences.count)
    }

    /// Returns a failure for each kind of violation. Answers without a `saved` event make the rest inconclusive.
    pub fn create_verdict(&self) -> Verdict {
        let describe = |(violation, occurrences): (_, &Occurrences)| {
            format!("{} x {violation:?}, such as: {}", occurrences.count, occurrences.examples[0])
        };
        let inconclusive = (self.unattributed_answers > 0).then(|| {
            format!(
                "{} answers are from versions without a saved event; run `verify-history` on the histories of all \
                 processes",
                self.unattributed_answers
            )
        });
        Verdict { failures: self.violations.iter().map(describe).collect(), inconclusive }
    }

    pub(crate) fn add_violation(&mut self, violation: Violation, description: String) {
        let occurrences = self.violations.entry(violation).or_default();
        occurrences.count += 1;
        if occurrences.examples.len() < MAX_EXAMPLE_COUNT {
            occurrences.examples.push(description);
        }
    }
}
