//! The history checker. It derives every expected answer from the workload's files.

mod answers;
mod events;
mod model;
mod report;
mod versions;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use blindlist_launcher::LocalCluster;
use blindlist_protocol::Operator;
use blindlist_table::Record;

use self::answers::{AnswerChecker, CheckedLookup};
use self::events::{Event, process_events};
use self::model::ListModel;
pub use self::report::{Occurrences, Verification, Violation};
use self::versions::{RecordedVersion, index_versions};
use crate::LoadError;
use crate::limits::DEFAULT_MAX_SHARE;
use crate::options::{parse_range, parse_share};
use crate::workload::Workload;

const DEFAULT_FRESHNESS_MS: u32 = 600_000;
/// The default timeout of a check is at least this in every link profile.
const MIN_CHECK_TIMEOUT_MS: u32 = 3000;

/// Returns the records of a version from one operator's stores, or why it cannot.
pub type ExportFunction<'a> = dyn Fn(Operator, u64) -> Result<Vec<Record>, String> + 'a;

/// The limits that a verification applies.
#[derive(Clone, Debug, clap::Args)]
pub struct VerifyOptions {
    /// Only the clients START to END-1, written START..END [default: all]
    #[arg(long, value_parser = parse_range, value_name = "RANGE")]
    pub client_range: Option<Range<u32>>,
    /// Fail above this share of refused lookups [default: the value in workload.json, or 0.001]
    #[arg(long, value_parser = parse_share)]
    pub max_refused_share: Option<f64>,
    /// Export evenly spaced versions, always including the newest, if all would exceed this many records; 0 for none
    #[arg(long, default_value_t = 4_000_000)]
    pub max_exported_records: u64,
    /// 1 or 4. With 4, an answer with long details may lack its least specific matches [default: the profile's in `replay`, otherwise 1]
    #[arg(long, value_name = "N")]
    pub stripes: Option<u8>,
    /// Such an answer is accepted after this time, or at a new version [default: the clients' timeout in `replay`, otherwise 3000]
    #[arg(long, value_name = "MS")]
    pub check_timeout_ms: Option<u32>,
}

impl Default for VerifyOptions {
    fn default() -> Self {
        Self {
            client_range: None,
            max_refused_share: None,
            max_exported_records: u64::MAX,
            stripes: None,
            check_timeout_ms: None,
        }
    }
}

/// The end and the version of a result.
#[derive(Clone, Copy)]
struct Completion {
    end: Duration,
    version: Option<u64>,
}

/// Checks the union of the histories at `paths` against `workload`.
///
/// With `is_partial`, another history holds the `saved` events, and an answer without one is unattributed: it is
/// wrong if it agrees with no version of the list, and otherwise not verified. With `export`, both operators must still hold the saved versions.
pub fn verify_history(
    workload: &Workload,
    paths: &[PathBuf],
    options: &VerifyOptions,
    is_partial: bool,
    export: Option<&ExportFunction>,
) -> Result<Verification, LoadError> {
    let mut verification = Verification::default();
    let mut saved_events = Vec::new();
    let select_saved = |event| if let Event::Saved(saved) = event { Some(saved) } else { None };
    process_events(paths, |line| line.contains("\"saved\""), select_saved, |saved| saved_events.extend(saved))?;
    let versions = index_versions(saved_events, &workload.sources, is_partial, &mut verification);

    let model = ListModel::new(&workload.sources);
    let freshness_ms = workload.settings.freshness_ms.unwrap_or(DEFAULT_FRESHNESS_MS).into();
    let is_striped = options.stripes > Some(1);
    let check_timeout_ms = options.check_timeout_ms.unwrap_or(MIN_CHECK_TIMEOUT_MS).into();
    let checker = AnswerChecker {
        workload,
        model: &model,
        versions: &versions,
        freshness_ms,
        is_partial,
        is_striped,
        check_timeout_ms,
    };
    let mut completions = vec![None; workload.lookups.len()];
    let check_event =
        |event| if let Event::Lookup(lookup) = event { Some(checker.check_lookup(&lookup)) } else { None };
    process_events(
        paths,
        |_| true,
        check_event,
        |lookup| {
            if let Some(lookup) = lookup {
                record_lookup(lookup, &versions, &mut completions, &mut verification);
            }
        },
    )?;
    check_clients(workload, &completions, options, &mut verification);
    let max_refused_share = options.max_refused_share.or(workload.settings.max_refused_share);
    check_refusals(max_refused_share.unwrap_or(DEFAULT_MAX_SHARE), &mut verification);
    if let Some(export) = export {
        let record_count = workload.sources[0].changes.len().max(1) as u64;
        let max_version_count = options.max_exported_records.div_ceil(2 * record_count);
        check_exports(&model, &versions, max_version_count as usize, export, &mut verification);
    }
    Ok(verification)
}

/// The [`ExportFunction`] of a cluster directory.
pub fn export_version(cluster: &LocalCluster, operator: Operator, version: u64) -> Result<Vec<Record>, String> {
    let table =
        cluster.get_store_directories(Some(operator)).and_then(|stores| Ok(stores.read_version(Some(version))?));
    Ok(table.map_err(|error| error.to_string())?.iter_records().collect())
}

/// Returns whether `records` are the list of `workload` after the source with `source_index`.
pub(crate) fn is_list_after_source(workload: &Workload, source_index: usize, records: &[Record]) -> bool {
    ListModel::new(&workload.sources).find_difference(records, source_index).is_none()
}

fn record_lookup(
    lookup: CheckedLookup,
    versions: &BTreeMap<u64, RecordedVersion>,
    completions: &mut [Option<Completion>],
    verification: &mut Verification,
) {
    let CheckedLookup { lookup_index, end_ms, version, staleness_ms, is_shortened, violations } = lookup;
    verification.shortened_answers += u64::from(is_shortened);
    violations.into_iter().for_each(|(violation, description)| verification.add_violation(violation, description));
    verification.max_staleness_ms = verification.max_staleness_ms.max(staleness_ms.round());
    *match version {
        None => &mut verification.refused,
        Some(version) if versions.contains_key(&version) => &mut verification.exact_answers,
        Some(_) => &mut verification.unattributed_answers,
    } += 1;
    let completion = Completion { end: Duration::from_micros((end_ms * 1000.0).round() as u64), version };
    if completions.get_mut(lookup_index).is_some_and(|entry| entry.replace(completion).is_some()) {
        verification.add_violation(Violation::DuplicateResult, format!("lookup {lookup_index} has several results"));
    }
}

/// Checks that each row has a result, and that no client's version decreases between checks that do not overlap.
fn check_clients(
    workload: &Workload,
    completions: &[Option<Completion>],
    options: &VerifyOptions,
    verification: &mut Verification,
) {
    // For each client, the newest version among the checks that ended before the current row starts.
    let mut min_versions = vec![0; workload.settings.client_count as usize];
    let mut unfinished = BinaryHeap::<Reverse<(Duration, usize, u64)>>::new();
    for (index, (row, completion)) in workload.lookups.iter().zip(completions).enumerate() {
        while let Some(&Reverse((_, client_index, version))) = unfinished.peek().filter(|entry| entry.0.0 < row.offset)
        {
            min_versions[client_index] = version.max(min_versions[client_index]);
            unfinished.pop();
        }
        match *completion {
            Some(Completion { end, version: Some(version) }) => {
                let (client_index, min_version) = (row.client_index as usize, min_versions[row.client_index as usize]);
                if version < min_version {
                    let description =
                        format!("lookup {index}: client {client_index} used {version} after {min_version}");
                    verification.add_violation(Violation::VersionRegression, description);
                }
                unfinished.push(Reverse((end, client_index, version)));
            }
            None if options.client_range.as_ref().is_none_or(|range| range.contains(&row.client_index)) => {
                verification.add_violation(Violation::MissingResult, format!("lookup {index} has no result"));
            }
            _ => {}
        }
    }
}

fn check_refusals(max_share: f64, verification: &mut Verification) {
    let refused = verification.refused;
    let total = refused + verification.exact_answers + verification.unattributed_answers;
    if refused as f64 > max_share * total as f64 {
        let description = format!("{refused} of {total} lookups were refused; --max-refused-share is {max_share}");
        verification.add_violation(Violation::TooManyRefusals, description);
    }
}

fn check_exports(
    model: &ListModel,
    versions: &BTreeMap<u64, RecordedVersion>,
    max_version_count: usize,
    export: &ExportFunction,
    verification: &mut Verification,
) {
    let stride = versions.len().div_ceil(max_version_count.max(1)).max(1);
    for (&version, saved) in versions.iter().rev().step_by(stride).take(max_version_count) {
        for operator in Operator::BOTH {
            verification.exports += 1;
            let records = export(operator, version);
            if let Some(cause) =
                records.map_or_else(Some, |records| model.find_difference(&records, saved.source_index))
            {
                verification.add_violation(Violation::LostVersion, format!("version {version} at {operator}: {cause}"));
            }
        }
    }
}
