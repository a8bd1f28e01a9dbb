//! The static prefilter files, which any web server can host.

use std::io;
use std::sync::Arc;

use blindlist_protocol::{CertifiedManifest, FilterFile, FilterFileKind};
use blindlist_runtime::{Disk, Task, Time};

use crate::replica::Replica;
use crate::replica::jobs::{DurableWrite, Files};
use crate::replica::list::{List, RECENT_VERSION_COUNT};

/// The deltas kept: a day of five-minute versions. A client that is further behind fetches the snapshot.
const KEPT_DELTA_COUNT: u64 = 288;

enum PipelineState {
    Idle,
    Encoding(u64, Task<Files>),
    Writing(u64, DurableWrite),
}

pub(super) struct FilterFiles {
    disk: Arc<dyn Disk>,
    /// The version whose files this process has written.
    pub written_version: u64,
    activity: PipelineState,
    removal: Option<Task<io::Result<()>>>,
}

impl FilterFiles {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, written_version: 0, activity: PipelineState::Idle, removal: None }
    }

    /// Writes the files of the newest saved version. It must run before the next version starts to be staged.
    pub fn update_files(&mut self, replica: &mut Replica, now: Time) {
        if let Some(Err(error)) = Task::take_finished(&mut self.removal) {
            replica.jobs.report_disk_error(&error);
        }
        match &mut self.activity {
            PipelineState::Idle => self.start_encoding(replica),
            PipelineState::Encoding(number, task) => {
                let Some(files) = task.take_result() else { return };
                let write = DurableWrite::start_on_disk(&replica.jobs, Arc::clone(&self.disk), now, files);
                self.activity = PipelineState::Writing(*number, write);
            }
            PipelineState::Writing(number, write) => {
                if write.poll_completion(&mut replica.jobs, now) {
                    let (disk, number) = (Arc::clone(&self.disk), *number);
                    self.removal = Some(replica.jobs.spawn_disk(move |_| remove_old_deltas(&*disk, number)));
                    (self.written_version, self.activity) = (number, PipelineState::Idle);
                }
            }
        }
    }

    fn start_encoding(&mut self, replica: &Replica) {
        let pipeline = &replica.pipeline;
        if pipeline.saved <= self.written_version || pipeline.staged.is_some() || !pipeline.is_idle() {
            return;
        }
        let first = (self.written_version + 1).max(pipeline.saved.saturating_sub(RECENT_VERSION_COUNT));
        let entries = replica.history().iter_entries(first..=pipeline.saved);
        let versions: Vec<_> = entries.map(|entry| Arc::clone(&entry.certified)).collect();
        let list = pipeline.list.clone();
        let job = move || list.lock_list().as_ref().map(|list| encode_files(list, &versions)).unwrap_or_default();
        self.activity = PipelineState::Encoding(pipeline.saved, replica.jobs.spawn_compute(job));
    }
}

/// Returns the deltas that lead to `versions`, and then the snapshot of the last one.
fn encode_files(list: &List, versions: &[Arc<CertifiedManifest>]) -> Files {
    let encode_file = |kind, version: &CertifiedManifest, payload: &[u8]| {
        FilterFile { kind, version: version.clone(), payload }.encode()
    };
    let deltas = versions.iter().filter_map(|version| {
        let manifest = version.manifest.get_unverified();
        let bytes = encode_file(FilterFileKind::Delta, version, list.get_filter_delta(manifest.number)?);
        Some((FilterFile::get_delta_name(manifest.parent.number), bytes))
    });
    let snapshot = versions.last().zip(list.get_base_prefilter()).map(|(version, state)| {
        (FilterFile::SNAPSHOT_NAME.to_owned(), encode_file(FilterFileKind::Snapshot, version, &state.filter().encode()))
    });
    deltas.chain(snapshot).collect()
}

fn remove_old_deltas(disk: &dyn Disk, newest: u64) -> io::Result<()> {
    let is_old = |name: &&String| {
        let number = name.trim_matches(|character: char| !character.is_ascii_digit()).parse::<u64>();
        number.is_ok_and(|number| {
            **name == FilterFile::get_delta_name(number) && number < newest.saturating_sub(KEPT_DELTA_COUNT)
        })
    };
    disk.list_files()?.iter().filter(is_old).try_for_each(|name| disk.remove_file(name))
}
