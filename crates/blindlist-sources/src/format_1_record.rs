//! The file in which release 0.1.0 names the feed files that it published last. That release made the list equal to
//! their union whenever one changed, and kept no other state.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use blindlist_runtime::lock;

use crate::feed_files::FeedFile;

const FILE_NAME: &str = "published-feeds";

/// That file of a publisher's data directory. It exists until every entry of that release has a known source.
pub(crate) struct Format1Record {
    path: PathBuf,
    /// Empty without the file. Each feed file is `("PATH", INODE, SIZE, CHANGE_TIME)`.
    text: Mutex<String>,
}

impl Format1Record {
    pub fn read(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        Self { text: fs::read_to_string(&path).unwrap_or_default().into(), path }
    }

    pub fn count_files(&self) -> usize {
        lock(&self.text).matches("(\"").count()
    }

    pub fn has_name(&self, name: &str) -> bool {
        lock(&self.text).contains(&format!("/{}\", ", name.escape_debug()))
    }

    /// Returns whether that release has published exactly this file.
    pub fn has_file(&self, file: &FeedFile) -> bool {
        let (inode, size, change_time) = file.identity;
        lock(&self.text).contains(&format!(", {inode}, {size}, {change_time:?})"))
    }

    pub fn remove_file(&self) {
        lock(&self.text).clear();
        if let Err(error) = fs::remove_file(&self.path) {
            tracing::warn!("cannot remove {}: {error}", self.path.display());
        }
    }
}
