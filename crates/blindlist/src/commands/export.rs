//! `export`: the records of a saved version.

use std::borrow::Cow;
use std::fs::{self, File};
use std::io::{BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use blindlist_api::local_socket::write_message;
use blindlist_deploy::config::{NodeFile, read_toml};
use blindlist_deploy::durable_file::{PUBLIC_MODE, replace_file};
use blindlist_deploy::{StoreDirectories, confirm_newest_version, find_running_publisher};
use blindlist_protocol::{Manifest, NodeId, Operator, Role, Trust};
use blindlist_runtime::read_clock;
use blindlist_server::verify_seed_file;
use blindlist_sources::{Provenance, ProvenanceReader, remove_freeze};
use blindlist_table::{Record, RecordKind, Table, ThreatType};
use serde::{Deserialize, Serialize};

use super::feed_state_file::write_feed_state;
use crate::launcher::LocalCluster;
use crate::output::{convert_output_error, print_bytes, print_progress};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum OperatorArgument {
    A,
    B,
}

/// Where saved versions are read from.
#[derive(clap::Args)]
pub struct StoreArguments {
    /// The cluster directory
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The configuration file of a store or publisher on this machine, instead of --dir
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dir", "operator"])]
    config: Option<PathBuf>,
    /// Read only this operator's stores
    #[arg(long, value_enum)]
    operator: Option<OperatorArgument>,
}

impl StoreArguments {
    pub fn open_stores(&self) -> Result<StoreDirectories> {
        if let Some(path) = &self.config {
            let file = NodeFile::read(path)?;
            return Ok(StoreDirectories {
                trust: Trust::new(&read_toml(&file.trust_file)?)?,
                paths: vec![file.data_directory],
            });
        }
        Ok(self
            .open_cluster()?
            .get_store_directories(self.operator.map(|operator| Operator::BOTH[operator as usize]))?)
    }

    fn open_cluster(&self) -> Result<LocalCluster> {
        Ok(LocalCluster::open(self.dir.as_ref().context("expected --dir or --config")?)?)
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    stores: StoreArguments,
    /// The version [default: the newest saved one, which the node of --config must be running to confirm]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Write a signed seed file, from which an empty store or publisher starts, instead of the records; - is stdout
    #[arg(long, value_name = "FILE")]
    seed_file: Option<PathBuf>,
    /// Also write the state of the feeds and the allowlist to this file, for `init seed --feed-state`; needs `feeds freeze`, or --version and no running publisher
    #[arg(long, value_name = "FILE", conflicts_with = "seed_file")]
    feed_state: Option<PathBuf>,
    /// Write --feed-state although nothing shows that --version is the last one that the deployment will have saved
    #[arg(long, requires_all = ["feed_state", "version"])]
    discard_later_versions: bool,
    /// Add each record's url, sources and first_listed; `publish` reads that output
    #[arg(long, conflicts_with = "seed_file")]
    urls: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ExportLine<'a> {
    #[serde(with = "hex")]
    pub hash: [u8; 32],
    /// `None` for an exception.
    pub threat_type: Option<ThreatType>,
    pub detail: Cow<'a, str>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub exception: bool,
    #[serde(flatten, skip_deserializing)]
    provenance: Option<Provenance>,
}

impl ExportLine<'_> {
    pub fn to_record(&self) -> Result<Record> {
        let kind = if self.exception {
            RecordKind::Exception
        } else {
            self.threat_type.context("threat_type is missing")?.into()
        };
        Ok(Record::new(self.hash, kind, &self.detail)?)
    }
}

/// The start of a seed file of any format version.
const SEED_FILE_PREFIX: &[u8] = b"blindlist seed ";

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let stores = arguments.stores.open_stores()?;
    let number = match (arguments.version, &arguments.stores.config) {
        (None, Some(path)) => Some(confirm_newest_version(&NodeFile::read(path)?, &stores)?),
        (number, _) => number,
    };
    let manifest = match &arguments.seed_file {
        Some(path) => {
            let bytes = stores.read_seed_file(number)?;
            let manifest = verify_seed_file(&stores.trust, &bytes, read_clock().unix_seconds)?;
            write_seed_file(path, &bytes, &manifest, &stores)
                .with_context(|| format!("cannot write {}", path.display()))?;
            manifest
        }
        None => {
            let contents = stores.read_contents(number)?;
            if let Some(path) = &arguments.feed_state {
                let unfrozen = remove_freeze(&contents.metadata)?;
                ensure!(
                    unfrozen.is_some() || arguments.version.is_some(),
                    "the list still accepts changes, which this export would lack; run `feeds freeze` first, or pass \
                     --version {} if no publisher can run",
                    contents.version.id().number
                );
                if let Some(number) = arguments.version.filter(|_| !arguments.discard_later_versions) {
                    check_last_version(&arguments.stores, &stores, number, unfrozen.is_some()).with_context(|| {
                        format!("the new deployment may lack changes after version {number}; --discard-later-versions accepts that")
                    })?;
                }
                write_feed_state(path, &contents.table, unfrozen.as_ref().unwrap_or(&contents.metadata))
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            print_records(
                &contents.table,
                arguments.urls.then(|| ProvenanceReader::new(&contents.metadata)).transpose()?,
            )?;
            contents.version.manifest().clone()
        }
    };
    print_progress(format_args!("exported version {} with {} records", manifest.number, manifest.record_count));
    Ok(ExitCode::SUCCESS)
}

/// Fails unless `number` is the newest version, and it `is_frozen` or no publisher runs that could add another.
fn check_last_version(
    arguments: &StoreArguments,
    stores: &StoreDirectories,
    number: u64,
    is_frozen: bool,
) -> Result<()> {
    let path = match &arguments.config {
        Some(path) => path.clone(),
        None => arguments.open_cluster()?.get_config_path(NodeId::new(Operator::A, Role::Store, 0)),
    };
    let file = NodeFile::read(&path)?;
    if !is_frozen && let Some(publisher) = find_running_publisher(&file, stores)? {
        bail!("{publisher} runs; stop it and export from a store, or run `feeds freeze`");
    }
    let newest = confirm_newest_version(&file, stores)?;
    ensure!(newest == number, "the newest version is {newest}");
    Ok(())
}

fn print_records(table: &Table, mut reader: Option<ProvenanceReader<'_>>) -> Result<()> {
    let mut records: Vec<_> = table.iter_records().collect();
    records.sort_unstable();
    let mut output = BufWriter::new(std::io::stdout().lock());
    for record in &records {
        let line = ExportLine {
            hash: record.hash(),
            threat_type: record.threat_type(),
            detail: record.detail().into(),
            exception: record.kind() == RecordKind::Exception,
            provenance: reader.as_mut().map(|reader| reader.describe_record(record)).transpose()?,
        };
        write_message(&mut output, &line).map_err(convert_output_error)?;
    }
    output.flush().map_err(convert_output_error)
}

pub fn is_seed_file(path: &Path) -> Result<bool> {
    let mut prefix = Vec::new();
    File::open(path)?.take(SEED_FILE_PREFIX.len() as u64).read_to_end(&mut prefix)?;
    Ok(prefix == SEED_FILE_PREFIX)
}

/// Replaces nothing but the seed file of an ancestor of `manifest`, which stays whole if the write fails.
fn write_seed_file(path: &Path, bytes: &[u8], manifest: &Manifest, stores: &StoreDirectories) -> Result<()> {
    if path == "-" {
        return print_bytes(bytes);
    }
    let Ok(metadata) = path.metadata() else { return Ok(replace_file(path, bytes, PUBLIC_MODE)?) };
    if !metadata.is_file() || metadata.len() == 0 {
        // A pipe, a device or a file that the shell has just created has nothing to lose.
        return Ok(fs::write(path, bytes)?);
    }
    ensure!(is_seed_file(path)?, "it exists and is not a seed file");
    if let Ok(present) = verify_seed_file(&stores.trust, &fs::read(path)?, read_clock().unix_seconds) {
        ensure!(
            !stores.is_outside_ancestry(present.compute_id(), manifest.number),
            "it has version {}, from which version {} does not descend, and may be its only copy; use another file",
            present.number,
            manifest.number
        );
    }
    Ok(replace_file(&path.canonicalize()?, bytes, PUBLIC_MODE)?)
}
