//! The files of a watched feed directory.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use crate::feed_state::{FileIdentity, FileTime};

/// The file of the directory that has the settings of each feed.
pub(crate) const SETTINGS_FILE_NAME: &str = "feeds.toml";
const DIGEST_READ_BYTES: u64 = 1 << 20;

/// What is known of the transfer of a file. Whether the source has sent its whole feed is a separate fact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Transfer {
    /// It is a watched file, or two successive responses without a marked end have had its bytes.
    #[default]
    Unknown,
    /// Its response has marked its end, so all bytes have arrived.
    Whole,
    /// Its response has ended with its connection, as an interrupted one does.
    Unconfirmed,
}

/// The digest of a file's bytes.
pub(crate) type FileDigest = [u8; 8];

/// A file as it was at one time.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct FeedFile {
    pub path: PathBuf,
    pub identity: FileIdentity,
    pub modification_time: FileTime,
    pub transfer: Transfer,
}

impl FeedFile {
    /// Returns `None` if `path` is not a regular file.
    pub fn inspect(path: &Path) -> io::Result<Option<Self>> {
        let metadata = path.metadata()?;
        Ok(metadata.is_file().then(|| Self::from_metadata(path, &metadata)))
    }

    /// Returns whether `other` differs at most in its change time, as after a `chmod` or a new link.
    pub fn has_same_data(&self, other: &Self) -> bool {
        let get_key = |file: &Self| (file.identity.0, file.identity.1, file.modification_time);
        get_key(self) == get_key(other)
    }

    /// Returns whether its path still has this file.
    pub fn is_unchanged(&self) -> bool {
        Self::inspect(&self.path).ok().flatten().is_some_and(|file| file.identity == self.identity)
    }

    /// Reads the present file of its path, and reports the size of each read.
    pub fn compute_digest(&self, report_progress: &(dyn Fn(u64) + Sync)) -> io::Result<FileDigest> {
        let (file, mut hasher) = (fs::File::open(&self.path)?, blake3::Hasher::new());
        while let byte_count @ 1.. = io::copy(&mut (&file).take(DIGEST_READ_BYTES), &mut hasher)? {
            report_progress(byte_count);
        }
        Ok(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer than a FileDigest"))
    }

    /// Returns whether the file was last changed, moved or copied before the Unix time `time`.
    pub fn is_older_than(&self, time: Duration) -> bool {
        let (seconds, nanoseconds) = self.identity.2;
        Duration::new(seconds.max(0) as u64, nanoseconds as u32) < time
    }

    pub fn from_metadata(path: &Path, metadata: &fs::Metadata) -> Self {
        let identity = (metadata.ino(), metadata.len(), (metadata.ctime(), metadata.ctime_nsec()));
        let modification_time = (metadata.mtime(), metadata.mtime_nsec());
        Self { path: path.to_owned(), identity, modification_time, transfer: Transfer::Unknown }
    }
}

/// The files of the directory at one time.
#[derive(Default)]
pub(crate) struct DirectoryListing {
    /// Each feed file by name, or why it is inaccessible.
    pub files: BTreeMap<String, io::Result<FeedFile>>,
    /// [`SETTINGS_FILE_NAME`] and its text.
    pub settings: Option<(FeedFile, String)>,
    /// The names whose files are from before the publisher's term.
    pub initial_names: BTreeSet<String>,
}

impl DirectoryListing {
    /// Returns the accessible files by name, with that of the settings.
    pub fn iter_files(&self) -> impl Iterator<Item = (&str, &FeedFile)> {
        let files = self.files.iter().filter_map(|(name, file)| Some((name.as_str(), file.as_ref().ok()?)));
        files.chain(self.settings.iter().map(|(file, _)| (SETTINGS_FILE_NAME, file)))
    }
}

/// The endings that download tools give to incomplete files, and editors and package managers to backups.
const IGNORED_SUFFIXES: &str = ".tmp .temp .part .partial .crdownload .download .filepart .aria2 \
    ~ # .bak .backup .old .orig .rej .save .swp .swo .dpkg-old .dpkg-dist .rpmsave .rpmnew";

pub(crate) fn is_feed_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    !name.starts_with('.') && !IGNORED_SUFFIXES.split_whitespace().any(|suffix| name.ends_with(suffix))
}

/// Returns whether `name` may be that of a download in progress, also one for any of `other_names`.
pub(crate) fn may_be_temporary<'a>(name: &str, mut other_names: impl Iterator<Item = &'a String>) -> bool {
    let extends_name = |other: &String| match name.strip_prefix(other.as_str()) {
        Some(suffix) if other.contains('.') => suffix.starts_with(|character: char| !character.is_alphabetic()),
        // A counter or a random part, as opposed to the extension of a format.
        Some(suffix) => suffix.strip_prefix('.').is_some_and(|part| part.len() >= 6 || part.parse::<u64>().is_ok()),
        None => false,
    };
    let lowercase = name.to_ascii_lowercase();
    lowercase.starts_with("tmp")
        || lowercase.ends_with(".new")
        || lowercase.split(|character: char| !character.is_alphabetic()).any(|word| word == "tmp" || word == "temp")
        || other_names.any(extends_name)
}
