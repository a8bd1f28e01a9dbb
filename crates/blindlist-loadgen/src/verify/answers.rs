//! The checks of one lookup event.

use std::collections::BTreeMap;

use blindlist_table::{CHUNK_SIZE, Record, RecordKind};
use blindlist_url::{CanonicalUrl, UrlError, hash_expression};

use super::Violation;
use super::events::{LookupEvent, Status};
use super::model::ListModel;
use super::versions::RecordedVersion;
use crate::workload::{Source, Workload};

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
    /// Whether the answer lacks its least specific matches, and may.
    pub is_shortened: bool,
    pub violations: Vec<(Violation, String)>,
}

pub(super) struct AnswerChecker<'a> {
    pub workload: &'a Workload,
    pub model: &'a ListModel<'a>,
    pub versions: &'a BTreeMap<u64, RecordedVersion>,
    pub freshness_ms: f64,
    pub is_partial: bool,
    pub is_striped: bool,
    pub check_timeout_ms: f64,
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
        if let Some(threat_type) =
            event.threat_type.as_ref().filter(|threat_type| !self.is_type_possible(&event.url, threat_type))
        {
            report(Violation::WrongAnswer, format!("suspected of {threat_type}, which none of its entries ever had"));
        }
        let version = event.version.filter(|_| event.status != Status::Refused);
        let (mut staleness_ms, mut is_shortened) = (0.0, false);
        if let Some(version) = version {
            match self.check_answer(event, version, &mut report) {
                Ok(is_whole) => is_shortened = !is_whole,
                Err((violation, description)) => report(violation, description),
            }
            let successor = self.versions.range(version.saturating_add(1)..).next();
            staleness_ms = successor.map_or(0.0, |(_, saved)| end_ms - saved.time_ms);
            if staleness_ms > self.freshness_ms {
                report(
                    Violation::StaleVersion,
                    format!("version {version} was superseded {staleness_ms:.0} ms earlier"),
                );
            }
        }
        CheckedLookup { lookup_index, end_ms, version, staleness_ms, is_shortened, violations }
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
            (event.suspected != event.threat_type.is_some(), "only one of suspected and threat_type is set"),
            (
                event.verified_threat_type.is_some() && event.verified_threat_type != event.threat_type,
                "verified_threat_type differs from threat_type",
            ),
            (!is_refused && event.version.is_none(), "an answer has no version"),
        ];
        defects.into_iter().find_map(|(is_present, defect)| is_present.then_some(defect))
    }

    /// Returns whether a correct answer has every match.
    fn check_answer(
        &self,
        event: &LookupEvent,
        version: u64,
        report: &mut impl FnMut(Violation, String),
    ) -> Result<bool, (Violation, String)> {
        let sources = &self.workload.sources;
        let source_indices = match self.versions.get(&version) {
            Some(saved) => saved.source_index..saved.source_index + 1,
            None if self.is_partial => 0..sources.len(),
            None => return Err((Violation::UnsavedVersion, format!("version {version} has no saved event"))),
        };
        let source = &sources[source_indices.start];
        if event.end_ms < source.offset.as_secs_f64() * 1000.0 {
            report(Violation::UnsavedVersion, format!("version {version} was used before {} was due", source.name));
        }
        let url = match CanonicalUrl::parse(event.url.as_bytes()) {
            Ok(url) => Some(url),
            Err(UrlError::NoHost) => None,
            Err(error) => return Err((Violation::WrongAnswer, format!("expected a refusal: {error}"))),
        };
        let mut actual: Vec<_> =
            event.matches.iter().map(|found| (found.expression.clone(), &*found.threat_type, &*found.detail)).collect();
        actual.sort_unstable();
        let is_status_consistent = actual.is_empty() == (event.status == Status::NotListed);
        let has_long_detail = || {
            let mut matches = (0..sources.len()).flat_map(|index| self.find_matches(url.as_ref(), index));
            matches.any(|(_, _, detail)| detail.len() > CHUNK_SIZE)
        };
        let compare_source = |index| {
            let mut expected = self.find_matches(url.as_ref(), index);
            let is_whole = expected.len() == actual.len();
            expected.truncate(actual.len().max(1));
            expected.sort_unstable();
            let may_be_shortened = || self.is_striped && has_long_detail() && self.may_be_interrupted(event, version);
            (actual == expected && (is_whole || may_be_shortened())).then_some(is_whole)
        };
        source_indices.clone().filter_map(compare_source).max().filter(|_| is_status_consistent).ok_or_else(|| {
            let (status, expected) = (event.status, self.find_matches(url.as_ref(), source_indices.start));
            (Violation::WrongAnswer, format!("{status:?} {actual:?} in version {version}; expected {expected:?}"))
        })
    }

    /// Returns whether the check has reached its timeout, or its client can have adopted `version` or a later one during it.
    ///
    /// A client adopts a version between the time at which its source is due and the freshness bound after it is saved.
    /// Every client has the first version before the first check.
    fn may_be_interrupted(&self, event: &LookupEvent, version: u64) -> bool {
        let sources = &self.workload.sources;
        let is_due = |source: &Source| source.offset.as_secs_f64() * 1000.0 <= event.end_ms;
        let first_version = self.versions.keys().next();
        let is_adoptable = |(number, saved): (&u64, &RecordedVersion)| {
            Some(number) != first_version
                && is_due(&sources[saved.source_index])
                && event.start_ms <= saved.time_ms + self.freshness_ms
        };
        event.end_ms - event.start_ms >= self.check_timeout_ms
            || self.versions.range(version..).any(is_adoptable)
            || self.is_partial && sources[1..].iter().any(is_due)
    }

    /// Returns the expression, threat type and detail of each entry that lists `url` and that no exception cancels, from the most specific.
    fn find_matches(&self, url: Option<&CanonicalUrl>, source_index: usize) -> Vec<(String, &str, &str)> {
        let Some(url) = url else { return Vec::new() };
        let find_record = |expression: String| {
            Some((self.model.find_record(&hash_expression(&expression), source_index)?, expression))
        };
        let (mut exceptions, entries): (Vec<_>, Vec<_>) = url
            .get_expressions()
            .into_iter()
            .filter_map(find_record)
            .partition(|(record, _)| record.kind() == RecordKind::Exception);
        // Only the two readings of a path are taken from the product: every expression covers itself.
        exceptions.retain(|(_, exception)| url.is_entry_cancelled(exception, exception));
        let is_cancelled = |entry: &str| exceptions.iter().any(|(_, exception)| is_covering(entry, exception));
        let entries = entries.into_iter().filter(|(_, entry)| !is_cancelled(entry));
        entries.filter_map(|(record, entry)| Some((entry, record.threat_type()?.as_str(), record.detail()))).collect()
    }

    /// Returns whether `threat_type` is that of an entry for `url` in some source, or no source has such an entry.
    ///
    /// A prefilter may have any age, and a chance match has the type of another record.
    fn is_type_possible(&self, url: &str, threat_type: &str) -> bool {
        let expressions = CanonicalUrl::parse(url.as_bytes()).map(|url| url.get_expressions()).unwrap_or_default();
        let list_records = |expression: &String| {
            let hash = hash_expression(expression);
            (0..self.workload.sources.len()).filter_map(move |index| self.model.find_record(&hash, index))
        };
        let mut types = expressions.iter().flat_map(list_records).filter_map(Record::threat_type).peekable();
        types.peek().is_none() || types.any(|other| other.as_str() == threat_type)
    }
}

/// Returns whether `entry` covers `exception`. Both are expressions of one URL.
fn is_covering(entry: &str, exception: &str) -> bool {
    let parts = entry.split_once('/').zip(exception.split_once('/'));
    parts.is_some_and(|((host, path), (other_host, other_path))| {
        other_host.ends_with(host) && other_path.starts_with(path)
    })
}
