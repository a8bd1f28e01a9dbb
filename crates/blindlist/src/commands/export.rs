//! `export`: the records of a saved version.

use std::borrow::Cow;
use std::fs::{self, File};
use std::io::{BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use blindlist_api::local_socket::write_message;
use blindlist_deploy::StoreDirectories;
use blindlist_deploy::config::{NodeFile, read_toml};
use blindlist_deploy::durable_file::{PUBLIC_MODE, create_file, replace_file};
use blindlist_protocol::{Operator, Trust};
use blindlist_server::SavedContents;
use blindlist_table::{Metadata, ThreatType};
use serde::{Deserialize, Serialize};

use crate::launcher::LocalCluster;
use crate::output::{convert_output_error, print_bytes};

#[derive(Clone, Copy, clap::ValueEnum)]
enum OperatorArgument {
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
        let cluster = LocalCluster::open(self.dir.as_ref().context("expected --dir or --config")?)?;
        Ok(cluster.get_store_directories(self.operator.map(|operator| Operator::BOTH[operator as usize]))?)
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    stores: StoreArguments,
    /// The version [default: the newest saved one]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Write a signed seed file, from which an empty store or publisher starts, instead of the records; - is stdout
    #[arg(long, value_name = "FILE")]
    seed_file: Option<PathBuf>,
    /// Also write the state of the feeds and the allowlist to this new file, for `init seed --feed-state`
    #[arg(long, value_name = "FILE", conflicts_with = "seed_file")]
    feed_state: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
pub struct ExportLine<'a> {
    #[serde(with = "hex")]
    pub hash: [u8; 32],
    pub threat_type: ThreatType,
    pub detail: Cow<'a, str>,
}

/// The start of a seed file of any format version.
const SEED_FILE_PREFIX: &[u8] = b"blindlist seed ";
/// The start of a feed state file. The metadata's digest and its encoding follow.
const FEED_STATE_HEADER: &[u8] = b"blindlist feed state 1\n";

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let stores = arguments.stores.open_stores()?;
    if let Some(path) = &arguments.seed_file {
        let bytes = stores.read_seed_file(arguments.version)?;
        write_seed_file(path, &bytes).with_context(|| format!("cannot write {}", path.display()))?;
        return Ok(ExitCode::SUCCESS);
    }
    let SavedContents { table, metadata, .. } = stores.read_contents(arguments.version)?;
    if let Some(path) = &arguments.feed_state {
        let bytes = [FEED_STATE_HEADER, &metadata.compute_digest(), &metadata.encode()].concat();
        create_file(path, &bytes, PUBLIC_MODE).with_context(|| format!("cannot create {}", path.display()))?;
    }
    let mut records: Vec<_> = table.iter_records().collect();
    records.sort_unstable();
    let mut output = BufWriter::new(std::io::stdout().lock());
    let result = records.iter().try_for_each(|record| {
        let line =
            ExportLine { hash: record.hash(), threat_type: record.threat_type(), detail: record.detail().into() };
        write_message(&mut output, &line)
    });
    result.and_then(|()| output.flush()).map_err(convert_output_error)?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the encoded metadata in the output of `--feed-state`.
pub fn read_feed_state(path: &Path) -> Result<Vec<u8>> {
    let bytes = fs::read(path)?;
    let contents = bytes.strip_prefix(FEED_STATE_HEADER).and_then(<[u8]>::split_first_chunk);
    let (digest, encoded) = contents.context("it is not the output of `export --feed-state`")?;
    ensure!(Metadata::default().apply_changes(encoded)?.compute_digest() == *digest, "it is truncated or corrupt");
    Ok(encoded.to_vec())
}

pub fn is_seed_file(path: &Path) -> Result<bool> {
    let mut prefix = Vec::new();
    File::open(path)?.take(SEED_FILE_PREFIX.len() as u64).read_to_end(&mut prefix)?;
    Ok(prefix == SEED_FILE_PREFIX)
}

/// Replaces nothing but an earlier seed file, which stays whole if the write fails.
fn write_seed_file(path: &Path, bytes: &[u8]) -> Result<()> {
    if path == "-" {
        return print_bytes(bytes);
    }
    let Ok(metadata) = path.metadata() else { return Ok(replace_file(path, bytes, PUBLIC_MODE)?) };
    if !metadata.is_file() || metadata.len() == 0 {
        // A pipe, a device or a file that the shell has just created has nothing to lose.
        return Ok(fs::write(path, bytes)?);
    }
    ensure!(is_seed_file(path)?, "it exists and is not a seed file");
    Ok(replace_file(&path.canonicalize()?, bytes, PUBLIC_MODE)?)
}
