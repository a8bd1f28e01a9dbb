//! The endpoint's listening socket. One that the service manager holds outlives the agent, so nobody can take its port.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result, ensure};
use listenfd::ListenFd;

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
    match TcpListener::bind(address) {
        // Otherwise whoever holds the port would also stop the checks of the Unix socket.
        Err(error) if error.kind() == ErrorKind::AddrInUse => {
            tracing::error!("the Safe Browsing API is off: another process holds safe_browsing_address {address}");
            Ok(None)
        }
        result => result.map(Some).with_context(|| format!("cannot bind safe_browsing_address {address}")),
    }
}
