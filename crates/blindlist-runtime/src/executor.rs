//! Background jobs.

use std::sync::{Arc, Mutex};

use crate::lock;

/// A unit of background work.
pub type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs one at a time, in submission order, off the thread that sends.
pub trait Executor: Send + Sync {
    /// Queues `job`.
    fn submit_job(&self, job: Job);
}

/// Runs each job inside [`submit_job`](Executor::submit_job), for tests and offline commands.
#[derive(Clone, Copy, Debug, Default)]
pub struct InlineExecutor;

impl Executor for InlineExecutor {
    fn submit_job(&self, job: Job) {
        job();
    }
}

/// The pending result of a job.
pub struct Task<T>(Arc<Mutex<Option<T>>>);

impl<T: Send + 'static> Task<T> {
    /// Queues `job` on `executor`.
    pub fn spawn(executor: &dyn Executor, job: impl FnOnce() -> T + Send + 'static) -> Self {
        let result = Arc::new(Mutex::new(None));
        let destination = Arc::clone(&result);
        executor.submit_job(Box::new(move || {
            let value = job();
            *lock(&destination) = Some(value);
        }));
        Self(result)
    }

    /// Returns the result once, after the job has finished.
    pub fn take_result(&self) -> Option<T> {
        lock(&self.0).take()
    }

    /// Returns the result of the task in `slot` if it has finished, and then empties `slot`.
    pub fn take_finished(slot: &mut Option<Self>) -> Option<T> {
        let result = slot.as_ref()?.take_result()?;
        *slot = None;
        Some(result)
    }
}
