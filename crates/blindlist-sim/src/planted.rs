//! Bugs that wrap a production node's disk, generator, clock or output. `planted/run.sh` has the source-level ones.

use std::io;
use std::sync::Arc;

use blindlist_runtime::{Disk, Random};

/// A bug that a checker must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Stores do not sync the contents of their files.
    SkippedFileSync,
    /// Stores do not sync their directory.
    SkippedDirectorySync,
    /// A client's generator repeats its previous output once in a while.
    RepeatedSeed,
    /// A client with queued lookups sends an additional datagram.
    DemandDependentSend,
    /// A client with queued lookups sends 20 µs later.
    DemandDependentTiming,
    /// A client's clock stops during suspend, as `std::time::Instant` does, so it ignores the end of its lease.
    ClockStopsInSuspend,
    /// A client always reports a move to another link profile, which exempts the gaps between its requests.
    MoveWithoutChange,
    /// A client keeps reporting its first move.
    EndlessMove,
}

pub(crate) struct UnsyncedDisk {
    pub disk: Arc<dyn Disk>,
    pub bug: PlantedBug,
}

impl Disk for UnsyncedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        self.disk.read_file(name)
    }

    fn write_file(&self, name: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.disk.write_file(name, parts)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        if self.bug == PlantedBug::SkippedFileSync { Ok(()) } else { self.disk.sync_file(name) }
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        if self.bug == PlantedBug::SkippedDirectorySync { Ok(()) } else { self.disk.sync_directory() }
    }
}

/// Repeats one in 50 of the outputs that are long enough to hold DPF seeds.
pub(crate) struct RepeatingRandom {
    pub random: Box<dyn Random>,
    pub previous: Vec<u8>,
}

impl Random for RepeatingRandom {
    fn fill_bytes(&mut self, destination: &mut [u8]) {
        if destination.len() == self.previous.len() && self.random.next_below(50) == 0 {
            return destination.copy_from_slice(&self.previous);
        }
        self.random.fill_bytes(destination);
        if destination.len() >= 64 {
            self.previous = destination.to_vec();
        }
    }

    fn fork(&mut self) -> Box<dyn Random> {
        self.random.fork()
    }
}
