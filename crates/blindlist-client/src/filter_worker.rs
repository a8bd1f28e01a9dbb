//! The work that touches the prefilter after a change of version: applying its files and planning checks again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};

use blindlist_runtime::{Now, read_clock, release_free_memory};

use crate::SharedFilters;
use crate::shared::{Shared, lock};

/// The link thread's handle to the filter worker.
pub(crate) struct FilterWorker {
    task: FilterTask,
    /// `None` if the owner of the node runs the work, as a simulator must.
    thread: Option<WorkerThread>,
    /// Whether work waits for [`run_inline`](Self::run_inline).
    has_inline_work: bool,
}

#[derive(Clone)]
struct FilterTask {
    shared: Arc<Shared>,
    filters: SharedFilters,
}

struct WorkerThread {
    handle: Thread,
    stop_flag: Arc<AtomicBool>,
}

impl FilterWorker {
    pub fn new(shared: Arc<Shared>, filters: SharedFilters) -> Self {
        Self { task: FilterTask { shared, filters }, thread: None, has_inline_work: false }
    }

    pub fn spawn_thread(&mut self) -> io::Result<()> {
        if self.thread.is_none() {
            let stop_flag = Arc::new(AtomicBool::new(false));
            let (task, thread_stop_flag) = (self.task.clone(), Arc::clone(&stop_flag));
            let handle = thread::Builder::new().name("blindlist-filter".into()).spawn(move || {
                while !thread_stop_flag.load(Ordering::Relaxed) {
                    if task.run(read_clock) {
                        // The replaced blocks belong to the thread that read the snapshot, which allocates no more.
                        release_free_memory();
                    }
                    thread::park();
                }
            })?;
            self.thread = Some(WorkerThread { handle: handle.thread().clone(), stop_flag });
        }
        Ok(())
    }

    /// Requests a run, without blocking.
    pub fn schedule_run(&mut self) {
        match &self.thread {
            Some(thread) => thread.handle.unpark(),
            None => self.has_inline_work = true,
        }
    }

    /// Does the requested run if there is no thread for it.
    pub fn run_inline(&mut self, now: Now) {
        if std::mem::take(&mut self.has_inline_work) {
            self.task.run(|| now);
        }
    }
}

impl FilterTask {
    /// Returns whether it has applied files.
    fn run(&self, read_clock: impl Fn() -> Now) -> bool {
        let files = std::mem::take(&mut lock(&self.shared.state).filter_updates);
        let has_files = !files.is_empty();
        if has_files {
            // Checks use the previous prefilter meanwhile, and keep it if a delta fails.
            let mut filter = lock(&self.shared.view).get_filter().cloned();
            for file in files {
                filter = self.filters.apply_file(filter.as_ref(), file).or(filter);
            }
            let mut state = lock(&self.shared.state);
            let previous = lock(&self.shared.view).replace_filter(filter, !state.filter_updates.is_empty());
            state.queue.unplan_queued_lookups();
            drop(state);
            drop(previous);
        }
        self.shared.restart_checks(read_clock);
        has_files
    }
}

impl Drop for WorkerThread {
    fn drop(&mut self) {
        self.stop_flag.store(true, Ordering::Relaxed);
        self.handle.unpark();
    }
}
