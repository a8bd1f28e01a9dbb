//! The order in which a publisher's host has received the contents of each watched file.
//!
//! After a takeover it tells a file that has replaced the published one from an old copy. No clock takes part. The
//! history is a cache in the data directory: without it, a successor imports no file that precedes its term.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use blindlist_feed::DEFAULT_MAX_FILE_BYTES;
use blindlist_runtime::{lock, replace_file_with};
use serde::{Deserialize, Serialize};

use crate::feed_files::{DirectoryListing, FeedFile, FileIdentity, METADATA_TIMEOUT, READ_TIMEOUT, SETTINGS_FILE_NAME};
use crate::feed_state::{FileDigest, FileTime, ImportStamp};
use crate::file_access::FileAccess;

/// In the publisher's data directory.
const HISTORY_FILE_NAME: &str = "feed-history";
const FORMAT_VERSION: u8 = 1;
/// The distinct contents that are kept for each name.
const MAX_DIGEST_COUNT: usize = 4096;
/// The bytes that are hashed between two reports of progress.
const CHUNK_BYTES: u64 = 1 << 20;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct NameHistory {
    /// Whether an earlier listing of the directory lacked the name.
    is_new: bool,
    /// In the order of their first appearance.
    digests: Vec<FileDigest>,
    last_file: Option<(FileIdentity, FileDigest)>,
}

/// `None` before the first listing.
type Names = Option<BTreeMap<String, NameHistory>>;

pub(crate) struct FileHistory {
    path: PathBuf,
    /// The present history, and the one at `path`.
    state: Mutex<(Names, Names)>,
    has_write_failed: AtomicBool,
}

/// Hashes the bytes of `file`, unless it has changed since it was listed.
fn compute_digest(file: &FeedFile, report_progress: &dyn Fn(u64)) -> Option<FileDigest> {
    let (mut reader, mut hasher) = (File::open(&file.path).ok()?, blake3::Hasher::new());
    while io::copy(&mut reader.by_ref().take(CHUNK_BYTES), &mut hasher).ok()? > 0 {
        report_progress(hasher.count());
    }
    file.is_unchanged().then_some(*hasher.finalize().as_bytes().first_chunk()?)
}

impl FileHistory {
    /// Starts empty if the file in `data_directory` is missing, damaged or of another format.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(HISTORY_FILE_NAME);
        let names: Names = match fs::read(&path).as_deref() {
            Ok([FORMAT_VERSION, bytes @ ..]) => postcard::from_bytes(bytes).unwrap_or_default(),
            _ => None,
        };
        Self { path, state: Mutex::new((names.clone(), names)), has_write_failed: false.into() }
    }

    /// Adds the changed files of `listing`, and saves the history.
    pub fn record_listing(&self, listing: &DirectoryListing, access: &FileAccess) {
        let (names, saved_names) = &mut *lock(&self.state);
        let is_new = names.is_some();
        let files = listing.files.iter().map(|(name, file)| (name.as_str(), file.as_ref().ok()));
        let histories = names.get_or_insert_default();
        for (name, file) in files.chain(listing.settings.iter().map(|(file, _)| (SETTINGS_FILE_NAME, Some(file)))) {
            let history = histories.entry(name.to_owned()).or_insert(NameHistory { is_new, ..NameHistory::default() });
            let is_due =
                |file: &&FeedFile| history.get_digest(file).is_none() && file.get_size() <= DEFAULT_MAX_FILE_BYTES;
            let Some(file) = file.filter(is_due) else { continue };
            let listed_file = file.clone();
            let result = access.run_operation(&file.path, READ_TIMEOUT, move |_, report_progress| {
                compute_digest(&listed_file, report_progress)
            });
            // The import reports a file that is unreadable or being written.
            if let Ok(Some(digest)) = result {
                history.add_file(file.identity, digest);
            }
        }
        if names != saved_names {
            let bytes = postcard::to_stdvec(&(FORMAT_VERSION, &names)).expect("a Vec has no size limit");
            let result = access.run_operation(&self.path, METADATA_TIMEOUT, move |path, _| {
                replace_file_with(path, |path| fs::write(path, bytes).and_then(|()| File::open(path))).map(drop)
            });
            let result = result.flatten();
            let has_failed_before = self.has_write_failed.swap(result.is_err(), Ordering::Relaxed);
            match result {
                Ok(()) => saved_names.clone_from(names),
                Err(_) if has_failed_before => {}
                Err(error) => tracing::warn!("cannot write {}: {error}", self.path.display()),
            }
        }
    }

    /// Forgets each name for which `is_in_use` returns `false`.
    pub fn retain_names(&self, is_in_use: impl Fn(&str) -> bool) {
        lock(&self.state).0.iter_mut().for_each(|histories| histories.retain(|name, _| is_in_use(name)));
    }

    /// Returns the digest of `file`, if it is the last recorded one of `name`.
    pub fn get_digest(&self, name: &str, file: &FeedFile) -> Option<FileDigest> {
        lock(&self.state).0.as_ref()?.get(name)?.get_digest(file)
    }

    /// Like [`Self::get_digest`], and also returns the digest of the newest contents of `name` if `file` reverts them.
    pub fn find_digests(&self, name: &str, file: &FeedFile) -> Option<(FileDigest, Option<FileDigest>)> {
        let state = lock(&self.state);
        let history = state.0.as_ref()?.get(name)?;
        let digest = history.get_digest(file)?;
        Some((digest, history.digests.last().copied().filter(|newest| *newest != digest)))
    }

    /// Returns whether this host has had the file of `published` and any that it has reverted, and has had the contents
    /// of `file` only after them.
    /// Before the first import of `name`, that is the directory without it.
    pub fn follows_import(&self, name: &str, file: &FeedFile, published: &ImportStamp) -> bool {
        let state = lock(&self.state);
        let Some(history) = state.0.as_ref().and_then(|histories| histories.get(name)) else { return false };
        let find_index = |digest| history.digests.iter().position(|known| *known == digest);
        let file_index = history.get_digest(file).and_then(find_index);
        let precedes_file = |digest| find_index(digest).is_some_and(|index| Some(index) < file_index);
        match published.file_digest {
            Some(digest) => precedes_file(digest) && published.reverted_digest.is_none_or(precedes_file),
            None => history.is_new && published.modification_time == FileTime::default(),
        }
    }

    /// Returns whether this host has had the file of `published`, and has other contents now.
    pub fn has_replaced_import(&self, name: &str, published: &ImportStamp) -> bool {
        let state = lock(&self.state);
        let history = state.0.as_ref().and_then(|histories| histories.get(name));
        history.zip(published.file_digest).is_some_and(|(history, digest)| {
            history.digests.contains(&digest) && history.last_file.is_some_and(|(_, last)| last != digest)
        })
    }
}

impl NameHistory {
    fn get_digest(&self, file: &FeedFile) -> Option<FileDigest> {
        self.last_file.filter(|(identity, _)| *identity == file.identity).map(|(_, digest)| digest)
    }

    fn add_file(&mut self, identity: FileIdentity, digest: FileDigest) {
        self.last_file = Some((identity, digest));
        if !self.digests.contains(&digest) {
            self.digests.push(digest);
            self.digests.drain(..self.digests.len().saturating_sub(MAX_DIGEST_COUNT));
        }
    }
}
