//! Predictable updates of the synthetic list, and traffic whose expected answers need no copy of the list.
//!
//! Update number `step`, from 1, consists of *change groups*. Group `g` deletes the synthetic records `3g` and
//! `3g + 1`, changes record `3g + 2`, adds a path under that record's host, and adds a new host. No entry is modified
//! twice, so every URL has one answer before its group's step and one from that step on.

mod traffic;

use std::ops::Range;

use blindlist_feed::ListLine;
use blindlist_launcher::synthetic::{DetailSizes, get_synthetic_expression};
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
    /// The details of the list and of its updates, as in `cluster up --details`
    #[arg(long, value_enum, default_value_t)]
    #[serde(default)]
    pub details: DetailSizes,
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
        let (Self { record_count, changes_per_update, .. }, max_step) = (self, self.get_max_step());
        check_input(
            step <= max_step,
            format_args!("{record_count} records allow {max_step} updates of {changes_per_update} changes, not {step}"),
        )
    }

    /// Returns the lines of the first version.
    pub fn iter_list_lines(&self) -> impl Iterator<Item = ListLine> {
        (0..self.record_count).map(|index| self.create_original_line(index))
    }

    /// Returns the lines of update `step`, from 1.
    pub fn get_update_lines(&self, step: u64) -> Vec<ListLine> {
        let lines = self.get_groups(step).flat_map(|group| {
            let [first, second] =
                [0, 1].map(|index| ListLine::new_delete(get_synthetic_expression(RECORDS_PER_GROUP * group + index)));
            [
                first,
                second,
                self.create_changed_line(group),
                self.create_path_line(group),
                self.create_added_line(group),
            ]
        });
        lines.collect()
    }

    /// Returns the changes of update `step`, from 1.
    pub fn get_update_changes(&self, step: u64) -> Vec<Change> {
        let convert = |line: ListLine| match (hash_expression(&line.url), line.threat_type.zip(line.detail)) {
            (hash, Some((threat_type, detail))) => {
                Change::Upsert(Record::new(hash, threat_type, &detail).expect("generated details are valid"))
            }
            (hash, None) => Change::Delete(hash),
        };
        self.get_update_lines(step).into_iter().map(convert).collect()
    }

    /// Returns a URL of one expression that update `step` lists, if there is such an update.
    pub fn create_probe(&self, step: u64) -> Option<(String, Target)> {
        let group = (1..=self.get_max_step()).contains(&step).then(|| self.get_groups(step).start)?;
        Some((self.create_added_line(group).url, Target::Added(group)))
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

    /// Returns the entries that `target` matches before its change step, or from that step on.
    pub fn get_matches(&self, target: Target, is_after_change: bool) -> Vec<ListLine> {
        match (target, is_after_change) {
            (Target::Unlisted, _) | (Target::Deleted(_), true) | (Target::Added(_), false) => Vec::new(),
            (Target::Stable(index), _) | (Target::Deleted(index), false) => vec![self.create_original_line(index)],
            (Target::Changed(group) | Target::ChangedWithPath(group), false) => {
                vec![self.create_original_line(get_changed_index(group))]
            }
            (Target::Changed(group), true) => vec![self.create_changed_line(group)],
            (Target::ChangedWithPath(group), true) => {
                vec![self.create_path_line(group), self.create_changed_line(group)]
            }
            (Target::Added(group), true) => vec![self.create_added_line(group)],
        }
    }

    fn create_original_line(&self, index: u64) -> ListLine {
        let record = self.details.create_record(index);
        let threat_type = record.threat_type().expect("synthetic records are threats");
        ListLine::new(get_synthetic_expression(index), threat_type, record.detail())
    }

    fn create_changed_line(&self, group: u64) -> ListLine {
        self.create_upsert_line(Target::Changed(group), ThreatType::Phishing, format!("changed record {group}"))
    }

    fn create_path_line(&self, group: u64) -> ListLine {
        self.create_upsert_line(Target::ChangedWithPath(group), ThreatType::Malware, format!("added path {group}"))
    }

    fn create_added_line(&self, group: u64) -> ListLine {
        self.create_upsert_line(Target::Added(group), ThreatType::Unwanted, format!("added host {group}"))
    }

    fn create_upsert_line(&self, target: Target, threat_type: ThreatType, label: String) -> ListLine {
        let expression = target.get_expression().expect("an updated target has an expression");
        ListLine::new_upsert(expression, threat_type, self.details.create_detail(label))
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
    /// Returns the target's most specific expression.
    pub fn get_expression(self) -> Option<String> {
        match self {
            Self::Unlisted => None,
            Self::Stable(index) | Self::Deleted(index) => Some(get_synthetic_expression(index)),
            Self::Changed(group) => Some(get_synthetic_expression(get_changed_index(group))),
            Self::ChangedWithPath(group) => Some(get_synthetic_expression(get_changed_index(group)) + ADDED_PATH),
            Self::Added(group) => Some(format!("added-{group}.example/")),
        }
    }
}

fn get_changed_index(group: u64) -> u64 {
    RECORDS_PER_GROUP * group + 2
}
