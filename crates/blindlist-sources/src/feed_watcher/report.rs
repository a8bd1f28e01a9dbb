//! The state and the faults of each feed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use blindlist_runtime::lock;
use serde::{Deserialize, Serialize};

use super::FeedWatcher;
use super::upgrade::UNCONFIRMED_FAULT_NAME;
use crate::feed_state::FeedState;
use crate::{Failure, HeldEntry};

/// The name under which [`FeedsReport::feeds`] has the feed directory itself.
pub const FEED_DIRECTORY_NAME: &str = ".";

const OVERRIDE_FAULT_NAME: &str = "overridden";

/// The state of one feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedReport {
    /// The entries of the last imported file.
    pub entry_count: u64,
    /// Why the list does not follow the feed's file. It starts with the name of the fault and a colon.
    pub fault: Option<String>,
    /// Its entries that a rollback or a replacement overrides.
    #[serde(default)]
    pub overridden_count: u64,
    /// The columns that the last import has used and ignored.
    #[serde(default)]
    pub columns: Option<String>,
    /// The modification time of its newest imported file, in Unix seconds.
    #[serde(default)]
    pub modification_time: Option<u64>,
}

/// The part of a publisher's status that concerns its feeds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedsReport {
    /// By file name.
    pub feeds: BTreeMap<String, FeedReport>,
    /// The entries that wait for a person.
    pub held_entries: Vec<HeldEntry>,
}

impl FeedReport {
    /// Returns whether its fault concerns manual decisions, and no file.
    pub(super) fn has_decision_fault(&self) -> bool {
        let names = [OVERRIDE_FAULT_NAME, UNCONFIRMED_FAULT_NAME];
        self.fault.as_ref().is_some_and(|fault| names.iter().any(|name| fault.starts_with(name)))
    }

    /// Returns the age of its newest imported file at `unix_seconds`.
    pub fn get_age(&self, unix_seconds: u64) -> Option<Duration> {
        self.modification_time.map(|time| Duration::from_secs(unix_seconds.saturating_sub(time)))
    }
}

impl FeedsReport {
    /// Returns one sentence for each fault.
    pub fn describe_faults(&self) -> impl Iterator<Item = String> {
        self.feeds.iter().filter_map(|(name, feed)| Some(format!("feed {name} is {}", feed.fault.as_ref()?)))
    }
}

impl FeedWatcher {
    /// Returns the report for the saved version. Just after a start it waits for the first poll.
    pub fn read_report(&self) -> Result<FeedsReport, Failure> {
        if !self.has_polled.load(Ordering::Acquire) {
            self.poll_directory();
        }
        self.refresh_report()?;
        Ok(self.get_report())
    }

    /// Returns the report of the last refresh.
    pub fn get_report(&self) -> FeedsReport {
        lock(&self.report).clone()
    }

    /// Follows a manual change, which may have ended a hold or an override, or with `may_add_faults` started one. If this
    /// fails, the next poll does it.
    pub fn refresh_decisions(&self, may_add_faults: bool) {
        let report = self.get_report();
        if may_add_faults
            || !report.held_entries.is_empty()
            || report.feeds.values().any(|feed| feed.overridden_count > 0 || feed.has_decision_fault())
        {
            let _ = self.refresh_report();
        }
    }

    /// Rebuilds the report from the saved version, and logs the new faults and holds.
    pub fn refresh_report(&self) -> Result<(), Failure> {
        // An earlier report must not replace a later one.
        let _guard = lock(&self.refresh_lock);
        let (feeds, held_entries, override_counts) = self.editor.query_list(|sources| {
            Ok((sources.catalog.feeds.clone(), sources.list_held_entries(), sources.count_overrides()?))
        })?;
        let mut report = FeedsReport { held_entries, ..FeedsReport::default() };
        for (name, FeedState { entry_count, hold, columns, stamp, .. }) in feeds {
            let modification_time = u64::try_from(stamp.modification_time.0).ok().filter(|time| *time > 0);
            report
                .feeds
                .insert(name, FeedReport { entry_count, fault: hold, overridden_count: 0, columns, modification_time });
        }
        report.feeds.entry(FEED_DIRECTORY_NAME.into()).or_default();
        for (name, fault) in lock(&self.file_faults).iter() {
            report.feeds.entry(name.clone()).or_default().fault = Some(fault.clone());
        }
        for (name, count) in override_counts {
            let subject = if name.is_some() { "of its entries" } else { "entries that no feed has" };
            let feed = report.feeds.entry(name.unwrap_or(FEED_DIRECTORY_NAME.into())).or_default();
            feed.overridden_count = count;
            feed.fault.get_or_insert(format!(
                "{OVERRIDE_FAULT_NAME}: a rollback or `publish` decides {count} {subject}, until the feeds agree or \
                 `feeds reset` is run"
            ));
        }
        if let Some(fault) = self.find_upgrade_fault()? {
            report.feeds.entry(FEED_DIRECTORY_NAME.into()).or_default().fault.get_or_insert(fault);
        }
        let list_warnings = |report: &FeedsReport| -> BTreeSet<_> {
            report.describe_faults().chain(report.held_entries.iter().map(|held| format!("held: {held}"))).collect()
        };
        let previous = std::mem::replace(&mut *lock(&self.report), report.clone());
        for warning in list_warnings(&report).difference(&list_warnings(&previous)) {
            tracing::warn!("{}", warning.escape_debug());
        }
        Ok(())
    }
}
