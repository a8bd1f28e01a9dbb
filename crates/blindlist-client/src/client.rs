//! A client on its own thread and socket.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use blindlist_protocol::{ClientConfig, ConfigError};
use blindlist_runtime::{Driver, OsRandom, read_clock};

use crate::{CallerId, CheckResult, CheckUpdate, Checker, ClientNode, ClientOptions, Refusal};

/// Why a client cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The configuration is not usable.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The socket or a thread cannot be created.
    #[error("cannot start the client's socket or threads: {0}")]
    Io(#[from] io::Error),
}

/// A running client. Dropping it stops its links and refuses its unfinished checks.
pub struct Client {
    checker: Checker,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl Client {
    /// Opens the links to both operators. Checks may be submitted at once, and wait up to 3 s for the first version.
    pub fn start(config: &ClientConfig, options: ClientOptions) -> Result<Self, StartError> {
        let (mut node, checker) = ClientNode::new(config, options, Box::new(OsRandom), read_clock())?;
        let mut driver = Driver::bind(&[get_bind_address(config)])?;
        node.spawn_filter_thread()?;
        let stop = Arc::new(AtomicBool::new(false));
        let thread_stop = Arc::clone(&stop);
        let thread =
            thread::Builder::new().name("blindlist-link".into()).spawn(move || driver.run(&mut node, &thread_stop))?;
        Ok(Self { checker, stop, thread: Some(thread) })
    }

    /// Returns the handle for checks that do not block, for the status and for prefilter files.
    pub fn checker(&self) -> &Checker {
        &self.checker
    }

    /// Checks `url` and blocks until the final result.
    pub fn check_url(&self, caller: CallerId, url: impl AsRef<[u8]>) -> CheckResult {
        let (sender, receiver) = mpsc::channel();
        self.checker.submit_check(read_clock(), caller, 0, url.as_ref(), &sender);
        drop(sender);
        let result = receiver.iter().find_map(|event| match event.update {
            CheckUpdate::Final(result) => Some(result),
            CheckUpdate::Suspected | CheckUpdate::FirstMatch { .. } => None,
        });
        result.unwrap_or(CheckResult::Refused { reason: Refusal::Stopped, suspected: false })
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        // However the thread ended, dropping its node has refused the unfinished checks.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Returns the wildcard address of the family that reaches every frontend of `config`.
fn get_bind_address(config: &ClientConfig) -> SocketAddr {
    let groups = config.directories.iter().flat_map(|directory| &directory.get_unverified().groups);
    if groups.flat_map(|group| &group.frontends).all(SocketAddr::is_ipv4) {
        (Ipv4Addr::UNSPECIFIED, 0).into()
    } else {
        (Ipv6Addr::UNSPECIFIED, 0).into()
    }
}
