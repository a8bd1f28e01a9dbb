//! The files of a watched feed directory.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use blindlist_feed::{ImportOptions, RefusalReason, import_files};
use blindlist_sources::{FileVersion, compute_content_digest};
use blindlist_table::Change;

use crate::output::escape_text;

/// The extensions that download tools give to incomplete files.
const TEMPORARY_EXTENSIONS: [&str; 4] = ["tmp", "part", "partial", "crdownload"];
const MAX_LOGGED_ENTRIES: usize = 20;
/// The file in which release 0.1.0 names the feed files that it published last.
const FORMAT_1_STATE_FILE_NAME: &str = "published-feeds";

/// A feed file as it was at one time.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct FeedFile {
    path: PathBuf,
    /// The inode, the size and the change time.
    identity: (u64, u64, (i64, i64)),
    modification_time: (i64, i64),
}

impl FeedFile {
    /// Returns `None` if `path` is not a regular file.
    fn inspect(path: PathBuf) -> io::Result<Option<Self>> {
        let metadata = path.metadata()?;
        let identity = (metadata.ino(), metadata.len(), (metadata.ctime(), metadata.ctime_nsec()));
        let modification_time = (metadata.mtime(), metadata.mtime_nsec());
        Ok(metadata.is_file().then_some(Self { path, identity, modification_time }))
    }
}

/// Why a file is not imported.
pub(super) struct FileRefusal {
    pub cause: String,
    /// Whether the same file would be refused again.
    pub is_permanent: bool,
}

pub(super) struct FeedDirectory {
    path: Option<PathBuf>,
    options: ImportOptions,
    format_1_state: String,
}

impl FeedDirectory {
    pub fn new(path: Option<PathBuf>, options: ImportOptions, data_directory: &Path) -> Self {
        let format_1_state = fs::read_to_string(data_directory.join(FORMAT_1_STATE_FILE_NAME)).unwrap_or_default();
        Self { path, options, format_1_state }
    }

    /// Returns each feed file by name, or why it is inaccessible.
    pub fn list_files(&self) -> io::Result<BTreeMap<String, io::Result<FeedFile>>> {
        let mut files = BTreeMap::new();
        for entry in self.path.as_ref().map(fs::read_dir).transpose()?.into_iter().flatten() {
            let entry = entry?;
            let (path, name) = (entry.path(), entry.file_name());
            let is_temporary =
                path.extension().is_some_and(|extension| TEMPORARY_EXTENSIONS.iter().any(|name| extension == *name));
            if !is_temporary && !name.as_bytes().starts_with(b".") {
                let name = name.to_str().map_or_else(|| name.as_bytes().escape_ascii().to_string(), str::to_owned);
                files.extend(FeedFile::inspect(path).transpose().map(|file| (name, file)));
            }
        }
        Ok(files)
    }

    /// Returns text that changes whenever an import of `file` may give another result.
    pub fn compute_fingerprint(&self, file: &FeedFile) -> String {
        format!("{} {} {:?}", env!("CARGO_PKG_VERSION"), self.options.allow_public_suffixes, file.identity)
    }

    /// Returns whether release 0.1.0 has published exactly this file from this data directory.
    pub fn is_published_in_format_1(&self, file: &FeedFile) -> bool {
        let (inode, size, change_time) = file.identity;
        self.format_1_state.contains(&format!(", {inode}, {size}, {change_time:?})"))
    }

    /// Parses `file`, unless it has changed since it was listed.
    pub fn import_file(&self, file: &FeedFile) -> Result<(FileVersion, Vec<Change>), FileRefusal> {
        let result = import_files(std::slice::from_ref(&file.path), &self.options, &|_| {});
        if FeedFile::inspect(file.path.clone()).ok().flatten().as_ref() != Some(file) {
            return Err(FileRefusal { cause: "the file is being written".into(), is_permanent: false });
        }
        let import = result.map_err(|error| FileRefusal {
            cause: error.reason.to_string(),
            is_permanent: !matches!(error.reason, RefusalReason::Io(_)),
        })?;
        for entry in import.skipped.iter().take(MAX_LOGGED_ENTRIES) {
            tracing::warn!("skipped {}", escape_text(&entry.to_string()));
        }
        let entry_count = import.changes.len() as u64;
        tracing::info!("parsed {:?}: {entry_count} entries, {} skipped", file.path, import.skipped_count);
        let version = FileVersion {
            fingerprint: self.compute_fingerprint(file),
            modification_time: file.modification_time,
            content_digest: compute_content_digest(&import.changes),
            entry_count,
        };
        Ok((version, import.changes))
    }
}
