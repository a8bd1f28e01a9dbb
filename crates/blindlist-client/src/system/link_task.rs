//! The link thread and its socket. New links replace the sessions and the port, and nothing else of the client.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use blindlist_runtime::{
    DriverCounters, PartitionSwitch, SocketDriver, Wakeup, raise_thread_priority, read_clock, shorten_time_slice,
};

use super::transport::TransportNode;
use crate::ClientNode;

/// What a daemon shares with its client.
#[derive(Default)]
pub(super) struct DaemonState {
    pub counters: Arc<DriverCounters>,
    pub partition: PartitionSwitch,
    pub has_realtime_priority: bool,
}

/// What the link thread owns.
pub(super) struct LinkTask {
    transport: TransportNode,
    driver: SocketDriver,
    /// See [`ClientOptions::bind_address`](crate::ClientOptions::bind_address).
    bind_address: Option<SocketAddr>,
    has_realtime_priority: bool,
    /// See [`LoaderTask::is_interrupted`](super::filter_threads::LoaderTask::is_interrupted). `None` without a loader.
    is_loader_interrupted: Option<Arc<AtomicBool>>,
}

impl LinkTask {
    pub fn new(
        mut node: ClientNode,
        bind_address: Option<SocketAddr>,
        proxy: Option<ureq::Proxy>,
        DaemonState { counters, partition, has_realtime_priority }: DaemonState,
        is_loader_interrupted: Option<Arc<AtomicBool>>,
    ) -> io::Result<Self> {
        node.read_clock = Some(read_clock);
        let driver = bind_socket(&node, bind_address, |address, frontends| {
            SocketDriver::bind(address, frontends, Arc::clone(&counters), partition.clone())
        })?;
        let waker = driver.get_waker();
        node.set_waker(move || waker.wake_driver());
        let transport = TransportNode::new(node, proxy, partition);
        Ok(Self { transport, driver, bind_address, has_realtime_priority, is_loader_interrupted })
    }

    pub fn spawn_thread(self) -> io::Result<JoinHandle<()>> {
        thread::Builder::new().name("blindlist-link".into()).spawn(move || {
            shorten_time_slice();
            if self.has_realtime_priority {
                raise_thread_priority();
            }
            self.run().unwrap_or_else(|error| tracing::error!("the socket driver failed: {error}"));
        })
    }

    fn run(mut self) -> io::Result<()> {
        let shared = Arc::clone(&self.transport.node.shared);
        self.expect_filter();
        while !shared.is_stopped() {
            self.transport.update_paths(&self.driver);
            let was_unstarted = self.transport.node.is_unstarted();
            let wakeup = self.driver.run_once(&mut self.transport)?;
            let has_change = shared.has_network_change.swap(false, Ordering::Relaxed)
                | self.transport.node.take_new_config()
                | (wakeup == Wakeup::NetworkChanged);
            if has_change {
                self.transport.node.handle_network_change(read_clock().time);
            } else {
                self.transport.receive_datagrams();
            }
            if wakeup == Wakeup::Requested {
                self.transport.node.request_exchange(read_clock().time);
            }
            if self.transport.node.is_unstarted() && (has_change || !was_unstarted) {
                self.transport.reset_paths();
                let change_port = |address, frontends: &[_]| self.driver.change_port(address, frontends);
                // Links on the previous port are better than none.
                bind_socket(&self.transport.node, self.bind_address, change_port)
                    .unwrap_or_else(|error| tracing::warn!("cannot change the port: {error}"));
                self.expect_filter();
                self.is_loader_interrupted.as_ref().inspect(|flag| flag.store(true, Ordering::Relaxed));
                shared.filter_loader.notify_thread();
            }
        }
        Ok(())
    }

    fn expect_filter(&mut self) {
        if self.is_loader_interrupted.is_some() {
            self.transport.node.expect_filter(read_clock().time);
        }
    }
}

/// Calls `bind` with the frontends of new links and with `address`, or else with a free port: of both address families
/// if `node` may need IPv6 and the device has it.
fn bind_socket<T>(
    node: &ClientNode,
    address: Option<SocketAddr>,
    mut bind: impl FnMut(SocketAddr, &[SocketAddr]) -> io::Result<T>,
) -> io::Result<T> {
    let directories = node.directories.each_ref().map(|tracker| tracker.get_confirmed());
    let groups = directories.iter().flat_map(|directory| &directory.groups);
    let frontends = Vec::from_iter(groups.flat_map(|group| &group.frontends).copied());
    let may_need_ipv6 =
        frontends.iter().any(SocketAddr::is_ipv6) || directories.iter().any(|directory| directory.endpoints.is_some());
    let ipv4_address = (Ipv4Addr::UNSPECIFIED, 0).into();
    match address {
        Some(address) => bind(address, &frontends),
        None if may_need_ipv6 => {
            bind((Ipv6Addr::UNSPECIFIED, 0).into(), &frontends).or_else(|_| bind(ipv4_address, &frontends))
        }
        None => bind(ipv4_address, &frontends),
    }
}
