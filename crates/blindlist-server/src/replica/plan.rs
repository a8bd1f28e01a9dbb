//! Chooses the objects that a store or publisher downloads next.
//!
//! Peers' claims only select sources and certificates to ask for. A delta or snapshot is requested only for a
//! certificate, a signed proposal or the leader's offer, so a false claim cannot delay a version that other peers supply.

use blindlist_protocol::VersionId;
use blindlist_protocol::messages::replication::{HistoryObject, ReplicaReport};

use super::files::FileKind;
use super::history::{Coverage, History};
use super::peers::get_proposal;

const BATCH_SPAN: u64 = HistoryObject::MAX_VERSION_COUNT - 1;

/// A responsive peer's index and report, and whether it belongs to this node's operator.
pub(crate) type Source<'a> = (usize, &'a ReplicaReport, bool);

pub(crate) struct DownloadPlanner<'a> {
    pub history: &'a History,
    pub coverage: &'a Coverage,
    pub saved: u64,
    pub staged: Option<VersionId>,
    /// The successor of `saved`, certified or proposed.
    pub next: Option<VersionId>,
    /// The index of the leader, and the version that it offers.
    pub offer: Option<(usize, VersionId)>,
    /// Whether the node lacks versions that are still within their retention.
    pub needs_backfill: bool,
    pub sources: Vec<Source<'a>>,
    /// By peer index, the certificates that would prove a conflict with `history`, or that a version is not forged.
    pub required_certificates: Vec<(usize, HistoryObject)>,
}

fn get_first_snapshot(report: &ReplicaReport) -> u64 {
    report.snapshots.map_or(u64::MAX, |(first, _)| first)
}

/// Returns whether the sender of `report` claims to have the object `name`.
fn has_object(report: &ReplicaReport, name: HistoryObject) -> bool {
    let is_staged = |version| report.staged.as_ref().and_then(get_proposal).is_some_and(|held| held.version == version);
    match name {
        HistoryObject::Certificates { first, last } => get_first_snapshot(report) <= first && last <= report.saved,
        // A staged delta is served whatever older files the peer has lost.
        HistoryObject::Deltas { first, last } if first == last.number && is_staged(last) => true,
        HistoryObject::Deltas { first, last } => {
            get_first_snapshot(report) < first && (last.number <= report.saved || is_staged(last))
        }
        HistoryObject::Snapshot(version) => {
            is_staged(version) || report.snapshots.is_some_and(|(first, last)| (first..=last).contains(&version.number))
        }
    }
}

impl DownloadPlanner<'_> {
    /// Returns the peers that claim to have the object `name`, as a bit for each peer index.
    pub fn find_sources(&self, name: HistoryObject) -> u32 {
        let offer = self.offer.map(|(index, last)| (index, HistoryObject::Deltas { first: last.number, last }));
        let is_source = |&&(index, report, _): &&Source<'_>| has_object(report, name) || offer == Some((index, name));
        self.sources.iter().filter(is_source).map(|(index, ..)| 1 << index).sum()
    }

    /// Returns the reports that satisfy `condition`: those of this operator, or those of all peers if it has none.
    fn select_reports(&self, condition: impl Fn(&ReplicaReport) -> bool) -> Vec<&ReplicaReport> {
        let matching = || self.sources.iter().filter(|(_, report, _)| condition(report));
        let has_own = matching().any(|&(.., is_own)| is_own);
        matching().filter(|&&(.., is_own)| is_own || !has_own).map(|&(_, report, _)| report).collect()
    }

    /// Returns the certificates to request from the sender of `report`.
    pub fn plan_certificates(&self, report: &ReplicaReport) -> Option<HistoryObject> {
        let (first_snapshot, last_snapshot) = report.snapshots?;
        let is_unknown = |number: &u64| self.history.find_covering_entry(*number).is_none();
        let staged =
            self.staged.filter(|&staged| !self.history.excludes_version(staged) && staged.number <= report.saved);
        let held = staged.map_or(self.saved, |staged| staged.number);
        let newer = if first_snapshot <= held {
            let start = first_snapshot.max(self.saved + 1);
            let first = (start..=report.saved).take(2 * BATCH_SPAN as usize).find(is_unknown);
            first.map(|first| (first, report.saved.min(first.saturating_add(BATCH_SPAN))))
        } else {
            Some(last_snapshot).filter(|number| *number > self.saved && is_unknown(number)).map(|only| (only, only))
        };
        let older = || {
            // Only a parent link shows that an older certificate belongs to this history.
            let ancestors = self.history.iter_ancestors(self.coverage.first_number).take(2 * BATCH_SPAN as usize);
            let parent = ancestors.last()?.manifest().parent;
            let is_missing = self.history.get_id(parent.number) != Some(parent);
            let last =
                Some(parent.number).filter(|last| is_missing && (first_snapshot..=report.saved).contains(last))?;
            self.needs_backfill.then(|| (first_snapshot.max(last.saturating_sub(BATCH_SPAN)), last))
        };
        newer.or_else(older).map(|(first, last)| HistoryObject::Certificates { first, last })
    }

    /// Returns the object that brings the node to a newer version.
    pub fn plan_forward(&self) -> Option<HistoryObject> {
        if let Some(next) = self.next.filter(|&next| Some(next) != self.staged) {
            let certified = (next.number..=next.number + BATCH_SPAN).map_while(|number| self.history.get_id(number));
            let name = match FileKind::select_staged(self.saved) {
                FileKind::Snapshot => Some(HistoryObject::Snapshot(next)).filter(|&name| self.find_sources(name) != 0),
                _ => (std::iter::once(next).chain(certified))
                    .map(|last| HistoryObject::Deltas { first: next.number, last })
                    .take_while(|&name| self.find_sources(name) != 0)
                    .last(),
            };
            if name.is_some() {
                return name;
            }
        }
        let ahead = self.select_reports(|report| report.saved > self.saved);
        if ahead.iter().any(|report| get_first_snapshot(report) <= self.saved) {
            return None;
        }
        let snapshots = ahead.iter().filter_map(|report| self.history.get_id(report.snapshots?.1));
        let newest = snapshots.max().filter(|&version| version.number > self.saved && Some(version) != self.staged);
        newest.map(HistoryObject::Snapshot)
    }

    /// Returns whether the download of `name` can no longer bring the node to a newer version.
    pub fn is_obsolete(&self, name: HistoryObject) -> bool {
        let (first, last) = match name {
            HistoryObject::Certificates { first, last } => {
                let parent =
                    self.history.find_covering_entry(last.saturating_add(1)).map(|entry| entry.manifest().parent);
                return (first..=last).all(|number| self.history.find_covering_entry(number).is_some())
                    && parent.is_none_or(|parent| parent.number != last || self.history.get_id(last) == Some(parent));
            }
            HistoryObject::Deltas { first, last } => (first, last),
            HistoryObject::Snapshot(version) => (version.number, version),
        };
        let is_proposal = self.history.get_id(last.number) != Some(last);
        let has_conflict = is_proposal && self.next.is_some_and(|next| next != last);
        first <= self.saved || Some(last) == self.staged || has_conflict
    }

    /// Returns the object that extends the node's history towards older versions.
    pub fn plan_backfill(&self) -> Option<HistoryObject> {
        let longer = self
            .select_reports(|report| self.coverage.is_extended_by(report) && get_first_snapshot(report) <= self.saved);
        let oldest = longer.into_iter().map(get_first_snapshot).min().filter(|_| self.needs_backfill)?;
        let top = self.coverage.first_number;
        if top <= oldest {
            return self.history.get_id(oldest).map(HistoryObject::Snapshot);
        }
        let is_missing =
            |number: &u64| self.history.get_entry(*number).is_some_and(|entry| !entry.has_file(FileKind::Delta));
        let first = ((oldest + 1).max(top.saturating_sub(BATCH_SPAN))..=top).rev().take_while(is_missing).last()?;
        Some(HistoryObject::Deltas { first, last: self.history.get_id(top)? })
    }
}
