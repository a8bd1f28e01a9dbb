//! The saved versions that a history records.

use std::collections::BTreeMap;

use super::events::SavedEvent;
use super::{Verification, Violation};
use crate::workload::Source;

pub(super) struct RecordedVersion {
    pub source_index: usize,
    /// The earliest time at which this version or a newer one was known to be saved.
    pub time_ms: f64,
}

/// Indexes `events` by version, and checks that the versions apply every source in order.
///
/// With `is_partial`, other histories hold some of the events, so a source may be missing.
pub(super) fn index_versions(
    events: Vec<SavedEvent>,
    sources: &[Source],
    is_partial: bool,
    verification: &mut Verification,
) -> BTreeMap<u64, RecordedVersion> {
    let mut versions = BTreeMap::new();
    let mut report = |description| verification.add_violation(Violation::InconsistentVersions, description);
    for SavedEvent { version, source, time_ms } in events {
        let Some(source_index) = sources.iter().position(|candidate| candidate.name == source) else {
            report(format!("version {version} has the unknown source {source}"));
            continue;
        };
        let saved = versions.entry(version).or_insert(RecordedVersion { source_index, time_ms });
        saved.time_ms = saved.time_ms.min(time_ms);
        if saved.source_index != source_index {
            report(format!("version {version} has the sources {} and {source}", sources[saved.source_index].name));
        }
    }
    let (mut next_source_index, mut next_time_ms) = (usize::MAX, f64::INFINITY);
    for (version, saved) in versions.iter_mut().rev() {
        if saved.source_index > next_source_index {
            report(format!("version {version} has a later source than its successor"));
        }
        saved.time_ms = saved.time_ms.min(next_time_ms);
        (next_source_index, next_time_ms) = (saved.source_index, saved.time_ms);
    }
    for (index, source) in sources.iter().enumerate() {
        if !is_partial && !versions.values().any(|saved| saved.source_index == index) {
            verification.add_violation(Violation::UnsavedSource, format!("no version has the source {}", source.name));
        }
    }
    verification.saved_versions = versions.len();
    versions
}
