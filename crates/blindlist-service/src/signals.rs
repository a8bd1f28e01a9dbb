//! Signal handling, on a thread that also serves the management endpoint.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};

/// Starts a single-threaded Tokio runtime that lasts until the process exits.
pub fn start_runtime() -> Result<Handle> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name("management".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}

/// Calls `handler` on the thread of `runtime` after each signal of `kind`. The handler is installed on return.
pub fn handle_signal(runtime: &Handle, kind: SignalKind, mut handler: impl FnMut() + Send + 'static) -> Result<()> {
    let _context = runtime.enter();
    let mut signals = signal(kind).context("cannot install a signal handler")?;
    runtime.spawn(async move {
        while signals.recv().await.is_some() {
            handler();
        }
    });
    Ok(())
}

/// Returns a flag that `SIGINT` and `SIGTERM` set instead of ending the process. They also unpark this thread.
pub fn watch_interrupts() -> Result<Arc<AtomicBool>> {
    watch_interrupts_on(&start_runtime()?)
}

/// Like [`watch_interrupts`], on an existing runtime.
pub fn watch_interrupts_on(runtime: &Handle) -> Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(false));
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (flag, thread) = (Arc::clone(&flag), std::thread::current());
        handle_signal(runtime, kind, move || {
            flag.store(true, Ordering::Relaxed);
            thread.unpark();
        })?;
    }
    Ok(flag)
}
