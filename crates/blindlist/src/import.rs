//! Feed import with a progress bar and a report of skipped entries.

use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindlist_deploy::config::NodeFile;
use blindlist_feed::{FeedSettings, Import, ImportMode, ImportOptions, import_files, parse_location, read_url_lines};
use blindlist_runtime::read_clock;
use blindlist_server::Edit;
use blindlist_sources::{FileEnding, PopularHosts, Update, check_first_list, create_first_list};
use blindlist_table::PopularSites;
use blindlist_url::{CanonicalUrl, hash_expression};
use indicatif::{ProgressBar, ProgressStyle};

use crate::output::{escape_text, print_progress};

/// The skipped entries that are shown on stderr.
pub const MAX_SHOWN_ENTRIES: usize = 20;

/// A file must be unchanged for this long before it is used: a prefix of a plain list is a valid list.
pub const DEBOUNCE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args, Default)]
pub struct ImportArguments {
    #[command(flatten)]
    settings: FeedSettings,
    /// Accept entries that block a whole public suffix, such as co.uk/
    #[arg(long)]
    allow_public_suffixes: bool,
    /// Take files as complete although they lack a final line terminator or a trailer
    #[arg(long)]
    allow_unterminated: bool,
}

impl ImportArguments {
    pub fn create_options(&self, mode: ImportMode, max_records: u64) -> ImportOptions {
        let mut options = ImportOptions::new(mode, max_records);
        options.settings = self.settings.clone();
        options.allow_public_suffixes = self.allow_public_suffixes;
        options.allow_bare_hashes = true;
        options
    }

    /// Returns what the guard needs to know of the files of `import`.
    pub fn describe_endings(&self, import: &Import) -> Vec<FileEnding> {
        let describe_file = |file| {
            let mut file = FileEnding::from(file);
            if self.allow_unterminated {
                (file.ending.lacks_trailer, file.ending.unterminated_line) = (false, None);
            }
            file
        };
        import.files.iter().map(describe_file).collect()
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
    /// Returns the records of `paths` with their metadata, and names on stderr those that it leaves out.
    pub fn import_records(&self, paths: &[PathBuf], max_records: u64, popular_hosts: &PopularHosts) -> Result<Edit> {
        let options = self.import.create_options(ImportMode::Replace, max_records);
        let import = import_with_progress(paths, &options)?;
        check_first_list(&self.import.describe_endings(&import), import.changes.len() as u64)?;
        let is_included = |hash: &[u8; 32]| {
            let Some(expression) = popular_hosts.find_expression(hash).filter(|_| !self.allow_popular_sites) else {
                return true;
            };
            print_progress(format_args!(
                "warning: not listed: {expression} covers a popular site; pass --allow-popular-sites to list it"
            ));
            false
        };
        let Update { changes, metadata_changes, .. } =
            create_first_list(import.into(), is_included, read_clock().unix_seconds);
        Ok(Edit { metadata_changes, ..changes.into() })
    }
}

fn get_regular_file_size(path: &Path) -> Option<u64> {
    path.metadata().ok().filter(Metadata::is_file).map(|metadata| metadata.len())
}

/// Waits until the last write to `path` is [`DEBOUNCE_INTERVAL`] old, and fails unless it still has `initial_size`.
fn check_file_is_stable(path: &Path, initial_size: Option<u64>) -> Result<()> {
    if initial_size.is_some() {
        let age = path.metadata()?.modified()?.elapsed().unwrap_or_default();
        std::thread::sleep(DEBOUNCE_INTERVAL.saturating_sub(age));
        ensure!(get_regular_file_size(path) == initial_size, "{}: the file is being written", path.display());
    }
    Ok(())
}

/// Imports `paths`, and reports progress, columns and skipped entries on stderr.
pub fn import_with_progress(paths: &[PathBuf], options: &ImportOptions) -> Result<Import> {
    let total_size = paths.iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum();
    let style = ProgressStyle::with_template("importing {wide_bar} {bytes}/{total_bytes}, {eta} left")?;
    let bar = ProgressBar::new(total_size).with_style(style);
    let initial_sizes: Vec<_> = paths.iter().map(|path| get_regular_file_size(path)).collect();
    let result = import_files(paths, options, &|size| bar.set_position(size));
    bar.finish_and_clear();
    let import = result?;
    for (file, initial_size) in import.files.iter().zip(initial_sizes) {
        if let Some(last_line) = &file.ending.unterminated_line {
            check_file_is_stable(&file.file, initial_size)?;
            let location = escape_text(&format!("{}:{}", file.file.display(), last_line.line));
            print_progress(format_args!("warning: {location}: the last line has no line terminator"));
        }
    }
    if import.files.iter().all(|file| file.ending.has_more_pages) {
        print_progress(format_args!("warning: each file is a TAXII page that states that more pages follow"));
    }
    for file in &import.files {
        if let Some(columns) = &file.columns {
            print_progress(format_args!("{}", escape_text(&format!("{}: {columns}", file.file.display()))));
        }
    }
    if let Some(time) = import.next_start_time {
        print_progress(format_args!(
            "warning: an indicator starts to be valid at {}; publish the file again then, or watch it as a feed",
            humantime::format_rfc3339_seconds(time)
        ));
    }
    for entry in import.warnings.iter().take(MAX_SHOWN_ENTRIES) {
        print_progress(format_args!("warning: {}", escape_text(&entry.to_string())));
    }
    if let hidden_count @ 1.. = import.warning_count.saturating_sub(MAX_SHOWN_ENTRIES as u64) {
        print_progress(format_args!("warning: {hidden_count} more lines name more than is listed"));
    }
    let shown_entries = &import.skipped[..import.skipped.len().min(MAX_SHOWN_ENTRIES)];
    for entry in shown_entries {
        print_progress(format_args!("skipped {}", escape_text(&entry.to_string())));
    }
    if import.skipped_count > shown_entries.len() as u64 {
        print_progress(format_args!("skipped {} more entries", import.skipped_count - shown_entries.len() as u64));
    }
    Ok(import)
}

/// Returns the built-in popular hosts with those of the `popular_sites_file` of `file`, and that file's sites.
pub fn load_popular_sites(file: &NodeFile) -> Result<(PopularHosts, Option<PopularSites>)> {
    let mut hosts = PopularHosts::default();
    let path = file.publisher.as_ref().and_then(|section| section.popular_sites_file.as_ref());
    let sites = path.map(|path| {
        read_popular_sites(path, &mut hosts)
            .with_context(|| format!("cannot use popular_sites_file {}", path.display()))
    });
    Ok((hosts, sites.transpose()?))
}

/// A visit looks up every expression of a URL, so all of them count as popular. Also adds each host to `hosts`.
fn read_popular_sites(path: &Path, hosts: &mut PopularHosts) -> Result<PopularSites> {
    let mut hashes = Vec::new();
    for (entry_number, line) in (1..).zip(read_url_lines(std::fs::File::open(path)?)?) {
        let line = line?;
        if !line.trim_ascii_start().starts_with(b"#") {
            for url in parse_site_line(&line).with_context(|| format!("non-blank line {entry_number}"))? {
                hosts.add_site(&url);
                hashes.extend(url.get_expressions().iter().map(|expression| hash_expression(expression)));
            }
        }
    }
    Ok(PopularSites::new(hashes)?)
}

/// Returns the sites of `line`, which may have a trailing comment, or further columns such as a rank.
fn parse_site_line(line: &[u8]) -> Result<Vec<CanonicalUrl>> {
    let text = str::from_utf8(line).unwrap_or_default().trim();
    if text.contains(char::is_whitespace) || parse_location(text).is_err() {
        let columns =
            text.split_whitespace().take_while(|word| !word.starts_with('#')).flat_map(|word| word.split([',', ';']));
        let urls: Vec<_> = columns.flat_map(parse_location).map(|location| location.url).collect();
        if !urls.is_empty() {
            // The whitespace may also be part of one URL.
            return Ok(urls.into_iter().chain(parse_location(text).map(|location| location.url)).collect());
        }
    }
    Ok(vec![CanonicalUrl::parse(line)?])
}
