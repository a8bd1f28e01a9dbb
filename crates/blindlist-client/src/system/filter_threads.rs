//! The threads that keep the prefilter's work, the disk and downloads away from the link thread.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use blindlist_runtime::{Executor, Job, OsRandom, Random, Time, lower_thread_priority, read_clock};

use super::Mirror;
use super::state_directory::GenerationStore;
use crate::shared::{Notifier, Shared, lock};
use crate::{Checker, FilterLoader};

/// The largest random delay of a download. It hides the latency of the threads, which depends on the checks.
const MAX_DOWNLOAD_DELAY: Duration = Duration::from_millis(100);

/// Passes jobs to the thread of [`spawn_worker`].
pub(super) struct WorkerExecutor {
    pub jobs: mpsc::Sender<Job>,
    pub worker: Notifier,
}

impl Executor for WorkerExecutor {
    fn submit_job(&self, job: Job) {
        if self.jobs.send(job).is_ok() {
            self.worker.notify_thread();
        }
    }
}

/// Starts the thread that runs `jobs` and refuses checks at their deadlines.
pub(super) fn spawn_worker(shared: &Arc<Shared>, jobs: mpsc::Receiver<Job>) -> io::Result<JoinHandle<()>> {
    let thread_shared = Arc::clone(shared);
    spawn_notified_thread("blindlist-filter", &shared.filter_worker, move || {
        while !thread_shared.is_stopped() {
            jobs.try_iter().for_each(|job| job());
            let mut state = lock(&thread_shared.state);
            state.queue.expire_checks(read_clock().time);
            let deadline = state.queue.get_next_deadline();
            drop(state);
            park_until(deadline);
        }
    })
}

/// What the loader's thread needs.
pub(super) struct LoaderTask {
    pub shared: Arc<Shared>,
    pub store: Option<Arc<GenerationStore>>,
    pub mirrors: Vec<Mirror>,
    /// Set by the link thread when it starts new links.
    pub has_new_network: Arc<AtomicBool>,
}

impl LoaderTask {
    /// Starts the thread that loads the stored prefilter, and then downloads what the client needs.
    ///
    /// Nothing waits for it to end, since it may be blocked in a download.
    pub fn spawn_thread(self) -> io::Result<()> {
        let shared = Arc::clone(&self.shared);
        spawn_notified_thread("blindlist-loader", &shared.filter_loader, move || self.run()).map(drop)
    }

    fn run(self) {
        let Self { shared, store, mirrors, has_new_network } = self;
        if let Some(file) = store.and_then(|store| store.load_filter(&shared.trust)) {
            let number = file.get_version_number();
            shared.install_file(file);
            // Until the link thread has taken the file, the status asks for a snapshot.
            let has_filter = || lock(&shared.state).link_status.filter_version >= Some(number);
            let deadline = read_clock().time + Duration::from_secs(1);
            while !has_filter() && !shared.is_stopped() && read_clock().time < deadline {
                park_until(Some(deadline));
            }
        }
        if mirrors.is_empty() {
            return;
        }
        lower_thread_priority();
        let (checker, mut loader) = (Checker::new(Arc::clone(&shared)), FilterLoader::new(mirrors));
        let mut previous_error = None;
        loop {
            if has_new_network.swap(false, Ordering::Relaxed) {
                loader.reset_backoff();
            }
            let now = read_clock();
            if checker.get_status(now).needs_filter_file && loader.get_retry_time().is_none_or(|time| now.time >= time)
            {
                thread::sleep(Duration::from_nanos(OsRandom.next_below(MAX_DOWNLOAD_DELAY.as_nanos() as u64)));
            }
            if shared.is_stopped() {
                return;
            }
            if let Err(error) = loader.update_filter(&checker, read_clock)
                && previous_error.replace(error.to_string()) != previous_error
            {
                tracing::warn!("the prefilter is not current: {error}");
            }
            park_until(loader.get_retry_time());
        }
    }
}

fn spawn_notified_thread(
    name: &str,
    notifier: &Notifier,
    run: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let handle = thread::Builder::new().name(name.into()).spawn(run)?;
    let thread = handle.thread().clone();
    notifier.register_thread(move || thread.unpark());
    Ok(handle)
}

fn park_until(deadline: Option<Time>) {
    match deadline {
        Some(deadline) => thread::park_timeout(deadline - read_clock().time),
        None => thread::park(),
    }
}
