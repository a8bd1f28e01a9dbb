//! A task on the current rayon thread pool whose result is collected later.

use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use rayon::Yield;

pub(crate) struct BackgroundTask<Output>(Receiver<thread::Result<Output>>);

impl<Output: Send + 'static> BackgroundTask<Output> {
    pub fn spawn(task: impl FnOnce() -> Output + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel();
        // The send fails only if the result is no longer needed.
        rayon::spawn(move || drop(sender.send(panic::catch_unwind(AssertUnwindSafe(task)))));
        Self(receiver)
    }

    /// Waits for the result, and propagates a panic. On a thread of the pool it runs queued tasks before it blocks.
    pub fn join(self) -> Output {
        let result = loop {
            match self.0.try_recv() {
                Ok(result) => break result,
                Err(_) if rayon::yield_now() == Some(Yield::Executed) => {}
                Err(_) => break self.0.recv().expect("the task sends its result"),
            }
        };
        result.unwrap_or_else(|payload| panic::resume_unwind(payload))
    }
}
