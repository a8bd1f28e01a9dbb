//! A file that tells the next process of a data directory that this one has crashed.

use std::path::{Path, PathBuf};

/// Exists from the start of a node until its process returns from `main`.
pub(super) struct RunMarker {
    path: PathBuf,
    /// The previous process was killed, panicked or lost power.
    pub follows_crash: bool,
}

impl RunMarker {
    pub fn create(data_directory: &Path) -> Self {
        let path = data_directory.join("running");
        let follows_crash = path.exists();
        // A node also starts on a full disk, and its own writes report that.
        let _ = std::fs::File::create(&path);
        Self { path, follows_crash }
    }
}

impl Drop for RunMarker {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let _ = std::fs::remove_file(&self.path);
        }
    }
}
