//! The seeded generator of workload directories.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use blindlist_protocol::{Operator, Role};
use blindlist_runtime::{Random, SeededRandom};
use clap::ValueEnum;
use serde::Serialize;

use super::rows::{FAULT_COLUMNS, LOOKUP_COLUMNS};
use super::{
    FAULT_FILE, FaultAction, LIST_FILE, LOOKUP_FILE, MAX_CLIENT_COUNT, SETTINGS_FILE, Settings, UPDATE_DIRECTORY,
};
use crate::LoadError;
use crate::error::{check_input, wrap_file_error};
use crate::history::write_json_line;
use crate::options::parse_share;
use crate::synthetic::{SyntheticList, Traffic, TrafficOptions};

/// The parameters of a generated workload.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    /// The list and its updates.
    #[command(flatten)]
    pub list: SyntheticList,
    /// The link checks.
    #[command(flatten)]
    pub traffic: TrafficOptions,
    /// Client sessions
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_CLIENT_COUNT)))]
    pub clients: u32,
    /// The tick that --slots-per-tick refers to
    #[arg(long, default_value_t = 200)]
    pub tick_ms: u32,
    /// Slots of all clients together
    #[arg(long, default_value_t = 256)]
    pub slots_per_tick: u32,
    /// Capacity of the table [default: the record count]
    #[arg(long)]
    pub max_records: Option<u64>,
    /// Time between two updates; 0 for none
    #[arg(long, default_value_t = 0)]
    pub update_interval_ms: u64,
    /// How long a version may be used after a newer one is saved [default: ten minutes]
    #[arg(long)]
    pub freshness_ms: Option<u32>,
    /// Make verification fail above this share of refused lookups
    #[arg(long, value_parser = parse_share)]
    pub max_refused_share: Option<f64>,
    /// Make a replay fail above this share of slots that are not on time
    #[arg(long, value_parser = parse_share)]
    pub max_missed_slot_share: Option<f64>,
    /// Time between the starts of two random faults; 0 for none
    #[arg(long, default_value_t = 0)]
    pub fault_interval_ms: u64,
    /// Length of each fault; faults overlap if it exceeds the interval
    #[arg(long, default_value_t = 1000)]
    pub fault_duration_ms: u64,
    /// Actions to draw faults from
    #[arg(long, value_delimiter = ',', default_value = "kill,pause,wipe,partition")]
    pub fault_actions: Vec<FaultAction>,
    /// Roles to draw faults from
    #[arg(long, value_delimiter = ',', default_value = "publisher,store,worker,frontend")]
    pub fault_roles: Vec<FaultRole>,
}

/// The command-line form of [`Role`].
#[derive(Clone, Copy, Debug, ValueEnum)]
#[allow(missing_docs, reason = "the variants are those of Role")]
pub enum FaultRole {
    Publisher,
    Store,
    Worker,
    Frontend,
}

/// Writes a workload into `directory`, which must be empty or absent. Equal options give equal files.
pub fn write_workload(directory: &Path, options: &WorkloadOptions) -> Result<(), LoadError> {
    let duration_ms = options.traffic.duration_ms;
    let update_count = count_periodic_offsets(options.update_interval_ms, duration_ms);
    let list = if update_count == 0 { options.list.without_updates() } else { options.list };
    list.check_step(update_count)?;
    let update_offsets: Vec<_> = iter_periodic_offsets(options.update_interval_ms, duration_ms).collect();
    let mut traffic = Traffic::new(list, &options.traffic, 0, options.clients)?;
    fs::create_dir_all(directory).map_err(wrap_file_error("create", directory))?;
    let is_empty = fs::read_dir(directory).map_err(wrap_file_error("list", directory))?.next().is_none();
    check_input(is_empty, format_args!("the output directory {} is not empty", directory.display()))?;
    let update_directory = directory.join(UPDATE_DIRECTORY);
    fs::create_dir_all(&update_directory).map_err(wrap_file_error("create", &update_directory))?;

    write_lines(&directory.join(LIST_FILE), list.iter_list_lines())?;
    for (step, offset) in (1..).zip(&update_offsets) {
        write_lines(&update_directory.join(format!("{offset}.jsonl")), list.get_update_lines(step))?;
    }
    write_csv(&directory.join(LOOKUP_FILE), &LOOKUP_COLUMNS, |writer| {
        while let Some((offset, client_index)) = traffic.draw_arrival() {
            let step = update_offsets.partition_point(|&update| Duration::from_millis(update) <= offset);
            let (url, _) = traffic.draw_url(step as u64);
            writer.serialize((offset.as_millis() as u64, client_index, url))?;
        }
        Ok(())
    })?;
    write_csv(&directory.join(FAULT_FILE), &FAULT_COLUMNS, |writer| write_faults(writer, options))?;
    let settings = Settings {
        client_count: options.clients,
        duration_ms,
        tick_ms: Some(options.tick_ms),
        slots_per_tick: Some(options.slots_per_tick),
        max_records: Some(options.max_records.unwrap_or(list.record_count)),
        freshness_ms: options.freshness_ms,
        publish_interval_ms: None,
        max_refused_share: options.max_refused_share,
        max_missed_slot_share: options.max_missed_slot_share,
    };
    write_lines(&directory.join(SETTINGS_FILE), [settings])
}

/// Returns the number of positive multiples of `interval_ms` below `duration_ms`.
pub(crate) fn count_periodic_offsets(interval_ms: u64, duration_ms: u64) -> u64 {
    duration_ms.saturating_sub(1).checked_div(interval_ms).unwrap_or(0)
}

/// Returns the positive multiples of `interval_ms` below `duration_ms`.
pub(crate) fn iter_periodic_offsets(interval_ms: u64, duration_ms: u64) -> impl Iterator<Item = u64> {
    (1..=count_periodic_offsets(interval_ms, duration_ms)).map(move |factor| factor * interval_ms)
}

fn write_faults(writer: &mut csv::Writer<File>, options: &WorkloadOptions) -> csv::Result<()> {
    /// A common multiple of the node counts of all profiles, so that wrapped indices are uniform.
    const INDEX_BOUND: usize = 480;
    let mut random = SeededRandom::new(!options.traffic.seed);
    let mut draw_index = |bound: usize| random.next_below(bound as u64) as usize;
    for offset in iter_periodic_offsets(options.fault_interval_ms, options.traffic.duration_ms) {
        let action = options.fault_actions[draw_index(options.fault_actions.len())];
        let role = match options.fault_roles[draw_index(options.fault_roles.len())] {
            FaultRole::Publisher => Role::Publisher,
            FaultRole::Store => Role::Store,
            FaultRole::Worker => Role::Worker,
            FaultRole::Frontend => Role::Frontend,
        };
        let operator = (role != Role::Publisher).then(|| Operator::BOTH[draw_index(2)]);
        writer.serialize((offset, action, operator, role, draw_index(INDEX_BOUND), options.fault_duration_ms))?;
    }
    Ok(())
}

fn write_lines(path: &Path, values: impl IntoIterator<Item = impl Serialize>) -> Result<(), LoadError> {
    let write = || {
        let mut writer = BufWriter::new(File::create(path)?);
        values.into_iter().try_for_each(|value| write_json_line(&mut writer, &value))?;
        writer.flush()
    };
    write().map_err(wrap_file_error("write", path))
}

fn write_csv(
    path: &Path,
    columns: &[&str],
    write_rows: impl FnOnce(&mut csv::Writer<File>) -> csv::Result<()>,
) -> Result<(), LoadError> {
    let write = || -> io::Result<()> {
        let mut writer = csv::Writer::from_path(path)?;
        writer.write_record(columns)?;
        write_rows(&mut writer)?;
        writer.flush()
    };
    write().map_err(wrap_file_error("write", path))
}
