//! Threads that run the jobs and make the system calls of large batches, so that neither limits the link thread.
//!
//! The link thread never waits for them: if they are behind or hold the lock, it sends the batch itself. Whether a batch
//! is large follows from the shapes of the links, and not from what they carry.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, PoisonError};

use super::send_batch::SendBatch;
use crate::{DriverCounters, abort_on_panic, lock, try_lock};

/// Bounds how long a batch waits. A frontend at its limit fills about four batches at each offset.
const MAX_QUEUED_BATCH_COUNT: usize = 16;

/// It is not a channel, whose receiver spins while a send is in progress: at real-time priority that stalls both threads.
#[derive(Default)]
struct Queue {
    batches: VecDeque<SendBatch>,
    /// Empty batches, with their allocations.
    free_batches: Vec<SendBatch>,
    idle_thread_count: usize,
    is_closed: bool,
}

/// The threads start with the first batches, from the link thread, and so inherit its priority.
pub(super) struct SendThreads {
    shared: Arc<(Mutex<Queue>, Condvar)>,
    counters: Arc<DriverCounters>,
    thread_count: usize,
    pub max_thread_count: usize,
}

impl SendThreads {
    pub fn new(counters: Arc<DriverCounters>) -> Self {
        Self { shared: Arc::default(), counters, thread_count: 0, max_thread_count: 0 }
    }

    /// Replaces `batch` with an empty one and returns true if a thread will send it.
    pub fn submit_batch(&mut self, batch: &mut SendBatch) -> bool {
        if self.thread_count < self.max_thread_count {
            self.start_thread();
        }
        let (queue, condition) = &*self.shared;
        let has_room = |queue: &Queue| self.thread_count > 0 && queue.batches.len() < MAX_QUEUED_BATCH_COUNT;
        let Some(mut queue) = try_lock(queue).filter(|queue| has_room(queue)) else { return false };
        let free_batch = queue.free_batches.pop().unwrap_or_default();
        queue.batches.push_back(std::mem::replace(batch, free_batch));
        let has_idle_thread = queue.idle_thread_count > 0;
        drop(queue);
        if has_idle_thread {
            condition.notify_one();
        }
        true
    }

    fn start_thread(&mut self) {
        let (shared, counters) = (Arc::clone(&self.shared), Arc::clone(&self.counters));
        let body = move || abort_on_panic(|| send_batches(&shared.0, &shared.1, &counters));
        match std::thread::Builder::new().name("send".into()).spawn(body) {
            Ok(_) => self.thread_count += 1,
            Err(_) => self.max_thread_count = self.thread_count,
        }
    }
}

impl Drop for SendThreads {
    fn drop(&mut self) {
        lock(&self.shared.0).is_closed = true;
        self.shared.1.notify_all();
    }
}

/// Returns once `queue` is closed and empty.
fn send_batches(queue: &Mutex<Queue>, condition: &Condvar, counters: &DriverCounters) {
    let mut guard = lock(queue);
    loop {
        if let Some(mut batch) = guard.batches.pop_front() {
            drop(guard);
            batch.send_datagrams(counters);
            guard = lock(queue);
            guard.free_batches.push(batch);
        } else if guard.is_closed {
            return;
        } else {
            guard.idle_thread_count += 1;
            guard = condition.wait(guard).unwrap_or_else(PoisonError::into_inner);
            guard.idle_thread_count -= 1;
        }
    }
}
