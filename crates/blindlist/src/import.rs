//! Feed import with a progress bar and a report of skipped entries.

use std::path::PathBuf;

use anyhow::Result;
use blindlist_feed::{Import, ImportMode, ImportOptions, import_files};
use blindlist_sources::PopularHosts;
use blindlist_table::{Change, ThreatType};
use indicatif::{ProgressBar, ProgressStyle};

use crate::output::{escape_text, print_progress};

/// The skipped entries that are shown on stderr.
pub const MAX_SHOWN_ENTRIES: usize = 20;

#[derive(clap::Args, Default)]
pub struct ImportArguments {
    /// The threat type of entries whose feed states none: malware, phishing, unwanted or other [default: other]
    #[arg(long, value_name = "TYPE")]
    threat_type: Option<ThreatType>,
    /// Accept entries that block a whole public suffix, such as co.uk/
    #[arg(long)]
    allow_public_suffixes: bool,
}

impl ImportArguments {
    pub fn create_options(&self, mode: ImportMode, max_records: u64) -> ImportOptions {
        let mut options = ImportOptions::new(mode, max_records);
        options.default_threat_type = self.threat_type.unwrap_or(options.default_threat_type);
        options.allow_public_suffixes = self.allow_public_suffixes;
        options
    }
}

/// The options of a first version, which no publisher checks.
#[derive(clap::Args)]
pub struct InitialImportArguments {
    #[command(flatten)]
    import: ImportArguments,
    /// List entries that cover the whole of a popular site, such as google.com/, instead of leaving them out
    #[arg(long)]
    allow_popular_sites: bool,
}

impl InitialImportArguments {
    /// Returns the records of `paths`, and names on stderr those that it leaves out.
    pub fn import_records(&self, paths: &[PathBuf], max_records: u64) -> Result<Vec<Change>> {
        let options = self.import.create_options(ImportMode::Replace, max_records);
        let mut changes = import_with_progress(paths, &options)?.changes;
        if !self.allow_popular_sites {
            let popular_hosts = PopularHosts::default();
            changes.retain(|change| {
                let Some(expression) = popular_hosts.find_expression(&change.hash()) else { return true };
                print_progress(format_args!(
                    "warning: not listed: {expression} covers a popular site; pass --allow-popular-sites to list it"
                ));
                false
            });
        }
        Ok(changes)
    }
}

/// Imports `paths`, and reports progress and skipped entries on stderr.
pub fn import_with_progress(paths: &[PathBuf], options: &ImportOptions) -> Result<Import> {
    let total_size = paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum();
    let style = ProgressStyle::with_template("importing {wide_bar} {bytes}/{total_bytes}, {eta} left")?;
    let bar = ProgressBar::new(total_size).with_style(style);
    let result = import_files(paths, options, &|size| bar.set_position(size));
    bar.finish_and_clear();
    let import = result?;
    let shown_entries = &import.skipped[..import.skipped.len().min(MAX_SHOWN_ENTRIES)];
    for entry in shown_entries {
        print_progress(format_args!("skipped {}", escape_text(&entry.to_string())));
    }
    if import.skipped_count > shown_entries.len() as u64 {
        print_progress(format_args!("skipped {} more entries", import.skipped_count - shown_entries.len() as u64));
    }
    Ok(import)
}
