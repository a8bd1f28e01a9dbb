//! Tells a download's file from another one at its path. The browser deletes by path, and an extension cannot read metadata.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use serde::Deserialize;

/// FAT rounds a modification time down to a multiple of this.
const MAX_TIMESTAMP_GRANULARITY_MS: i64 = 2000;
/// The `f_type` of NFS, CIFS, SMB2, 9P, Ceph and FUSE, whose modification times can come from another host's clock.
const REMOTE_FILE_SYSTEM_TYPES: [u32; 6] = [0x6969, 0xff53_4d42, 0xfe53_4d42, 0x0102_1997, 0x00c3_6400, 0x6573_5546];

/// A complete download, as the browser has recorded it. The times are Unix times.
#[derive(Deserialize)]
pub(crate) struct DownloadFile {
    path: PathBuf,
    size: u64,
    start_time_ms: i64,
    end_time_ms: i64,
}

impl DownloadFile {
    /// Returns whether `path` has a file that the download has not written: one of another type, size or modification time.
    pub fn is_replaced(&self) -> bool {
        let Ok(metadata) = self.path.symlink_metadata() else { return false };
        let modification_time_ms =
            metadata.mtime().saturating_mul(1000).saturating_add(metadata.mtime_nsec() / 1_000_000);
        // The clock may have been set back during the download.
        let min_time_ms = self.start_time_ms.min(self.end_time_ms).saturating_sub(MAX_TIMESTAMP_GRANULARITY_MS);
        let has_download_time = (min_time_ms..=self.end_time_ms).contains(&modification_time_ms);
        !metadata.is_file() || metadata.len() != self.size || !(has_download_time || self.is_remote())
    }

    fn is_remote(&self) -> bool {
        rustix::fs::statfs(&self.path).is_ok_and(|status| REMOTE_FILE_SYSTEM_TYPES.contains(&(status.f_type as u32)))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn file_is_replaced_unless_its_size_and_time_match() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("report.txt");
        let download = DownloadFile { path, size: 7, start_time_ms: 10_000, end_time_ms: 20_000 };
        assert!(!download.is_replaced());
        let cases = [(7, 20_000, false), (7, 8000, false), (7, 20_001, true), (7, 7999, true), (8, 15_000, true)];
        for (size, time_ms, expected) in cases {
            let file = File::create(&download.path).unwrap();
            file.set_len(size).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_millis(time_ms)).unwrap();
            assert_eq!(download.is_replaced(), expected, "size {size}, time_ms {time_ms}");
        }
    }
}
