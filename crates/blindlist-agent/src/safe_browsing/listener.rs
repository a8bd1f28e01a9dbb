//! The endpoint's listening socket. Callers cannot authenticate the agent, so no other user may be able to take its port.

use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result, ensure};
use listenfd::ListenFd;

/// Any user can bind a port from this one.
const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

/// Returns the socket that the service manager has passed, or else one at `address`.
///
/// Call it before any thread starts, since it changes the environment.
pub(crate) fn open_listener(address: Option<SocketAddr>) -> Result<Option<TcpListener>> {
    let inherited =
        ListenFd::from_env().take_tcp_listener(0).context("the socket unit must have a TCP ListenStream")?;
    if let Some(listener) = inherited {
        let address = listener.local_addr()?;
        ensure!(address.ip().is_loopback(), "ListenStream is {address}; expected a loopback address");
        return Ok(Some(listener));
    }
    let Some(address) = address else { return Ok(None) };
    ensure!(address.ip().is_loopback(), "safe_browsing_address is {address}; expected a loopback address");
    // A failure must not stop the checks of the Unix socket.
    let log_error =
        |error: &_| tracing::error!("the Safe Browsing API is off: safe_browsing_address {address}: {error}");
    Ok(bind_privileged_port(address).inspect_err(log_error).ok())
}

fn bind_privileged_port(address: SocketAddr) -> Result<TcpListener> {
    ensure!(
        address.port() < FIRST_UNPRIVILEGED_PORT && address.port() > 0,
        "another user could take this port; use blindlist-agent@.socket, or a port below {FIRST_UNPRIVILEGED_PORT}"
    );
    Ok(TcpListener::bind(address)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_port_that_any_user_can_bind_is_not_served() {
        let free_address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        for port in [0, free_address.port()] {
            assert!(open_listener(Some(SocketAddr::new(free_address.ip(), port))).unwrap().is_none(), "port={port}");
        }
    }
}
