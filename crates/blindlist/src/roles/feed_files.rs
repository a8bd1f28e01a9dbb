//! The files of a watched feed directory.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use blindlist_feed::{
    Import, ImportError, ImportOptions, RefusalReason, UnterminatedLine, import_files, import_terminated_lines,
};
use blindlist_sources::{EndingEvidence, FeedEnding, FileVersion, compute_content_digest};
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

    /// Returns the import in `result`, unless it is refused or the file has changed since it was listed.
    fn check_import(&self, result: Result<Import, ImportError>) -> Result<Import, FileRefusal> {
        if Self::inspect(self.path.clone()).ok().flatten().as_ref() != Some(self) {
            return Err(FileRefusal { cause: "the file is being written".into(), is_permanent: false });
        }
        result.map_err(|error| FileRefusal {
            cause: error.reason.to_string(),
            is_permanent: !matches!(error.reason, RefusalReason::Io(_)),
        })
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

    /// Parses `file`, unless it has changed since it was listed. Leaves out a last line that looks truncated in
    /// comparison with `published`; without that, the file is taken as complete.
    pub fn import_file(
        &self,
        file: &FeedFile,
        published: Option<&FileVersion>,
        is_listed: impl Fn([u8; 32]) -> Result<bool, String>,
    ) -> Result<(FileVersion, Vec<Change>), FileRefusal> {
        let mut import = file.check_import(import_files(std::slice::from_ref(&file.path), &self.options, &|_| {}))?;
        let mut content_digest = compute_content_digest(&import.changes);
        let last_line = import.files[0].unterminated_line;
        let confirm_line = || match last_line {
            Some(UnterminatedLine { is_delimited: true, .. }) => Ok(true),
            Some(UnterminatedLine { entry_hash: Some(hash), .. }) => {
                is_listed(hash).map_err(|cause| FileRefusal { cause, is_permanent: false })
            }
            _ => Ok(false),
        };
        let previous_last_entry = published.and_then(|published| published.ending.last_entry);
        let evidence = EndingEvidence {
            unterminated_line: last_line.map(|line| line.line),
            last_entry: import.files[0].last_entry.map(|entry| entry.hash),
            has_previous_last_entry: previous_last_entry
                .is_some_and(|hash| import.changes.binary_search_by_key(&hash, Change::hash).is_ok()),
            entry_count: import.changes.len() as u64,
            modification_time: file.modification_time.0,
        };
        let ending = match published {
            None => FeedEnding::new(&evidence),
            Some(FileVersion { content_digest: digest, ending, .. })
                if *digest == content_digest && ending.truncation.is_none() && last_line.is_some() =>
            {
                *ending
            }
            Some(published) => published.ending.evaluate_file(&evidence, confirm_line)?,
        };
        if let Some(last_line) = last_line.filter(|_| ending.truncation.is_some()) {
            drop(import);
            import = file.check_import(import_terminated_lines(&file.path, &self.options, &last_line)).map_err(
                |refusal| FileRefusal {
                    cause: format!("line {} has no line terminator; without it: {}", last_line.line, refusal.cause),
                    ..refusal
                },
            )?;
            content_digest = compute_content_digest(&import.changes);
        }
        for entry in import.skipped.iter().take(MAX_LOGGED_ENTRIES) {
            tracing::warn!("skipped {}", escape_text(&entry.to_string()));
        }
        let entry_count = import.changes.len() as u64;
        tracing::info!("parsed {:?}: {entry_count} entries, {} skipped", file.path, import.skipped_count);
        let version = FileVersion {
            fingerprint: self.compute_fingerprint(file),
            modification_time: file.modification_time,
            content_digest,
            entry_count,
            ending,
        };
        Ok((version, import.changes))
    }
}
