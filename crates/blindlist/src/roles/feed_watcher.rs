//! Publication of a watched feed directory.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use blindlist_cluster::publisher_api::Response;
use blindlist_feed::{ImportOptions, import_files};
use blindlist_server::Publication;

use super::publisher::Submitter;

/// A file must be unchanged for this long before it is read: a prefix of a plain list is a valid list.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// The extensions that download tools give to incomplete files.
const TEMPORARY_EXTENSIONS: [&str; 4] = ["tmp", "part", "partial", "crdownload"];
const MAX_LOGGED_ENTRIES: usize = 20;

/// The path of each feed file, with its inode, size and change time.
type Listing = Vec<(PathBuf, u64, u64, (i64, i64))>;

/// Once per `interval`, replaces the list with the union of the files in `directory` if they have changed.
pub(super) fn watch_feed_directory(
    directory: &Path,
    options: &ImportOptions,
    interval: Duration,
    submitter: &Submitter,
) {
    let mut published = Listing::new();
    loop {
        let start = Instant::now();
        if let Err(error) = publish_if_changed(directory, options, submitter, &mut published) {
            tracing::warn!("feed directory {} was not published: {error:#}", directory.display());
        }
        std::thread::sleep(interval.saturating_sub(start.elapsed()));
    }
}

fn publish_if_changed(
    directory: &Path,
    options: &ImportOptions,
    submitter: &Submitter,
    published: &mut Listing,
) -> Result<()> {
    let listing = list_feed_files(directory)?;
    if listing == *published {
        return Ok(());
    }
    ensure!(!listing.is_empty(), "it has no feed files");
    std::thread::sleep(SETTLING_TIME);
    let paths: Vec<_> = listing.iter().map(|file| file.0.clone()).collect();
    let import = import_files(&paths, options, &|_| {})?;
    ensure!(list_feed_files(directory)? == listing, "a file is being written");
    import.skipped.iter().take(MAX_LOGGED_ENTRIES).for_each(|entry| tracing::warn!("skipped {entry}"));
    let publication = Publication { changes: import.changes, replace: true, dry_run: false };
    match submitter.submit_publication(publication, || true) {
        Response::Completed(report) => {
            tracing::info!("published the feed directory: {report:?}, skipped {}", import.skipped_count)
        }
        Response::Refused(reason) | Response::Unavailable(reason) => bail!(reason),
    }
    *published = listing;
    Ok(())
}

fn list_feed_files(directory: &Path) -> io::Result<Listing> {
    let mut listing = Listing::new();
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        let path = entry.path();
        let is_temporary =
            path.extension().is_some_and(|extension| TEMPORARY_EXTENSIONS.iter().any(|name| extension == *name));
        if is_temporary || entry.file_name().as_bytes().starts_with(b".") {
            continue;
        }
        let metadata = path.metadata()?;
        if metadata.is_file() {
            listing.push((path, metadata.ino(), metadata.len(), (metadata.ctime(), metadata.ctime_nsec())));
        }
    }
    listing.sort();
    Ok(listing)
}
