//! The Diffie-Hellman computations of admitted hellos: on the link thread at a low rate, and on an executor beyond it.

use std::collections::{HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use blindlist_runtime::{Executor, Task, Time};

use super::SessionId;
use super::token_bucket::TokenBucket;
use crate::Identity;
use crate::channel::SessionKeys;
use crate::counters::DropCause;
use crate::datagram::{COOKIE_SIZE, TrailerKind};
use crate::handshake::{Ephemeral, Handshake, Payload, Prologue, Response};

/// About a sixth of one core.
const INLINE_HANDSHAKES_PER_SECOND: u32 = 2000;
/// A batch gets one thread for each this many jobs, about 20 ms of work, so that it ends before the next is submitted.
const JOBS_PER_THREAD: usize = 250;
const MAX_THREAD_COUNT: usize = 8;

/// What the result of a handshake is for.
#[derive(Clone, Copy)]
pub(super) enum HandshakeTarget {
    NewSession { source: SocketAddr, hello_digest: u64 },
    Rekey(SessionId),
}

pub(super) struct HandshakeJob {
    pub target: HandshakeTarget,
    pub connection_id: u32,
    pub route: u32,
    /// Noise message 1.
    pub message: [u8; TrailerKind::ClientHello.get_size() - COOKIE_SIZE],
    pub ephemeral: Ephemeral,
}

pub(super) struct FinishedHandshake {
    pub job: HandshakeJob,
    pub result: Result<(Response, SessionKeys), DropCause>,
}

/// The inputs that all handshakes of a listener share.
struct ResponderKeys {
    identity: Identity,
    prologue: Prologue,
    incarnation: u64,
}

impl ResponderKeys {
    fn compute_handshake(&self, job: HandshakeJob) -> FinishedHandshake {
        let &Self { ref identity, ref prologue, incarnation } = self;
        let payload =
            &Payload { connection_id: job.connection_id, incarnation, credential: &identity.credential }.encode();
        let handshake = Handshake { prologue, identity: Some(identity), ephemeral: &job.ephemeral, payload };
        let result = handshake.answer_hello(TrailerKind::ClientHello, &job.message, job.route);
        FinishedHandshake { job, result }
    }

    /// Returns the results in an order that depends on `jobs` alone.
    fn compute_batch(&self, mut jobs: Vec<HandshakeJob>) -> Vec<FinishedHandshake> {
        let chunk_size = JOBS_PER_THREAD.max(jobs.len().div_ceil(MAX_THREAD_COUNT));
        let compute_chunk = |chunk: Vec<_>| Vec::from_iter(chunk.into_iter().map(|job| self.compute_handshake(job)));
        std::thread::scope(|scope| {
            let mut threads = Vec::new();
            while jobs.len() > chunk_size {
                let chunk = jobs.split_off(jobs.len() - chunk_size);
                threads.push(scope.spawn(move || compute_chunk(chunk)));
            }
            let mut finished = compute_chunk(jobs);
            finished.extend(threads.into_iter().flat_map(|thread| thread.join().expect("a handshake does not panic")));
            finished
        })
    }
}

pub(super) struct Responder {
    keys: Arc<ResponderKeys>,
    /// Without one, every handshake is computed inline.
    pub executor: Option<Arc<dyn Executor>>,
    inline_handshakes: TokenBucket,
    /// The jobs since the last tick.
    queued_jobs: Vec<HandshakeJob>,
    /// Oldest first.
    tasks: VecDeque<Task<Vec<FinishedHandshake>>>,
    /// The connection IDs of all jobs in `queued_jobs` and `tasks`. It is never iterated.
    unfinished_ids: HashSet<u32>,
}

impl Responder {
    pub(super) fn new(identity: Identity, prologue: Prologue, incarnation: u64) -> Self {
        Self {
            keys: Arc::new(ResponderKeys { identity, prologue, incarnation }),
            executor: None,
            inline_handshakes: TokenBucket::new(INLINE_HANDSHAKES_PER_SECOND),
            queued_jobs: Vec::new(),
            tasks: VecDeque::new(),
            unfinished_ids: HashSet::new(),
        }
    }

    pub(super) fn set_identity(&mut self, identity: Identity) {
        self.keys = Arc::new(ResponderKeys { identity, ..*self.keys });
    }

    pub(super) fn count_unfinished_jobs(&self) -> usize {
        self.unfinished_ids.len()
    }

    pub(super) fn is_computing(&self, connection_id: u32) -> bool {
        self.unfinished_ids.contains(&connection_id)
    }

    /// Returns the result of `job` if it was computed inline. Otherwise [`poll_jobs`](Self::poll_jobs) returns it later.
    pub(super) fn submit_job(&mut self, now: Time, job: HandshakeJob) -> Option<FinishedHandshake> {
        if self.executor.is_none() || self.inline_handshakes.take_token(now) {
            return Some(self.keys.compute_handshake(job));
        }
        self.unfinished_ids.insert(job.connection_id);
        self.queued_jobs.push(job);
        None
    }

    /// Passes the queued jobs to the executor and returns the results of those that have finished.
    pub(super) fn poll_jobs(&mut self) -> Vec<FinishedHandshake> {
        if let Some(executor) = self.executor.as_deref().filter(|_| !self.queued_jobs.is_empty()) {
            let (keys, jobs) = (Arc::clone(&self.keys), std::mem::take(&mut self.queued_jobs));
            self.tasks.push_back(Task::spawn(executor, move || keys.compute_batch(jobs)));
        }
        let mut finished = Vec::new();
        while let Some(batch) = self.tasks.front().and_then(Task::take_result) {
            self.tasks.pop_front();
            finished.extend(batch);
        }
        for handshake in &finished {
            self.unfinished_ids.remove(&handshake.job.connection_id);
        }
        finished
    }
}
