//! `init seed`: the first version of a deployment, from feeds or from an export of another deployment.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use blindlist_api::local_socket::read_message;
use blindlist_deploy::config::{NodeFile, read_secret_toml};
use blindlist_deploy::durable_file::{PUBLIC_MODE, create_file};
use blindlist_deploy::site::{DeploymentDirectory, has_first_version};
use blindlist_protocol::{NodeId, NodeSecret};
use blindlist_runtime::{FileDisk, OsRandom, read_clock};
use blindlist_server::{Edit, SEED_FILE_NAME, create_seed_file, verify_seed_file};
use blindlist_table::Change;
use tempfile::NamedTempFile;

use crate::commands::export::ExportLine;
use crate::commands::feed_state_file::{RecordSummary, read_feed_state};
use crate::import::{InitialImportArguments, load_popular_sites};
use crate::output::{print_bytes, print_line, print_progress};

#[derive(clap::Args)]
pub struct Arguments {
    /// A list or feed file, or - for stdin; may be repeated
    #[arg(long, value_name = "FILE", required_unless_present = "export")]
    list: Vec<PathBuf>,
    /// The output of `blindlist export`, or - for stdin, instead of --list
    #[arg(long, value_name = "FILE", conflicts_with = "list")]
    export: Option<PathBuf>,
    /// The file that the same `export` wrote with --feed-state: the state of the feeds and the allowlist
    #[arg(long, value_name = "FILE", requires = "export")]
    feed_state: Option<PathBuf>,
    /// Start from --export without an allowlist and the state of the feeds
    #[arg(long, requires = "export", conflicts_with = "feed_state")]
    without_feed_state: bool,
    /// The new seed file [default: the publisher's empty data directory, with a copy on stdout]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    import: InitialImportArguments,
}

/// Signs the version as the first publisher.
pub fn write_seed_file(site: &DeploymentDirectory, mut arguments: Arguments) -> Result<()> {
    // Under `sudo`, /dev/stdin belongs to another user and cannot be opened.
    let stdin_path = arguments.list.iter_mut().chain(&mut arguments.export).find(|path| *path == "-");
    let _stdin_copy = stdin_path.map(copy_stdin).transpose().context("cannot copy stdin to a temporary file")?;
    let (trust, now) = (site.read_trust()?.1, read_clock().unix_seconds);
    let secret: NodeSecret = read_secret_toml(&site.get_secret_path(NodeId::new_publisher(0)))?;
    trust.verify_delegation(&secret.delegation, now)?;
    let max_records = trust.generation().max_records;
    let mut summary = RecordSummary::default();
    let mut contents = match &arguments.export {
        Some(path) => read_export(path, max_records, &mut summary)
            .map(Edit::from)
            .with_context(|| format!("cannot use {}", path.display()))?,
        None => {
            let file = NodeFile::read(&site.get_config_path(NodeId::new_publisher(0)))?;
            arguments.import.import_records(&arguments.list, max_records, &load_popular_sites(&file)?.0)?
        }
    };
    ensure!(
        arguments.export.is_none() || arguments.feed_state.is_some() || arguments.without_feed_state,
        "an export has neither the allowlist nor the state of the feeds; pass --feed-state FILE to `export` and to this \
         command, or --without-feed-state to discard both"
    );
    let directory = NodeFile::read(&site.get_config_path(NodeId::new_publisher(0)))?.data_directory;
    let _lock = arguments.output.is_none().then(|| lock_empty_directory(&directory)).transpose()?;
    if let Some(path) = &arguments.feed_state {
        contents.metadata_changes =
            read_feed_state(path, summary).with_context(|| format!("cannot use {}", path.display()))?;
    }
    let bytes = create_seed_file(&trust, &secret, 1, contents, &mut OsRandom, now)?;
    let manifest = verify_seed_file(&trust, &bytes, now)?;
    print_progress(format_args!("signed version {} with {} records", manifest.number, manifest.record_count));
    let write_file = |path: &Path| {
        create_file(path, &bytes, PUBLIC_MODE).with_context(|| format!("cannot create {}", path.display()))
    };
    if let Some(path) = &arguments.output {
        write_file(path)?;
        return print_line(format_args!("wrote {}", path.display()));
    }
    print_bytes(&bytes)?;
    write_file(&directory.join(SEED_FILE_NAME))
}

/// Fails if the publisher's data `directory` has a first version, or if the publisher runs and so would not read one.
fn lock_empty_directory(directory: &Path) -> Result<FileDisk> {
    let disk = FileDisk::open(directory).context("cannot open the publisher's data directory")?;
    let is_empty = !has_first_version(directory)?;
    ensure!(is_empty, "{} already has a seed file or data; a generation has one first version", directory.display());
    Ok(disk)
}

/// Sets `path` to a temporary copy of stdin.
fn copy_stdin(path: &mut PathBuf) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::with_prefix("stdin-")?;
    io::copy(&mut io::stdin(), &mut file)?;
    *path = file.path().to_owned();
    Ok(file)
}

fn read_export(path: &Path, max_records: u64, summary: &mut RecordSummary) -> Result<Vec<Change>> {
    let (mut reader, mut changes) = (BufReader::new(File::open(path)?), Vec::new());
    for line_number in 1u64.. {
        let describe_line = || format!("line {line_number}");
        let Some(line) = read_message::<ExportLine>(&mut reader).with_context(describe_line)? else { break };
        ensure!(line_number <= max_records, "it has more than {max_records} records, the generation's max_records");
        let record = line.to_record().with_context(describe_line)?;
        summary.add_record(&record);
        changes.push(Change::Upsert(record));
    }
    // A failed export leaves an empty file behind the shell's redirection.
    ensure!(!changes.is_empty(), "it has no record");
    Ok(changes)
}
