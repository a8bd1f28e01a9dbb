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
    // Callers are configured for this port, so refusing it would leave it to other users all the time.
    if !(1..FIRST_UNPRIVILEGED_PORT).contains(&address.port()) {
        tracing::warn!("any user can take {address} while the agent is stopped; use blindlist-agent@.socket");
    }
    // A failure must not stop the checks of the Unix socket.
    let log_error =
        |error: &_| tracing::error!("the Safe Browsing API is off: safe_browsing_address {address}: {error}");
    Ok(TcpListener::bind(address).inspect_err(log_error).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn configured_unprivileged_port_is_held_and_its_loss_is_not_fatal() {
        let listener = open_listener(Some(([127, 0, 0, 1], 0).into())).unwrap().unwrap();
        assert!(open_listener(Some(listener.local_addr().unwrap())).unwrap().is_none());
    }
}
