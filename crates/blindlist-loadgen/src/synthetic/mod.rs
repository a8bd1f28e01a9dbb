//! Predictable updates of the synthetic list, and traffic whose expected answers need no copy of the list.
//!
//! Update number `step`, from 1, consists of *change groups*. Group `g` deletes the synthetic records `3g` and
//! `3g + 1`, changes record `3g + 2`, adds a path under that record's host, and adds a new host. No entry is modified
//! twice, so every URL has one answer before its group's step and one from that step on.

mod traffic;

use std::ops::Range;

use blindlist_feed::ListLine;
use blindlist_launcher::synthetic::{create_synthetic_record, get_synthetic_expression};
use blindlist_table::{Change, Record, ThreatType};
use blindlist_url::hash_expression;

pub use self::traffic::{Traffic, TrafficOptions, UrlMode};
use crate::LoadError;
use crate::error::check_input;

const CHANGES_PER_GROUP: u64 = 5;
const RECORDS_PER_GROUP: u64 = 3;
/// The path that a change group lists under its changed host.
const ADDED_PATH: &str = "download.exe";

/// The synthetic list and the size of its updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct SyntheticList {
    /// Records in the synthetic list, as in `cluster up --synthetic`
    #[arg(long = "records", default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..=1 << 32))]
    pub record_count: u64,
    /// Additions, changes and deletions in each update, rounded up to a multiple of 5
    #[arg(long, default_value_t = 100)]
    pub changes_per_update: u32,
}

/// The entries that a generated URL matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// None, in every version.
    Unlisted,
    /// The synthetic record with this index, which no update modifies.
    Stable(u64),
    /// The synthetic record with this index, until its change group deletes it.
    Deleted(u64),
    /// The changed host of this change group.
    Changed(u64),
    /// The changed host of this change group and the path that it adds. A mix of two versions would show here.
    ChangedWithPath(u64),
    /// The host that this change group adds.
    Added(u64),
}

impl SyntheticList {
    /// Returns the same list without updates.
    pub fn without_updates(self) -> Self {
        Self { changes_per_update: 0, ..self }
    }

    /// Returns the last step. Updates modify only the first half of the records.
    pub fn get_max_step(&self) -> u64 {
        (self.record_count / 2).checked_div(RECORDS_PER_GROUP * self.get_groups_per_step()).unwrap_or(0)
    }

    /// Fails if `step` exceeds [`get_max_step`](Self::get_max_step).
    pub fn check_step(&self, step: u64) -> Result<(), LoadError> {
        let (Self { record_count, changes_per_update }, max_step) = (self, self.get_max_step());
        check_input(
            step <= max_step,
            format_args!("{record_count} records allow {max_step} updates of {changes_per_update} changes, not {step}"),
        )
    }

    /// Returns the lines of the first version.
    pub fn iter_list_lines(&self) -> impl Iterator<Item = ListLine> {
        (0..self.record_count).map(create_original_line)
    }

    /// Returns the lines of update `step`, from 1.
    pub fn get_update_lines(&self, step: u64) -> Vec<ListLine> {
        let lines = self.get_groups(step).flat_map(|group| {
            let [first, second] =
                [0, 1].map(|index| ListLine::new_delete(get_synthetic_expression(RECORDS_PER_GROUP * group + index)));
            [first, second, create_changed_line(group), create_path_line(group), create_added_line(group)]
        });
        lines.collect()
    }

    /// Returns the changes of update `step`, from 1.
    pub fn get_update_changes(&self, step: u64) -> Vec<Change> {
        let convert = |line: ListLine| match (hash_expression(&line.url), line.threat_type.zip(line.detail)) {
            (hash, Some((threat_type, detail))) => {
                Change::Upsert(Record::new(hash, threat_type, &detail).expect("generated details are short"))
            }
            (hash, None) => Change::Delete(hash),
        };
        self.get_update_lines(step).into_iter().map(convert).collect()
    }

    /// Returns a URL of one expression that update `step` lists, if there is such an update.
    pub fn create_probe(&self, step: u64) -> Option<(String, Target)> {
        let group = (1..=self.get_max_step()).contains(&step).then(|| self.get_groups(step).start)?;
        Some((create_added_line(group).url, Target::Added(group)))
    }

    /// Returns the step that changes the answer for `target`, or 0 if none does.
    pub fn get_change_step(&self, target: Target) -> u64 {
        match target {
            Target::Unlisted | Target::Stable(_) => 0,
            Target::Deleted(index) => index / RECORDS_PER_GROUP / self.get_groups_per_step() + 1,
            Target::Changed(group) | Target::ChangedWithPath(group) | Target::Added(group) => {
                group / self.get_groups_per_step() + 1
            }
        }
    }

    fn get_groups_per_step(&self) -> u64 {
        u64::from(self.changes_per_update).div_ceil(CHANGES_PER_GROUP)
    }

    fn get_groups(&self, step: u64) -> Range<u64> {
        (step - 1) * self.get_groups_per_step()..step * self.get_groups_per_step()
    }

    /// Returns the indices of the records that no update modifies.
    fn get_stable_indices(&self) -> Range<u64> {
        self.get_max_step() * self.get_groups_per_step() * RECORDS_PER_GROUP..self.record_count
    }
}

impl Target {
    /// Returns the matching entries before the target's change step, or from that step on.
    pub fn get_matches(self, is_after_change: bool) -> Vec<ListLine> {
        match (self, is_after_change) {
            (Self::Unlisted, _) | (Self::Deleted(_), true) | (Self::Added(_), false) => Vec::new(),
            (Self::Stable(index), _) | (Self::Deleted(index), false) => vec![create_original_line(index)],
            (Self::Changed(group) | Self::ChangedWithPath(group), false) => {
                vec![create_original_line(get_changed_index(group))]
            }
            (Self::Changed(group), true) => vec![create_changed_line(group)],
            (Self::ChangedWithPath(group), true) => vec![create_path_line(group), create_changed_line(group)],
            (Self::Added(group), true) => vec![create_added_line(group)],
        }
    }

    /// Returns the target's most specific expression.
    pub fn get_expression(self) -> Option<String> {
        match self {
            Self::Unlisted => None,
            Self::Stable(index) | Self::Deleted(index) => Some(get_synthetic_expression(index)),
            _ => self.get_matches(true).into_iter().next().map(|line| line.url),
        }
    }
}

fn get_changed_index(group: u64) -> u64 {
    RECORDS_PER_GROUP * group + 2
}

fn create_original_line(index: u64) -> ListLine {
    let record = create_synthetic_record(index);
    ListLine::new(
        get_synthetic_expression(index),
        record.threat_type().expect("synthetic records are threats"),
        record.detail(),
    )
}

fn create_changed_line(group: u64) -> ListLine {
    let expression = get_synthetic_expression(get_changed_index(group));
    ListLine::new_upsert(expression, ThreatType::Phishing, format!("changed record {group}"))
}

fn create_path_line(group: u64) -> ListLine {
    let expression = get_synthetic_expression(get_changed_index(group)) + ADDED_PATH;
    ListLine::new_upsert(expression, ThreatType::Malware, format!("added path {group}"))
}

fn create_added_line(group: u64) -> ListLine {
    ListLine::new_upsert(format!("added-{group}.example/"), ThreatType::Unwanted, format!("added host {group}"))
}
