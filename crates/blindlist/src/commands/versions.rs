//! `versions`: the saved versions, and the differences between them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, Write};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use blindlist_api::local_socket::write_message;
use blindlist_deploy::StoreDirectories;
use blindlist_server::SavedContents;
use blindlist_sources::{Provenance, ProvenanceReader};
use blindlist_table::{ChangeCounts, Metadata, Record, RecordKind, ThreatType};
use blindlist_url::{CanonicalUrl, hash_expression};
use serde::Serialize;

use super::export::StoreArguments;
use crate::output::{convert_output_error, print_json, print_line, print_progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each saved version with its time, size and changes
    List {
        #[command(flatten)]
        stores: StoreArguments,
        /// Print one JSON object per version
        #[arg(long)]
        json: bool,
    },
    /// Print the newest saved version as NUMBER:DIGEST, for `init revoke --saved-version`
    Newest {
        #[command(flatten)]
        stores: StoreArguments,
    },
    /// Print each record that differs between two saved versions, with its expression and sources
    Diff {
        #[command(flatten)]
        stores: StoreArguments,
        /// The version to compare with
        old: u64,
        /// The other version [default: the newest saved one]
        new: Option<u64>,
        /// Print only the records that match this URL; may be repeated
        #[arg(long = "url", value_name = "URL")]
        urls: Vec<String>,
    },
}

#[derive(Serialize)]
struct VersionLine {
    version: u64,
    /// In Unix seconds.
    issue_time: u64,
    record_count: u64,
    #[serde(flatten)]
    counts: Option<ChangeCounts>,
}

/// A record in one version.
#[derive(Serialize)]
struct RecordState<'a> {
    /// `None` for an exception.
    threat_type: Option<ThreatType>,
    detail: &'a str,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    exception: bool,
    feeds: Vec<String>,
    #[serde(skip)]
    provenance: Provenance,
}

#[derive(Serialize)]
struct DiffLine<'a> {
    #[serde(with = "hex")]
    hash: [u8; 32],
    #[serde(skip_serializing_if = "Option::is_none")]
    expression: Option<String>,
    /// Those of both versions.
    sources: BTreeSet<String>,
    first_listed: Option<String>,
    old: Option<RecordState<'a>>,
    new: Option<RecordState<'a>>,
}

/// A [`Record`] in a fifth of its size.
type CompactRecord = ([u8; 32], RecordKind, Box<str>);

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::List { stores, json } => print_versions(&stores.open_stores()?, json),
        Command::Newest { stores } => {
            let id = stores.open_stores()?.list_versions().last().context("no version is saved")?.id();
            print_line(format_args!("{}:{}", id.number, id.digest))
        }
        Command::Diff { stores, old, new, urls } => print_differences(&stores.open_stores()?, old, new, &urls),
    }
}

fn print_versions(stores: &StoreDirectories, json: bool) -> Result<()> {
    let versions = stores.list_changes()?;
    if !json {
        print_line(" VERSION  ISSUED                   RECORDS     ADDED   CHANGED   REMOVED")?;
    }
    for (saved, counts) in versions {
        let (version, issue_time, record_count) =
            (saved.id().number, saved.manifest().issue_time, saved.manifest().record_count);
        if json {
            print_json(&VersionLine { version, issue_time, record_count, counts })?;
            continue;
        }
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(issue_time.min(1 << 37)));
        let counts =
            counts.map(|ChangeCounts { added, changed, removed }| format!("{added:>10}{changed:>10}{removed:>10}"));
        print_line(format_args!("{version:>8}  {time}{record_count:>12}{}", counts.unwrap_or_default()))?;
    }
    Ok(())
}

/// Returns the sorted records of a version, so that only one table is in memory at a time.
fn read_records(stores: &StoreDirectories, number: Option<u64>) -> Result<(Vec<CompactRecord>, Metadata)> {
    let SavedContents { table, metadata, .. } = stores.read_contents(number)?;
    let compact_record = |record: Record| (record.hash(), record.kind(), record.detail().into());
    let mut records: Vec<CompactRecord> = table.iter_records().map(compact_record).collect();
    records.sort_unstable_by_key(|record| record.0);
    Ok((records, metadata))
}

fn describe_record<'a>(
    record: Option<&'a CompactRecord>,
    reader: &mut ProvenanceReader<'_>,
) -> Result<Option<RecordState<'a>>> {
    let Some((hash, kind, detail)) = record else { return Ok(None) };
    let provenance = reader.describe_record(&Record::new(*hash, *kind, detail)?)?;
    let feeds = provenance.sources.iter().filter(|source| reader.is_feed(source)).cloned().collect();
    Ok(Some(RecordState {
        threat_type: kind.threat_type(),
        detail,
        exception: *kind == RecordKind::Exception,
        feeds,
        provenance,
    }))
}

fn print_differences(
    stores: &StoreDirectories,
    old_number: u64,
    new_number: Option<u64>,
    urls: &[String],
) -> Result<()> {
    let mut expressions = BTreeMap::new();
    for url in urls {
        let canonical = CanonicalUrl::parse(url.as_bytes()).with_context(|| format!("invalid --url {url:?}"))?;
        expressions.extend(canonical.get_expressions().iter().map(|text| (hash_expression(text), text.to_string())));
    }
    let (old_records, old_metadata) = read_records(stores, Some(old_number))?;
    let (new_records, new_metadata) = read_records(stores, new_number)?;
    let (mut old_reader, mut new_reader) =
        (ProvenanceReader::new(&old_metadata)?, ProvenanceReader::new(&new_metadata)?);
    let (mut old_records, mut new_records) = (old_records.iter().peekable(), new_records.iter().peekable());
    let (mut output, mut difference_count) = (BufWriter::new(std::io::stdout().lock()), 0u64);
    while let Some(hash) = old_records.peek().into_iter().chain(new_records.peek()).map(|record| record.0).min() {
        let [old, new] = [&mut old_records, &mut new_records].map(|records| records.next_if(|record| record.0 == hash));
        let expression = expressions.get(&hash);
        if old != new && (urls.is_empty() || expression.is_some()) {
            let (old, new) = (describe_record(old, &mut old_reader)?, describe_record(new, &mut new_reader)?);
            let provenances = || new.iter().chain(&old).map(|state| &state.provenance);
            let line = DiffLine {
                hash,
                expression: expression.cloned().or_else(|| provenances().find_map(|provenance| provenance.url.clone())),
                sources: provenances().flat_map(|provenance| provenance.sources.clone()).collect(),
                first_listed: provenances().find_map(|provenance| provenance.first_listed.clone()),
                old,
                new,
            };
            write_message(&mut output, &line).map_err(convert_output_error)?;
            difference_count += 1;
        }
    }
    output.flush().map_err(convert_output_error)?;
    print_progress(format_args!("{difference_count} records differ"));
    Ok(())
}
