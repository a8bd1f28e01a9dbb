//! The options of a new cluster.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use blindlist_deploy::Placement;
use blindlist_deploy::config::WorkerSection;
use blindlist_launcher::synthetic::DetailSizes;
use blindlist_launcher::{ClusterOptions, InitialList, LocalCluster};
use blindlist_protocol::{DeploymentSpec, Profile};
use blindlist_runtime::count_cpus;
use blindlist_server::Edit;
use blindlist_table::MAX_RECORDS;

use crate::capacity::find_scan_shortfall;
use crate::commands::spec::SpecArguments;
use crate::import::InitialImportArguments;
use crate::machine::{check_memory, select_backend};
use crate::output::print_progress;

/// The least room for new records.
const MIN_SPARE_RECORDS: u64 = 10_000;
/// A list gets room to double up to this size, and to grow by a quarter beyond it.
const MAX_DOUBLED_RECORDS: u64 = 100_000;

#[derive(clap::Args)]
#[command(next_help_heading = "Options for a new cluster")]
pub struct CreationArguments {
    /// A list or feed file for the first version; may be repeated [default: an empty list]
    #[arg(long, value_name = "FILE", conflicts_with = "synthetic")]
    list: Vec<PathBuf>,
    /// List the hosts listed-0.example to listed-(COUNT-1).example
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(..=MAX_RECORDS))]
    synthetic: Option<u64>,
    /// The details of those hosts
    #[arg(long, value_enum, default_value_t, requires = "synthetic")]
    details: DetailSizes,
    #[command(flatten)]
    spec: SpecArguments,
    /// The first of the consecutive UDP and TCP ports [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// The capacity of the table [default: the list with room to grow]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAX_RECORDS))]
    max_records: Option<u64>,
    /// The cells of each operator [default: 1]
    #[arg(long, value_name = "N")]
    cells: Option<usize>,
    /// The scan threads of each worker [default: the host's CPUs divided among its workers]
    #[arg(long, value_name = "N")]
    worker_threads: Option<NonZeroUsize>,
    /// The workers' scan kernel [default: the fastest that the CPU supports]
    #[arg(long, value_name = "NAME")]
    backend: Option<String>,
    /// Leave out the agent
    #[arg(long)]
    no_agent: bool,
    /// A directory of feeds, whose changes the publisher applies on its schedule
    #[arg(long, value_name = "DIR")]
    feed_directory: Option<PathBuf>,
    #[command(flatten)]
    import: InitialImportArguments,
}

impl CreationArguments {
    /// Writes the cluster directory if `check_spec` accepts its parameters. After an error nothing has changed.
    pub fn create_cluster(
        &self,
        directory: &Path,
        placement: Option<Placement>,
        check_spec: impl FnOnce(&DeploymentSpec) -> Result<()>,
    ) -> Result<LocalCluster> {
        self.spec.read_overrides()?;
        let (initial_list, record_count) = self.read_initial_list()?;
        let max_records =
            self.max_records.unwrap_or_else(|| choose_max_records(record_count, self.spec.profile.into()));
        let backend = placement.is_none().then(|| select_backend(self.backend.as_deref())).transpose()?;
        let mut spec = self.spec.create_spec(max_records, backend)?;
        spec.cell_count = self.cells.unwrap_or(spec.cell_count);
        if let Some(placement) = &placement {
            self.spec.fit_publishers(&mut spec, placement.hosts.values())?;
        }
        spec.validate()?;
        check_spec(&spec)?;
        let (generation, settings) = (&spec.generation, &spec.settings);
        let max_records = generation.max_records;
        ensure!(record_count <= max_records, "the list has {record_count} records; max_records is {max_records}");
        if placement.is_none() {
            check_memory(&spec, max_records)?;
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
            return Ok((InitialList::Synthetic(count, self.details), count));
        }
        let Edit { changes, metadata_changes, .. } =
            self.import.import_records(&self.list, self.max_records.unwrap_or(MAX_RECORDS), &Default::default())?;
        let count = changes.len() as u64;
        Ok((InitialList::Changes(changes, metadata_changes), count))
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
