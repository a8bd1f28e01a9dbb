//! Jobs on an operating-system thread.

use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Sender, channel};
use std::thread;

use crate::{Executor, Job, lower_thread_priority};

/// Scheduling priority of a [`ThreadExecutor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The priority of the creating thread.
    Normal,
    /// The priority after [`lower_thread_priority`].
    Background,
}

/// Returns the number of CPUs that this process may use.
pub fn count_cpus() -> usize {
    thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// Runs `body`, and aborts the process if it panics. A server that has lost a thread would otherwise appear healthy.
pub fn abort_on_panic(body: impl FnOnce()) {
    if catch_unwind(AssertUnwindSafe(body)).is_err() {
        std::process::abort();
    }
}

/// Runs jobs on one thread, which ends after the executor is dropped and its queue is empty.
///
/// A panic in a job aborts the process: otherwise the node would wait for the result forever while it appears healthy.
pub struct ThreadExecutor(Sender<Job>);

impl ThreadExecutor {
    /// Starts the thread `name`.
    ///
    /// # Panics
    /// If the operating system cannot create a thread.
    pub fn new(name: &str, priority: Priority) -> Self {
        let (sender, receiver) = channel::<Job>();
        let run_jobs = move || {
            if priority == Priority::Background {
                lower_thread_priority();
            }
            receiver.into_iter().for_each(abort_on_panic);
        };
        thread::Builder::new().name(name.to_owned()).spawn(run_jobs).expect("the executor thread can be created");
        Self(sender)
    }
}

impl Executor for ThreadExecutor {
    fn submit_job(&self, job: Job) {
        self.0.send(job).expect("the executor thread runs while the executor exists");
    }
}
