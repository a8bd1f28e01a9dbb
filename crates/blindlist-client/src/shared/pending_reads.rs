//! The checks whose blocks of the prefilter are not in the page cache.
//!
//! A read from a disk can stall for any time, so each caller's reads run on a thread of its own, which nothing joins.
//! A check that waits for one can be cancelled, times out, and is never taken to match.
//! Where no read can be known to be cached, as outside Linux, every check comes here, so the threads are reused.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Condvar, Mutex, OnceLock, Weak, mpsc};
use std::thread;
use std::time::Duration;

use blindlist_runtime::{Now, Time, lock};

use super::ClientState;
use crate::queue::{Check, Hash, MAX_CALLERS};
use crate::view::ReadMatches;
use crate::{CallerId, Refusal};

/// A caller waits this long for its read, so that a working disk paces it and its answer is there on return.
const MAX_WAIT: Duration = Duration::from_millis(50);
/// The weight of one caller's waiting checks. A connection of the agent has at most 1,024.
const MAX_WEIGHT: usize = 2048;
/// The threads that are kept for later callers.
const MAX_IDLE_THREADS: usize = 4;

type ReadClock = fn() -> Now;

/// The checks of a caller that has a thread, in order, each with a unique ticket.
#[derive(Default)]
struct Reader {
    checks: VecDeque<(u64, Check)>,
    /// Whether a caller has waited in vain since it got the thread.
    is_slow: bool,
}

#[derive(Default)]
struct Readers {
    by_caller: BTreeMap<CallerId, Reader>,
    last_ticket: u64,
    /// Each thread waits for its next caller, and ends when its sender is dropped.
    idle_threads: Vec<mpsc::Sender<CallerId>>,
    is_stopped: bool,
}

#[derive(Default)]
pub(crate) struct PendingReads {
    readers: Mutex<Readers>,
    has_ended: Condvar,
    /// The client, and the clock of its threads. Without them a check reads on its own thread.
    pub client: OnceLock<(Weak<ClientState>, ReadClock)>,
}

impl PendingReads {
    /// Starts `check` again once its blocks have been read.
    pub fn submit_check(self: &Arc<Self>, shared: &ClientState, now: Time, check: Check) {
        let (mut readers, caller) = (lock(&self.readers), check.caller);
        let weight = readers
            .by_caller
            .get(&caller)
            .map(|reader| reader.checks.iter().map(|(_, check)| check.get_weight()).sum());
        if readers.is_stopped {
            return check.send_refusal(now, Refusal::Stopped);
        }
        if !weight.map_or_else(
            || readers.by_caller.len() < MAX_CALLERS && self.assign_thread(&mut readers, caller),
            |weight: usize| weight < MAX_WEIGHT,
        ) {
            return check.send_refusal(now, Refusal::QueueFull);
        }
        readers.last_ticket += 1;
        let ticket = readers.last_ticket;
        readers.by_caller.entry(caller).or_default().checks.push_back((ticket, check));
        let is_running = |readers: &mut Readers| readers.by_caller.get(&caller).is_some_and(|reader| !reader.is_slow);
        if let Ok((mut readers, _)) = self.has_ended.wait_timeout_while(readers, MAX_WAIT, is_running)
            && let Some(reader) = readers.by_caller.get_mut(&caller)
        {
            reader.is_slow = true;
            shared.queue_worker.notify_thread();
        }
    }

    /// Refuses the first `max_count` checks for which `is_selected` holds.
    pub fn refuse_checks(&self, now: Time, reason: Refusal, max_count: usize, is_selected: impl Fn(&Check) -> bool) {
        let (mut readers, mut count) = (lock(&self.readers), 0);
        for reader in readers.by_caller.values_mut() {
            for (ticket, check) in std::mem::take(&mut reader.checks) {
                if count < max_count && is_selected(&check) {
                    count += 1;
                    check.send_refusal(now, reason);
                } else {
                    reader.checks.push_back((ticket, check));
                }
            }
        }
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        let readers = lock(&self.readers);
        readers.by_caller.values().flat_map(|reader| &reader.checks).map(|(_, check)| check.get_expiry()).min()
    }

    /// Refuses later checks, and ends each thread once it is idle.
    pub fn stop_threads(&self) {
        let mut readers = lock(&self.readers);
        readers.is_stopped = true;
        readers.idle_threads.clear();
    }

    /// Returns false if no thread is idle and none can be started.
    fn assign_thread(self: &Arc<Self>, readers: &mut Readers, caller: CallerId) -> bool {
        let reads = Arc::clone(self);
        readers.idle_threads.pop().is_some_and(|thread| thread.send(caller).is_ok())
            || thread::Builder::new().name("blindlist-read".into()).spawn(move || reads.run_reader(caller)).is_ok()
    }

    fn run_reader(&self, mut caller: CallerId) {
        let (client, read_clock) = self.client.get().expect("only a client with threads submits checks");
        while let Some((ticket, hashes)) = self.wait_for_read(&mut caller) {
            // The client may be dropped during the read.
            let filter = client.upgrade().and_then(|shared| lock(&shared.view).get_filter().cloned());
            let matches = filter.map(|filter| ReadMatches::read(&filter, &hashes));
            let take_check = |reader: &mut Reader| reader.checks.pop_front_if(|(first, _)| *first == ticket);
            let shared = client.upgrade();
            let check = lock(&self.readers).by_caller.get_mut(&caller).and_then(take_check);
            if let Some(((_, mut check), shared)) = check.zip(shared) {
                check.read_matches = matches;
                shared.start_check(read_clock(), check);
            }
        }
    }

    /// Returns the next read of `caller`, or else waits for another caller. Returns `None` if the thread must end.
    fn wait_for_read(&self, caller: &mut CallerId) -> Option<(u64, Vec<Hash>)> {
        loop {
            let mut readers = lock(&self.readers);
            if let Some((ticket, check)) = readers.by_caller.get(caller)?.checks.front() {
                return Some((*ticket, check.get_hashes().into()));
            }
            readers.by_caller.remove(caller);
            self.has_ended.notify_all();
            if readers.is_stopped || readers.idle_threads.len() == MAX_IDLE_THREADS {
                return None;
            }
            let (sender, callers) = mpsc::channel();
            readers.idle_threads.push(sender);
            drop(readers);
            *caller = callers.recv().ok()?;
        }
    }
}
