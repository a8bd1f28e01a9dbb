//! Writing of history files. `docs/workloads.md` describes the format.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::Duration;

use blindlist_client::CheckReport;
use serde::{Serialize, Serializer};

use crate::LoadError;
use crate::error::wrap_file_error;

const CHUNK_SIZE: usize = 64 << 10;
/// Absorbs a disk stall of several seconds at 45,000 lookups/s.
const MAX_QUEUED_CHUNKS: usize = 2048;

/// A duration that is serialized in milliseconds, to the microsecond, and as an integer if it is whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Milliseconds(pub Duration);

impl Serialize for Milliseconds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.as_micros() as u64 {
            microseconds if microseconds.is_multiple_of(1000) => serializer.serialize_u64(microseconds / 1000),
            microseconds => serializer.serialize_f64(microseconds as f64 / 1000.0),
        }
    }
}

/// One line of a history file.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "lowercase")]
pub(crate) enum Event<'a> {
    Lookup {
        lookup_index: usize,
        start_ms: Milliseconds,
        end_ms: Milliseconds,
        #[serde(skip_serializing_if = "Option::is_none")]
        suspected_ms: Option<Milliseconds>,
        #[serde(flatten)]
        report: CheckReport,
    },
    Saved {
        version: u64,
        source: &'a str,
        time_ms: Milliseconds,
    },
}

/// Writes `value` as one line of JSON.
pub(crate) fn write_json_line(writer: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *writer, value)?;
    writer.write_all(b"\n")
}

/// A history file that its own thread writes, so that the disk does not delay submissions.
pub(crate) struct HistoryFile {
    path: PathBuf,
    sender: SyncSender<Vec<u8>>,
    thread: JoinHandle<io::Result<()>>,
}

impl HistoryFile {
    pub fn create(path: &Path) -> Result<Self, LoadError> {
        let mut file = File::create(path).map_err(wrap_file_error("create", path))?;
        let (sender, receiver) = sync_channel::<Vec<u8>>(MAX_QUEUED_CHUNKS);
        let thread = std::thread::spawn(move || receiver.iter().try_for_each(|chunk| file.write_all(&chunk)));
        Ok(Self { path: path.to_owned(), sender, thread })
    }

    pub fn create_writer(&self) -> HistoryWriter {
        HistoryWriter { sender: self.sender.clone(), chunk: Vec::new() }
    }

    /// Waits until every writer is dropped and its events are written.
    pub fn close(self) -> Result<(), LoadError> {
        drop(self.sender);
        self.thread.join().expect("the history thread does not panic").map_err(wrap_file_error("write", &self.path))
    }
}

/// One thread's buffer of events.
pub(crate) struct HistoryWriter {
    sender: SyncSender<Vec<u8>>,
    chunk: Vec<u8>,
}

impl HistoryWriter {
    pub fn write_event(&mut self, event: &Event) {
        write_json_line(&mut self.chunk, event).expect("an event is serializable");
        if self.chunk.len() >= CHUNK_SIZE {
            self.flush_chunk();
        }
    }

    fn flush_chunk(&mut self) {
        // The receiver is gone only after a write error, which `HistoryFile::close` reports.
        let _ = self.sender.send(std::mem::take(&mut self.chunk));
    }
}

impl Drop for HistoryWriter {
    fn drop(&mut self) {
        self.flush_chunk();
    }
}
