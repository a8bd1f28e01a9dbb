//! File operations with a timeout. A call into a stalled network share cannot be interrupted, so each has a thread.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use blindlist_runtime::lock;

/// Runs operations, and keeps at most one stalled thread for each path.
#[derive(Default)]
pub(crate) struct FileAccess {
    stalled_threads: Mutex<BTreeMap<PathBuf, JoinHandle<()>>>,
}

impl FileAccess {
    /// Fails if `operation` neither ends nor calls its argument, to report progress, within `timeout`.
    pub fn run_operation<T: Send + 'static>(
        &self,
        path: &Path,
        timeout: Duration,
        operation: impl FnOnce(&Path, &(dyn Fn(u64) + Sync)) -> T + Send + 'static,
    ) -> io::Result<T> {
        let create_error = || io::Error::new(io::ErrorKind::TimedOut, "its file system does not respond");
        lock(&self.stalled_threads).retain(|_, thread| !thread.is_finished());
        if lock(&self.stalled_threads).contains_key(path) {
            return Err(create_error());
        }
        let ((sender, receiver), owned_path) = (mpsc::channel(), path.to_owned());
        let thread = thread::Builder::new().name("feed-file".into()).spawn(move || {
            let result = operation(&owned_path, &|_| drop(sender.send(None)));
            let _ = sender.send(Some(result));
        })?;
        loop {
            match receiver.recv_timeout(timeout) {
                Ok(Some(result)) => return Ok(result),
                Ok(None) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(io::Error::other("the thread that read it has panicked"));
                }
                Err(RecvTimeoutError::Timeout) => {
                    lock(&self.stalled_threads).insert(path.to_owned(), thread);
                    return Err(create_error());
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_path_fails_without_another_thread_while_others_continue() {
        let (access, (_sender, receiver)) = (FileAccess::default(), mpsc::channel::<()>());
        let result = access.run_operation("a".as_ref(), Duration::ZERO, move |_, _| receiver.recv());
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(access.run_operation("a".as_ref(), Duration::MAX, |_, _| ()).is_err());
        assert!(access.run_operation("b".as_ref(), Duration::MAX, |_, _| ()).is_ok());
    }
}
