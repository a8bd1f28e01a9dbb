//! The threads that keep the prefilter's work, the disk and downloads away from the link thread.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use blindlist_link::Schedule;
use blindlist_runtime::{Executor, Job, OsRandom, Random, Time, lock, lower_thread_priority, read_clock};

use super::SystemFetcher;
use super::file_store::FileStore;
use crate::prefilter::VersionedFilter;
use crate::shared::{ClientState, Notifier};
use crate::{Checker, FilterLoader, Refusal};

const RESTART_DELAY: Duration = Duration::from_secs(3);
/// The largest random delay of a download. It hides the latency of the threads, which depends on the checks.
const MAX_DOWNLOAD_DELAY: Duration = Duration::from_millis(100);
/// How often a client with links verifies a part of its snapshot, which is all of it up to 262,144 records.
const SCRUB_INTERVAL: Duration = Duration::from_secs(30);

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

/// Stops the client when a thread that it cannot restart ends, so that it reports that protection is off.
struct StopGuard<'a>(&'a ClientState);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.stop_threads();
    }
}

/// Starts the thread that delivers deferred answers and refuses checks at their deadlines. It never waits for the disk.
pub(super) fn spawn_queue_worker(shared: &Arc<ClientState>) -> io::Result<JoinHandle<()>> {
    let thread_shared = Arc::clone(shared);
    spawn_notified_thread("blindlist-queue", &shared.queue_worker, move || {
        let _guard = StopGuard(&thread_shared);
        while !thread_shared.is_stopped() {
            let mut state = lock(&thread_shared.state);
            state.queue.run_deferred_work(read_clock().time);
            let deadline = state.queue.get_next_deadline();
            drop(state);
            let (reads, now) = (&thread_shared.reads, read_clock().time);
            reads.refuse_checks(now, Refusal::Timeout, usize::MAX, |check| check.get_expiry() <= now);
            park_until(deadline.into_iter().chain(reads.get_next_deadline()).min());
        }
    })
}

/// Starts the thread that runs `jobs` and scrubs the snapshot.
pub(super) fn spawn_worker(shared: &Arc<ClientState>, jobs: mpsc::Receiver<Job>) -> io::Result<JoinHandle<()>> {
    let thread_shared = Arc::clone(shared);
    spawn_notified_thread("blindlist-filter", &shared.filter_worker, move || {
        let _guard = StopGuard(&thread_shared);
        let mut scrubs = Schedule::new(read_clock().time + SCRUB_INTERVAL, SCRUB_INTERVAL);
        while !thread_shared.is_stopped() {
            jobs.try_iter().for_each(|job| job());
            if thread_shared.has_links
                && let Some(round) = scrubs.poll_tick(read_clock().time)
            {
                scrub_filter(&thread_shared, round);
                thread_shared.store.write_missing_documents();
            }
            park_until(thread_shared.has_links.then(|| scrubs.get_next_deadline()));
        }
    })
}

/// Makes the link thread ask for a new snapshot if one of the blocks of `round` is damaged.
fn scrub_filter(shared: &ClientState, round: u64) {
    let Some(filter) = lock(&shared.view).get_filter().cloned() else { return };
    if filter.contents.filter.scrub_snapshot(round).is_err() {
        shared.filters.remove_filter(filter.version.id());
        let state = lock(&shared.state);
        lock(&shared.view).mark_filter_damaged();
        drop(state);
        shared.link_thread.notify_thread();
    }
}

/// What the loader's thread needs.
#[derive(Clone)]
pub(super) struct LoaderTask {
    pub shared: Arc<ClientState>,
    pub store: Option<Arc<FileStore>>,
    pub fetcher: Arc<SystemFetcher>,
    /// Set for new links, for new filter sources and, without links, for each update.
    pub is_interrupted: Arc<AtomicBool>,
}

impl LoaderTask {
    /// Starts the thread that loads the stored prefilter, and then downloads what the client needs. A panic restarts it.
    pub fn spawn_thread(self) -> io::Result<JoinHandle<()>> {
        let shared = Arc::clone(&self.shared);
        spawn_notified_thread("blindlist-loader", &shared.filter_loader, move || {
            while catch_unwind(AssertUnwindSafe(|| self.clone().run())).is_err() {
                let restart_time = read_clock().time + RESTART_DELAY;
                while read_clock().time < restart_time {
                    if self.shared.is_stopped() {
                        return;
                    }
                    park_until(Some(restart_time));
                }
            }
        })
    }

    fn run(self) {
        let Self { shared, store, fetcher, is_interrupted } = self;
        let mut loader = FilterLoader::new(lock(&shared.filter_sources).clone(), fetcher, Box::new(OsRandom));
        (loader.is_interrupted, loader.has_links) = (is_interrupted, shared.has_links);
        if let Some(store) = store {
            shared.set_faults(|faults| faults.storage = store.fault);
            store
                .load_filter(&shared.trust)
                .into_iter()
                .for_each(|filter| install_stored_filter(&shared, &loader, filter));
            shared.is_stored_filter_pending.store(false, Ordering::SeqCst);
        }
        if !shared.has_links {
            shared.refuse_checks_without_links(read_clock().time);
        }
        lower_thread_priority();
        let checker = Checker::new(Arc::clone(&shared));
        while !shared.is_stopped() {
            let delay_download =
                || thread::sleep(Duration::from_nanos(OsRandom.next_below(MAX_DOWNLOAD_DELAY.as_nanos() as u64)));
            park_until(Some(loader.update_filter_after(&checker, read_clock, delay_download)));
        }
    }
}

fn install_stored_filter(shared: &ClientState, loader: &FilterLoader, filter: VersionedFilter) {
    let number = filter.get_number();
    loader.install_filter(shared, filter.into(), &read_clock);
    // Until the link thread has taken the file, the status asks for a snapshot.
    let has_filter = || !loader.has_links || lock(&shared.state).link_status.filter_version >= Some(number);
    let deadline = read_clock().time + Duration::from_secs(1);
    while !has_filter() && !shared.is_stopped() && read_clock().time < deadline {
        park_until(Some(deadline));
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
