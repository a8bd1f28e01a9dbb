//! The files of a workload directory.

mod generate;
mod rows;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use blindlist_feed::{Exception, ImportMode, ImportOptions, import_files};
use blindlist_table::{Change, Record, RecordKind};
use serde::{Deserialize, Serialize};

pub use self::generate::{WorkloadOptions, write_workload};
pub(crate) use self::generate::{count_periodic_offsets, iter_periodic_offsets};
pub use self::rows::{Fault, FaultAction, Lookup};
use crate::LoadError;
use crate::clock::MAX_OFFSET_MS;
use crate::error::{check_input, wrap_file_error};

const SETTINGS_FILE: &str = "workload.json";
const LIST_FILE: &str = "list.jsonl";
const UPDATE_DIRECTORY: &str = "updates";
const LOOKUP_FILE: &str = "lookups.csv";
const FAULT_FILE: &str = "faults.csv";
const MAX_CLIENT_COUNT: u32 = 1 << 24;

/// The contents of `workload.json`. Unknown fields are ignored, and absent ones take the profile's value.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    /// The number of client sessions.
    pub client_count: u32,
    /// The length of the measured window. It is extended to the offset of the last lookup.
    #[serde(default)]
    pub duration_ms: u64,
    /// The tick that `slots_per_tick` refers to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tick_ms: Option<u32>,
    /// The slots of all clients together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slots_per_tick: Option<u32>,
    /// The capacity of the table.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_records: Option<u64>,
    /// How long a version may be used after a newer one is saved. The default is ten minutes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub freshness_ms: Option<u32>,
    /// The interval at which the publisher issues a version even without changes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub publish_interval_ms: Option<u32>,
    /// Verification fails if a larger share of the lookups is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_refused_share: Option<f64>,
    /// A replay fails if a larger share of the slots is not on time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_missed_slot_share: Option<f64>,
}

/// `list.jsonl` or one update file.
pub struct Source {
    /// The path relative to the workload directory, as `saved` events name it.
    pub name: String,
    /// The time at which it is published.
    pub offset: Duration,
    /// One change per hash, in ascending hash order.
    pub changes: Vec<Change>,
    /// The expression of each exception among `changes`, by hash.
    pub exceptions: BTreeMap<[u8; 32], Box<str>>,
}

impl Source {
    fn find_change(&self, hash: &[u8; 32]) -> Option<&Change> {
        Some(&self.changes[self.changes.binary_search_by_key(hash, Change::hash).ok()?])
    }
}

/// A parsed workload directory.
pub struct Workload {
    /// The contents of `workload.json`.
    pub settings: Settings,
    /// The list, then the updates in order of offset.
    pub sources: Vec<Source>,
    /// The rows of `lookups.csv`.
    pub lookups: Vec<Lookup>,
    /// The rows of `faults.csv`.
    pub faults: Vec<Fault>,
}

impl Workload {
    /// Reads and validates every file. `updates` and `faults.csv` may be absent.
    pub fn read(directory: &Path) -> Result<Self, LoadError> {
        let settings = read_settings(&directory.join(SETTINGS_FILE))?;
        let names = [(Duration::ZERO, LIST_FILE.to_owned())].into_iter().chain(list_updates(directory)?);
        let sources = names.map(|(offset, name)| read_source(directory, name, offset, settings.max_records));
        let sources: Vec<_> = sources.collect::<Result<_, LoadError>>()?;
        check_exceptions(&sources)?;
        let lookups = rows::read_lookups(&directory.join(LOOKUP_FILE), settings.client_count)?;
        let fault_path = directory.join(FAULT_FILE);
        let faults = if fault_path.exists() { rows::read_faults(&fault_path)? } else { Vec::new() };
        Ok(Self { settings, sources, lookups, faults })
    }

    /// Returns the paths of the files that this workload was read from, given its `directory`.
    pub(crate) fn list_paths(&self, directory: &Path) -> Vec<PathBuf> {
        let sources = self.sources.iter().map(|source| source.name.as_str());
        [SETTINGS_FILE, LOOKUP_FILE, FAULT_FILE].into_iter().chain(sources).map(|name| directory.join(name)).collect()
    }

    /// Returns the length of the measured window, which contains every lookup's offset.
    pub fn get_duration(&self) -> Duration {
        let last_offset = self.lookups.last().map_or(Duration::ZERO, |lookup| lookup.offset);
        Duration::from_millis(self.settings.duration_ms).max(last_offset)
    }
}

fn read_settings(path: &Path) -> Result<Settings, LoadError> {
    let text = fs::read_to_string(path).map_err(wrap_file_error("read", path))?;
    let settings: Settings = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| LoadError::invalid_line(path, error.line() as u64, error))?;
    let Settings { client_count, duration_ms, .. } = settings;
    let name = path.display();
    check_input(
        (1..=MAX_CLIENT_COUNT).contains(&client_count),
        format_args!("{name}: client_count is {client_count}; expected 1 to {MAX_CLIENT_COUNT}"),
    )?;
    check_input(
        duration_ms <= MAX_OFFSET_MS,
        format_args!("{name}: duration_ms is {duration_ms}; expected at most {MAX_OFFSET_MS}"),
    )?;
    Ok(settings)
}

/// Returns the offset and the relative path of each update file, in order of offset.
fn list_updates(directory: &Path) -> Result<Vec<(Duration, String)>, LoadError> {
    let path = directory.join(UPDATE_DIRECTORY);
    if !path.exists() {
        return Ok(Vec::new());
    }
    let mut updates = Vec::new();
    for entry in fs::read_dir(&path).map_err(wrap_file_error("list", &path))? {
        let name = entry.map_err(wrap_file_error("list", &path))?.file_name().to_string_lossy().into_owned();
        if name.starts_with('.') {
            continue;
        }
        let offset = name.strip_suffix(".jsonl").and_then(|stem| rows::parse_milliseconds("OFFSET_MS", stem).ok());
        let offset = offset.ok_or_else(|| {
            LoadError::InvalidInput(format!(
                "{}: expected a name of the form OFFSET_MS.jsonl",
                path.join(&name).display()
            ))
        })?;
        updates.push((offset, format!("{UPDATE_DIRECTORY}/{name}")));
    }
    updates.sort();
    Ok(updates)
}

/// A line that `publish` would skip is an error here, because lookups may depend on it.
fn read_source(
    directory: &Path,
    name: String,
    offset: Duration,
    max_records: Option<u64>,
) -> Result<Source, LoadError> {
    let defaults = ImportOptions::new(ImportMode::Update, max_records.unwrap_or(u64::from(u32::MAX)));
    let options = ImportOptions { allow_empty: true, allow_public_suffixes: true, ..defaults };
    let import = import_files(&[directory.join(&name)], &options, &|_| {})?;
    if let Some(skipped) = import.skipped.first() {
        return Err(LoadError::invalid_line(&skipped.file, skipped.line, skipped.reason));
    }
    let (mut changes, mut exceptions) = (import.changes, BTreeMap::new());
    for Exception { hash, expression } in import.exceptions {
        changes.push(Change::Upsert(Record::new(hash, RecordKind::Exception, "").expect("the detail is empty")));
        exceptions.insert(hash, expression);
    }
    changes.sort_by_key(Change::hash);
    Ok(Source { name, offset, changes, exceptions })
}

/// Fails if an exception has the expression of a listed entry, which the publisher would keep in its place.
fn check_exceptions(sources: &[Source]) -> Result<(), LoadError> {
    for (index, source) in sources.iter().enumerate() {
        for (hash, expression) in &source.exceptions {
            let previous = sources[..index].iter().rev().find_map(|earlier| earlier.find_change(hash));
            check_input(
                !matches!(previous, Some(Change::Upsert(record)) if record.threat_type().is_some()),
                format_args!(
                    "{}: the exception {expression} is a listed entry; delete that in an earlier update",
                    source.name
                ),
            )?;
        }
    }
    Ok(())
}
