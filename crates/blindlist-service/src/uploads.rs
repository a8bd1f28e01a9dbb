//! A limit on the large requests that a local API holds in memory. Small requests never wait for it.

use std::io::{self, Read};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use blindlist_runtime::lock;

use super::LocalConnection;
use super::connections::{ConnectionTable, RETRY_INTERVAL};

/// A request of this size is large. Each further part of this size counts as progress.
const PROGRESS_SIZE: usize = 256 << 10;
/// A large request without progress for this long yields to one that waits.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The connections that have sent a large request.
pub struct UploadLimit(Mutex<ConnectionTable<UnixStream>>);

impl UploadLimit {
    /// Returns a limit with no upload in progress.
    pub fn new(max_upload_count: usize) -> Self {
        Self(Mutex::new(ConnectionTable::new(max_upload_count, STALL_TIMEOUT)))
    }

    /// Returns a reader of `connection` that blocks, once the request is large, until this limit admits it.
    pub fn create_reader<'a>(&'a self, connection: &'a Arc<LocalConnection>) -> impl Read + 'a {
        UploadReader { limit: self, connection, read_size: 0 }
    }

    fn wait_for_capacity(&self, connection: &Arc<LocalConnection>) {
        let _guard = connection.begin_request();
        while !lock(&self.0).try_insert(connection) {
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

struct UploadReader<'a> {
    limit: &'a UploadLimit,
    connection: &'a Arc<LocalConnection>,
    read_size: usize,
}

impl Read for UploadReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = (&self.connection.socket).read(buffer)?;
        let previous_part_count = self.read_size / PROGRESS_SIZE;
        self.read_size += size;
        if self.read_size / PROGRESS_SIZE > previous_part_count {
            self.connection.record_progress();
            if previous_part_count == 0 {
                self.limit.wait_for_capacity(self.connection);
            }
        }
        Ok(size)
    }
}
