//! Detection of a new local address and of a suspend, before the next send.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use mio::{Registry, Token};

use crate::Time;
use crate::clock::read_time;

pub(super) const TOKEN: Token = Token(3);
/// Without a notification, the address is read at the first wake-up after this long.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller difference between the two clocks is not taken as a suspend.
const MIN_SUSPEND_TIME: Duration = Duration::from_secs(2);
/// A multipath route picks a source address by the destination and by each query's random port. This many queries miss
/// one of 16 equal paths with a probability below 1e-7.
const ROUTE_QUERY_COUNT: usize = 256;
/// Only a default route leads to these.
const DOCUMENTATION_ADDRESSES: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1))];

pub(super) struct NetworkMonitor {
    /// Not empty.
    peers: Vec<SocketAddr>,
    /// The source addresses of all paths to `peers`.
    local_addresses: BTreeSet<IpAddr>,
    /// Selects the peer of a check without a notification.
    check_count: usize,
    /// The last check by the clock that includes suspend, and by `Instant`, which does so only on Windows.
    check_times: (Time, Instant),
    is_notified: bool,
    /// Receives the kernel's address and route changes. A sandbox may forbid it.
    #[cfg(target_os = "linux")]
    netlink: Option<std::os::fd::OwnedFd>,
}

impl NetworkMonitor {
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has a socket to register"))]
    pub fn new(registry: &Registry, peers: &[SocketAddr]) -> Self {
        Self {
            #[cfg(target_os = "linux")]
            netlink: subscribe_to_changes(registry).ok(),
            ..Self::without_notifications(peers)
        }
    }

    fn without_notifications(peers: &[SocketAddr]) -> Self {
        Self {
            #[cfg(target_os = "linux")]
            netlink: None,
            peers: peers.into(),
            local_addresses: list_device_addresses(peers).unwrap_or_default(),
            check_count: 0,
            check_times: (read_time(), Instant::now()),
            is_notified: false,
        }
    }

    pub fn set_peers(&mut self, peers: &[SocketAddr]) {
        if self.peers != peers {
            (self.peers, self.local_addresses) = (peers.into(), list_device_addresses(peers).unwrap_or_default());
        }
    }

    pub fn handle_notification(&mut self) {
        #[cfg(target_os = "linux")]
        if let Some(netlink) = &self.netlink {
            // `NOBUFS` reports lost messages, whose contents do not matter.
            while matches!(rustix::io::read(netlink, &mut [0; 64]), Ok(_) | Err(rustix::io::Errno::NOBUFS)) {}
        }
        self.is_notified = true;
    }

    /// Returns whether the device has other addresses or has been suspended since the last check.
    pub fn detect_change(&mut self) -> bool {
        (self.is_notified || read_time() - self.check_times.0 >= CHECK_INTERVAL) && self.check_device()
    }

    fn check_device(&mut self) -> bool {
        let (previous_time, previous_instant) = std::mem::replace(&mut self.check_times, (read_time(), Instant::now()));
        let was_suspended =
            self.check_times.0 - previous_time > self.check_times.1 - previous_instant + MIN_SUSPEND_TIME;
        self.update_addresses() || was_suspended
    }

    /// Returns whether the device has other addresses than before, and any.
    fn update_addresses(&mut self) -> bool {
        self.check_count += 1;
        let is_known = |address: Option<IpAddr>| {
            address.map_or(self.local_addresses.is_empty(), |address| self.local_addresses.contains(&address))
        };
        let peer = self.peers[self.check_count % self.peers.len()];
        if !self.is_notified && find_device_address(peer).is_ok_and(is_known) {
            return false;
        }
        // A lack of descriptors follows the program's load, and says nothing about the network.
        let Ok(addresses) = list_device_addresses(&self.peers) else { return false };
        self.is_notified = false;
        std::mem::replace(&mut self.local_addresses, addresses) != self.local_addresses
            && !self.local_addresses.is_empty()
    }
}

/// Returns a function that tells whether the device has other addresses or has been suspended since its last call.
///
/// It follows the default route, and needs neither an event loop nor a thread. It sends nothing.
pub fn create_network_poller() -> impl FnMut() -> bool + Send {
    let peers = Vec::from_iter((1..u8::MAX).map(|host| SocketAddr::from(([192, 0, 2, host], 9))));
    let mut monitor = NetworkMonitor::without_notifications(&peers);
    move || monitor.check_device()
}

/// Returns the source addresses of all paths to `peers`.
fn list_device_addresses(peers: &[SocketAddr]) -> io::Result<BTreeSet<IpAddr>> {
    let targets = peers.iter().cycle().take(ROUTE_QUERY_COUNT.max(peers.len()));
    targets.filter_map(|&peer| find_device_address(peer).transpose()).collect()
}

/// Returns the source address of one path to `peer`. Without a route, its frontend may be in the other address family.
fn find_device_address(peer: SocketAddr) -> io::Result<Option<IpAddr>> {
    let other_peer = (DOCUMENTATION_ADDRESSES[usize::from(peer.is_ipv4())], 9).into();
    query_route(peer)?.map_or_else(|| query_route(other_peer), |address| Ok(Some(address)))
}

/// Returns the source address of datagrams to `peer`, or `None` without a route. It sends nothing.
pub fn find_local_address(peer: SocketAddr) -> Option<IpAddr> {
    query_route(peer).ok()?
}

/// Like [`find_local_address`], but fails if the process can open no socket of any address family.
fn query_route(peer: SocketAddr) -> io::Result<Option<IpAddr>> {
    let wildcard: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = match UdpSocket::bind((wildcard, 0)) {
        Err(_) if peer.is_ipv6() => return UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).map(|_| None),
        result => result?,
    };
    Ok(socket.connect(peer).and_then(|()| socket.local_addr()).ok().map(|address| address.ip()))
}

#[cfg(target_os = "linux")]
fn subscribe_to_changes(registry: &Registry) -> io::Result<std::os::fd::OwnedFd> {
    use std::os::fd::AsRawFd;

    use rustix::net::{AddressFamily, SocketFlags, SocketType, netlink};
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
    let groups =
        libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV6_IFADDR | libc::RTMGRP_IPV6_ROUTE;
    rustix::net::bind(&socket, &netlink::SocketAddrNetlink::new(0, groups as u32))?;
    registry.register(&mut mio::unix::SourceFd(&socket.as_raw_fd()), TOKEN, mio::Interest::READABLE)?;
    Ok(socket)
}
