//! The checks of one lookup event.

use std::collections::BTreeMap;

use blindlist_url::{CanonicalUrl, UrlError, hash_expression};

use super::Violation;
use super::events::{LookupEvent, Status};
use super::model::ListModel;
use super::versions::RecordedVersion;
use crate::workload::Workload;

/// Histories record times to the microsecond.
const TIME_TOLERANCE_MS: f64 = 0.002;

/// The part of a lookup event that checks across events need.
pub(super) struct CheckedLookup {
    pub lookup_index: usize,
    pub end_ms: f64,
    /// `None` for a refusal.
    pub version: Option<u64>,
    /// How long the version had been superseded at `end_ms`.
    pub staleness_ms: f64,
    pub violations: Vec<(Violation, String)>,
}

pub(super) struct AnswerChecker<'a> {
    pub workload: &'a Workload,
    pub model: &'a ListModel<'a>,
    pub versions: &'a BTreeMap<u64, RecordedVersion>,
    pub freshness_ms: f64,
    pub is_partial: bool,
}

impl AnswerChecker<'_> {
    pub fn check_lookup(&self, event: &LookupEvent) -> CheckedLookup {
        let LookupEvent { lookup_index, end_ms, .. } = *event;
        let mut violations = Vec::new();
        let mut report =
            |violation, text: String| violations.push((violation, format!("lookup {lookup_index}: {text}")));
        if let Some(defect) = self.find_defect(event) {
            report(Violation::MalformedResult, defect.to_owned());
        }
        let version = event.version.filter(|_| event.status != Status::Refused);
        let mut staleness_ms = 0.0;
        if let Some(version) = version {
            self.check_answer(event, version, &mut report);
            let successor = self.versions.range(version.saturating_add(1)..).next();
            staleness_ms = successor.map_or(0.0, |(_, saved)| end_ms - saved.time_ms);
            if staleness_ms > self.freshness_ms {
                report(
                    Violation::StaleVersion,
                    format!("version {version} was superseded {staleness_ms:.0} ms earlier"),
                );
            }
        }
        CheckedLookup { lookup_index, end_ms, version, staleness_ms, violations }
    }

    fn find_defect(&self, event: &LookupEvent) -> Option<&'static str> {
        let Some(row) = self.workload.lookups.get(event.lookup_index) else {
            return Some("lookups.csv has no such row");
        };
        let is_refused = event.status == Status::Refused;
        let has_reason = event.reason.as_ref().is_some_and(|reason| !reason.trim().is_empty());
        let is_during_check = |time_ms| (event.start_ms..=event.end_ms).contains(&time_ms);
        let defects = [
            (*row.url != event.url, "url differs from the row's"),
            (
                (row.offset.as_secs_f64() * 1000.0 - event.start_ms).abs() > TIME_TOLERANCE_MS,
                "start_ms is not offset_ms",
            ),
            (event.end_ms < event.start_ms, "end_ms precedes start_ms"),
            (!event.suspected_ms.is_none_or(is_during_check), "suspected_ms is not between start_ms and end_ms"),
            (is_refused && !has_reason, "a refusal has no reason"),
            (
                is_refused && (event.version.is_some() || !event.matches.is_empty()),
                "a refusal has a version or matches",
            ),
            (is_refused && event.suspected_ms.is_some() && !event.suspected, "a refusal has lost its suspected flag"),
            (!is_refused && event.version.is_none(), "an answer has no version"),
        ];
        defects.into_iter().find_map(|(is_present, defect)| is_present.then_some(defect))
    }

    fn check_answer(&self, event: &LookupEvent, version: u64, report: &mut impl FnMut(Violation, String)) {
        let sources = &self.workload.sources;
        let mut source_indices = match self.versions.get(&version) {
            Some(saved) => saved.source_index..saved.source_index + 1,
            None if self.is_partial => 0..sources.len(),
            None => return report(Violation::UnsavedVersion, format!("version {version} has no saved event")),
        };
        let source = &sources[source_indices.start];
        if event.end_ms < source.offset.as_secs_f64() * 1000.0 {
            report(Violation::UnsavedVersion, format!("version {version} was used before {} was due", source.name));
        }
        let expressions = match CanonicalUrl::parse(event.url.as_bytes()) {
            Ok(url) => url.get_expressions(),
            Err(UrlError::NoHost) => Vec::new(),
            Err(error) => return report(Violation::WrongAnswer, format!("expected a refusal: {error}")),
        };
        let mut actual: Vec<_> =
            event.matches.iter().map(|found| (&*found.expression, &*found.threat_type, &*found.detail)).collect();
        actual.sort_unstable();
        let is_status_consistent = actual.is_empty() == (event.status == Status::NotListed);
        let expected = self.find_matches(&expressions, source_indices.start);
        source_indices.next();
        let is_exact =
            actual == expected || source_indices.any(|index| actual == self.find_matches(&expressions, index));
        if !is_status_consistent || !is_exact {
            let status = event.status;
            report(
                Violation::WrongAnswer,
                format!("{status:?} {actual:?} in version {version}; expected {expected:?}"),
            );
        }
    }

    /// Returns the expression, threat type and detail of each match, sorted.
    fn find_matches<'a>(&'a self, expressions: &'a [String], source_index: usize) -> Vec<(&'a str, &'a str, &'a str)> {
        let matches = expressions.iter().filter_map(|expression| {
            let record = self.model.find_record(&hash_expression(expression), source_index)?;
            Some((expression.as_str(), record.threat_type()?.as_str(), record.detail()))
        });
        let mut matches: Vec<_> = matches.collect();
        matches.sort_unstable();
        matches
    }
}
