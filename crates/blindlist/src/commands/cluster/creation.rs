//! The options of a new cluster.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use blindlist_cluster::config::{WorkerSection, read_toml};
use blindlist_cluster::{ClusterOptions, InitialList, LOOPBACK_DATAGRAM_SIZE, LocalCluster, Placement};
use blindlist_feed::ImportMode;
use blindlist_protocol::{DeploymentSpec, Profile};
use blindlist_table::MAX_RECORDS;
use toml::{Table, Value};

use crate::capacity::find_scan_shortfall;
use crate::import::{ImportArguments, import_with_progress};
use crate::machine::{check_memory, count_cpus, fit_small_spec, select_backend};
use crate::output::print_progress;

const DEFAULT_PREFILTER_BITS: u8 = 40;
/// The least room for new records.
const MIN_SPARE_RECORDS: u64 = 10_000;
/// A list gets room to double up to this size, and to grow by a quarter beyond it.
const MAX_DOUBLED_RECORDS: u64 = 100_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum ProfileArgument {
    /// Runs both operators on two cores
    #[default]
    Small,
    /// A 200 ms tick of 4,096 slots over 32 shards per operator
    Reference,
    /// A 30 s tick with one slot per client, and a prefilter
    Fleet,
}

impl From<ProfileArgument> for Profile {
    fn from(argument: ProfileArgument) -> Self {
        [Self::Small, Self::Reference, Self::Fleet][argument as usize]
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Options for a new cluster")]
pub struct CreationArguments {
    /// A list or feed file for the first version; may be repeated [default: an empty list]
    #[arg(long, value_name = "FILE", conflicts_with = "synthetic")]
    list: Vec<PathBuf>,
    /// List the hosts listed-0.example to listed-(COUNT-1).example
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(..=MAX_RECORDS))]
    synthetic: Option<u64>,
    /// The topology and the default load
    #[arg(long, value_enum, default_value_t)]
    profile: ProfileArgument,
    /// Give clients a prefilter
    #[arg(long)]
    prefilter: bool,
    /// The first of the consecutive UDP and TCP ports [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// The capacity of the table [default: the list with room to grow]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAX_RECORDS))]
    max_records: Option<u64>,
    /// The tick [default: the profile's]
    #[arg(long, value_name = "MS")]
    tick_ms: Option<u32>,
    /// The clients that one cell admits, the agent included [default: the profile's]
    #[arg(long, value_name = "N")]
    clients: Option<u32>,
    /// The slots of one cell in a tick, shared equally among its clients [default: the profile's]
    #[arg(long, value_name = "N")]
    slots_per_tick: Option<u32>,
    /// The cells of each operator [default: 1]
    #[arg(long, value_name = "N")]
    cells: Option<usize>,
    /// k: the workers of a partition whose answers suffice [default: the profile's]
    #[arg(long, value_name = "K")]
    data_shards: Option<NonZeroUsize>,
    /// m: the workers of a partition that may be slow or dead [default: the profile's]
    #[arg(long, value_name = "M")]
    parity_shards: Option<usize>,
    /// The largest UDP payload on server links [default: 60000 on loopback, 1400 with a placement]
    #[arg(long, value_name = "BYTES")]
    datagram_size: Option<usize>,
    /// A TOML file whose fields replace those of the resulting public/spec.toml
    #[arg(long, value_name = "FILE")]
    spec: Option<PathBuf>,
    /// Replace one field of the spec, such as generation.freshness_ms=20000; may be repeated
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<String>,
    /// The scan threads of each worker [default: the host's CPUs divided among its workers]
    #[arg(long, value_name = "N")]
    worker_threads: Option<NonZeroUsize>,
    /// The workers' scan kernel [default: the fastest that the CPU supports]
    #[arg(long, value_name = "NAME")]
    backend: Option<String>,
    /// Leave out the agent
    #[arg(long)]
    no_agent: bool,
    /// A directory whose files replace the list whenever they have changed, checked on the publisher's schedule
    #[arg(long, value_name = "DIR")]
    feed_directory: Option<PathBuf>,
    #[command(flatten)]
    import: ImportArguments,
}

impl CreationArguments {
    /// Writes the cluster directory. After an error nothing has changed.
    pub fn create_cluster(&self, directory: &Path, placement: Option<Placement>) -> Result<LocalCluster> {
        let overrides = self.read_overrides()?;
        let (initial_list, record_count) = self.read_initial_list()?;
        let max_records = self.max_records.unwrap_or_else(|| choose_max_records(record_count, self.profile.into()));
        let spec = apply_overrides(&self.create_spec(max_records, placement.is_none())?, overrides)?;
        let (generation, settings) = (&spec.generation, &spec.settings);
        let max_records = generation.max_records;
        ensure!(record_count <= max_records, "the list has {record_count} records; max_records is {max_records}");
        if placement.is_none() {
            check_memory(&spec)?;
            let (backend, worker_count) =
                (select_backend(self.backend.as_deref())?, 2 * spec.cell_count * settings.get_worker_count());
            if let Some(shortfall) = find_scan_shortfall(generation, settings, backend, worker_count, count_cpus())? {
                print_progress(format_args!("warning: {shortfall}"));
            }
        }
        print_progress(format_args!(
            "{record_count} records, max_records {max_records}, {} workers per operator, {} slots per client every {} ms",
            settings.get_worker_count() * spec.cell_count,
            generation.slots_per_request,
            generation.request_interval_ms,
        ));
        let feed_directory = self.feed_directory.as_deref().map(|path| {
            ensure!(path.is_dir(), "--feed-directory {} is not a directory", path.display());
            Ok(path.canonicalize()?)
        });
        let options = ClusterOptions {
            binary_path: None,
            base_port: self.base_port,
            has_agent: !self.no_agent,
            initial_list,
            placement,
            worker: WorkerSection { threads: self.worker_threads, backend: self.backend.clone() },
            feed_directory: feed_directory.transpose()?,
        };
        Ok(LocalCluster::create(directory, &spec, options)?)
    }

    fn read_initial_list(&self) -> Result<(InitialList, u64)> {
        if self.list.is_empty() {
            let count = self.synthetic.unwrap_or(0);
            return Ok((InitialList::Synthetic(count), count));
        }
        let options = self.import.create_options(ImportMode::Replace, self.max_records.unwrap_or(MAX_RECORDS));
        let changes = import_with_progress(&self.list, &options)?.changes;
        let count = changes.len() as u64;
        Ok((InitialList::Changes(changes), count))
    }

    fn create_spec(&self, max_records: u64, is_loopback: bool) -> Result<DeploymentSpec> {
        let profile = Profile::from(self.profile);
        let backend = is_loopback.then(|| select_backend(self.backend.as_deref())).transpose()?;
        let has_default_load = [self.tick_ms, self.clients, self.slots_per_tick].iter().all(Option::is_none);
        let mut spec = match backend {
            Some(backend) if profile == Profile::Small && has_default_load => fit_small_spec(max_records, backend)?,
            _ => {
                let (tick_ms, default_clients, default_slots) = profile.get_default_load();
                let clients = self.clients.unwrap_or(default_clients);
                let slots = self.slots_per_tick.unwrap_or(clients.saturating_mul(default_slots / default_clients));
                DeploymentSpec::with_load(profile, max_records, self.tick_ms.unwrap_or(tick_ms), clients, slots)?
            }
        };
        if self.prefilter {
            spec.generation.prefilter_bits.get_or_insert(DEFAULT_PREFILTER_BITS);
        }
        spec.cell_count = self.cells.unwrap_or(spec.cell_count);
        let settings = &mut spec.settings;
        settings.set_data_shards(self.data_shards.map_or(settings.data_shards, NonZeroUsize::get));
        settings.parity_shards = self.parity_shards.unwrap_or(settings.parity_shards);
        let default_datagram_size = if is_loopback { LOOPBACK_DATAGRAM_SIZE } else { settings.datagram_size };
        settings.datagram_size = self.datagram_size.unwrap_or(default_datagram_size);
        Ok(spec)
    }

    fn read_overrides(&self) -> Result<Table> {
        let mut overrides = self.spec.as_deref().map(read_toml).transpose()?.unwrap_or_default();
        for assignment in &self.set {
            merge_tables(&mut overrides, assignment.parse().with_context(|| format!("invalid --set {assignment:?}"))?);
        }
        Ok(overrides)
    }
}

/// Returns the default capacity. Only profile `small` adds a share of the list: the others are for measurements at size.
pub fn choose_max_records(record_count: u64, profile: Profile) -> u64 {
    let growth = match profile {
        Profile::Small => record_count.min(MAX_DOUBLED_RECORDS).max(record_count / 4),
        Profile::Reference | Profile::Fleet => 0,
    };
    (record_count + growth.max(MIN_SPARE_RECORDS)).min(MAX_RECORDS)
}

fn apply_overrides(spec: &DeploymentSpec, overrides: Table) -> Result<DeploymentSpec> {
    let mut table = Table::try_from(spec)?;
    merge_tables(&mut table, overrides);
    let spec: DeploymentSpec = table.try_into().context("invalid --spec or --set")?;
    spec.validate()?;
    Ok(spec)
}

fn merge_tables(destination: &mut Table, source: Table) {
    for (key, value) in source {
        match (destination.get_mut(&key), value) {
            (Some(Value::Table(destination)), Value::Table(source)) => merge_tables(destination, source),
            (_, value) => drop(destination.insert(key, value)),
        }
    }
}
