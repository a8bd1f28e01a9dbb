//! Detection of a new local address and of a suspend, before the next send.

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
/// A multipath route picks its source address by each query's random port. This many queries miss one of 16 equal paths
/// with a probability below 1e-7.
const ROUTE_QUERY_COUNT: usize = 256;
/// Only a default route leads to these.
const DOCUMENTATION_ADDRESSES: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1))];

pub(super) struct NetworkMonitor {
    peer: SocketAddr,
    /// `None` while there is no route.
    local_address: Option<IpAddr>,
    /// The last check by the clock that includes suspend, and by `Instant`, which does so only on Windows.
    check_times: (Time, Instant),
    is_notified: bool,
    /// Receives the kernel's address and route changes. A sandbox may forbid it.
    #[cfg(target_os = "linux")]
    netlink: Option<std::os::fd::OwnedFd>,
}

impl NetworkMonitor {
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has a socket to register"))]
    pub fn new(registry: &Registry, peer: SocketAddr) -> Self {
        Self {
            #[cfg(target_os = "linux")]
            netlink: subscribe_to_changes(registry).ok(),
            ..Self::without_notifications(peer)
        }
    }

    fn without_notifications(peer: SocketAddr) -> Self {
        Self {
            #[cfg(target_os = "linux")]
            netlink: None,
            peer,
            local_address: find_device_address(peer, None),
            check_times: (read_time(), Instant::now()),
            is_notified: false,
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

    /// Returns whether the device has got another address or has been suspended since the last check.
    pub fn detect_change(&mut self) -> bool {
        let (time, (previous_time, previous_instant)) = (read_time(), self.check_times);
        if !std::mem::take(&mut self.is_notified) && time - previous_time < CHECK_INTERVAL {
            return false;
        }
        self.check_times = (time, Instant::now());
        let was_suspended = time - previous_time > self.check_times.1 - previous_instant + MIN_SUSPEND_TIME;
        let previous_address = self.local_address;
        self.local_address = find_device_address(self.peer, previous_address);
        was_suspended || self.local_address.is_some() && self.local_address != previous_address
    }
}

/// Returns a function that tells whether the device has got another address or has been suspended since its last call.
///
/// It follows the default route, and needs neither an event loop nor a thread. It sends nothing.
pub fn create_network_poller() -> impl FnMut() -> bool + Send {
    let mut monitor = NetworkMonitor::without_notifications((DOCUMENTATION_ADDRESSES[0], 9).into());
    move || {
        monitor.handle_notification();
        monitor.detect_change()
    }
}

/// Returns the device's source address, which is `previous` as long as any path of the route has that one.
///
/// A device without a route to `peer` may reach its frontends in the other address family.
fn find_device_address(peer: SocketAddr, previous: Option<IpAddr>) -> Option<IpAddr> {
    [peer, (DOCUMENTATION_ADDRESSES[usize::from(peer.is_ipv4())], 9).into()].into_iter().find_map(|target| {
        let previous = previous.filter(|address| address.is_ipv4() == target.is_ipv4());
        // A lack of descriptors follows the program's load, and says nothing about the network.
        let address = query_route(target).unwrap_or(previous);
        let is_in_use = |previous: &IpAddr| {
            address == Some(*previous) || (0..ROUTE_QUERY_COUNT).any(|_| find_local_address(target) == Some(*previous))
        };
        previous.filter(is_in_use).or(address)
    })
}

/// Returns the source address of datagrams to `peer`, or `None` without a route. It sends nothing.
pub fn find_local_address(peer: SocketAddr) -> Option<IpAddr> {
    query_route(peer).ok()?
}

/// Like [`find_local_address`], but fails if no socket can be opened.
fn query_route(peer: SocketAddr) -> std::io::Result<Option<IpAddr>> {
    let wildcard: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((wildcard, 0))?;
    Ok(socket.connect(peer).and_then(|()| socket.local_addr()).ok().map(|address| address.ip()))
}

#[cfg(target_os = "linux")]
fn subscribe_to_changes(registry: &Registry) -> std::io::Result<std::os::fd::OwnedFd> {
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
