//! The objects of STIX 2.0 and 2.1, as in a bundle or a TAXII envelope. Only an indicator's pattern lists anything.

mod pattern;

use std::time::{SystemTime, UNIX_EPOCH};

use blindlist_url::hash_expression;
use serde::Deserialize;

use super::table::{is_withdrawal, parse_threat_type};
use crate::entry::Entry;
use crate::entry_buffer::{EntryBuffer, Fields};
use crate::indicators::{Indicator, IndicatorRecord, IndicatorVersion};
use crate::location::{parse_location, trim_padding};
use crate::{ColumnReport, SkipReason};

/// The fields of [`StixObject`].
const USED_KEYS: [&str; 11] = [
    "type",
    "id",
    "modified",
    "revoked",
    "valid_from",
    "valid_until",
    "pattern",
    "pattern_type",
    "indicator_types",
    "labels",
    "name",
];

#[derive(Default, Deserialize)]
#[serde(default)]
struct StixObject {
    #[serde(rename = "type")]
    kind: String,
    id: Option<String>,
    modified: Option<String>,
    revoked: Option<bool>,
    valid_from: Option<String>,
    valid_until: Option<String>,
    pattern: Option<String>,
    /// STIX 2.0 has none.
    pattern_type: Option<String>,
    indicator_types: Option<Vec<String>>,
    labels: Option<Vec<String>>,
    name: Option<String>,
}

/// Returns whether `text` is a STIX indicator.
pub(super) fn is_indicator(text: &str) -> bool {
    serde_json::from_str(text).is_ok_and(|object: StixObject| object.kind == "indicator" && object.pattern.is_some())
}

/// Returns whether `text` is any STIX object, whose `id` starts with its `type`.
pub(super) fn is_object(text: &str) -> bool {
    let has_identifier = |object: StixObject| object.id.is_some_and(|id| id.starts_with(&(object.kind + "--")));
    serde_json::from_str(text).is_ok_and(has_identifier) || is_indicator(text)
}

/// Returns the report for indicators with `keys`. `is_filtered` tells whether a filter names a key.
pub(super) fn create_report<'a>(
    keys: impl Iterator<Item = &'a str>,
    is_filtered: impl Fn(&str) -> bool,
) -> ColumnReport {
    let mut report = ColumnReport { preset: Some("stix".into()), ..ColumnReport::default() };
    keys.for_each(|key| report.add_column(key, USED_KEYS.contains(&key) || is_filtered(key)));
    report
}

/// `exclusion` is the reason for which the filters of the settings exclude the object.
pub(super) fn add_object(
    text: &str,
    exclusion: Option<SkipReason>,
    buffer: &mut EntryBuffer,
) -> Result<(), SkipReason> {
    let object: StixObject = serde_json::from_str(text).map_err(|_| SkipReason::InvalidJson)?;
    if object.kind != "indicator" {
        return Err(SkipReason::UnsupportedIndicator);
    }
    let (first_index, first_ended_index) = (buffer.entries.len(), buffer.expired_hashes.len());
    let result = exclusion.map_or_else(|| add_indicator(&object, buffer), Err);
    let read_time = |text| parse_time(text).ok().flatten().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let modified = read_time(&object.modified).unwrap_or_default().as_nanos().min((Indicator::REVOKED_RANK - 1).into());
    let convert_entry = |entry: &Entry| {
        Some(IndicatorRecord { hash: entry.hash, threat_type: entry.threat_type?, detail: entry.detail.clone() })
    };
    let id_hash = hash_expression(object.id.as_deref().unwrap_or(text));
    let indicator = Indicator {
        id: *id_hash.first_chunk().expect("a hash is longer than an IndicatorId"),
        rank: if object.revoked == Some(true) { Indicator::REVOKED_RANK } else { modified as u64 },
        expiry_time: read_time(&object.valid_until).map_or(u64::MAX, |end| end.as_secs()),
        records: buffer.entries[first_index..].iter().filter_map(convert_entry).collect(),
        ended_hashes: buffer.expired_hashes[first_ended_index..].to_vec(),
    };
    let is_effective =
        result == Err(SkipReason::NotAThreat) || !indicator.records.is_empty() || !indicator.ended_hashes.is_empty();
    buffer.cancellations.versions.push(IndicatorVersion { indicator, is_effective });
    result
}

fn add_indicator(indicator: &StixObject, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
    let labels = || indicator.indicator_types.iter().chain(&indicator.labels).flatten();
    let is_stix_pattern = indicator.pattern_type.as_deref().is_none_or(|name| name == "stix");
    let values = indicator.pattern.as_deref().filter(|_| is_stix_pattern).and_then(pattern::list_values);
    if indicator.revoked == Some(true) || labels().any(|label| is_withdrawal(label)) {
        buffer.may_be_empty = true;
        values.iter().for_each(|(values, _)| record_end(values, buffer));
        return Err(SkipReason::NotAThreat);
    }
    let (values, has_other_alternative) = values.ok_or(SkipReason::UnsupportedPattern)?;
    if values.is_empty() {
        return Err(SkipReason::UnsupportedIndicator);
    }
    let (start, end, now) =
        (parse_time(&indicator.valid_from)?, parse_time(&indicator.valid_until)?, buffer.options.now);
    let future_times = [start, end].into_iter().flatten().filter(|time| *time > now);
    buffer.next_change_time = future_times.chain(buffer.next_change_time).min();
    buffer.next_start_time = start.filter(|time| *time > now).into_iter().chain(buffer.next_start_time).min();
    let has_expired = end.is_some_and(|end| end <= now);
    if has_expired {
        record_end(&values, buffer);
    }
    if has_expired || start.is_some_and(|start| now < start) {
        buffer.may_be_empty = true;
        return Err(SkipReason::OutsideValidity);
    }
    if has_other_alternative {
        buffer.record_warning(SkipReason::UnsupportedAlternative);
    }
    let threat_type = labels().find_map(|label| parse_threat_type(label));
    let description = indicator.name.as_deref().unwrap_or_default();
    for url in &values {
        let result = buffer.add_fields(&Fields { url, threat_type, description, ..Fields::default() });
        buffer.record_result(result);
    }
    Ok(())
}

/// Records that an indicator of `urls` has expired or is revoked. That is no delete, since others may list them.
fn record_end(urls: &[String], buffer: &mut EntryBuffer) {
    for location in urls.iter().filter_map(|url| parse_location(trim_padding(url)).ok()) {
        buffer.expired_hashes.extend(location.list_hashes());
    }
}

/// STIX requires RFC 3339 in UTC.
fn parse_time(text: &Option<String>) -> Result<Option<SystemTime>, SkipReason> {
    text.as_deref().map(humantime::parse_rfc3339_weak).transpose().map_err(|_| SkipReason::InvalidTime)
}
