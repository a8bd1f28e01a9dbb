//! The endpoint's listening socket. It answers only where no other user can answer in its place.

use std::net::TcpListener;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use blindlist_api::config::{AgentFile, check_secret_mode};
use blindlist_service::TlsAcceptor;
use listenfd::ListenFd;

/// Any user can bind a port from this one.
const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

/// Why callers can be sure that a response is the agent's.
pub(super) enum Authentication {
    /// The service manager holds the port, or only a privileged process can bind it.
    ReservedPort,
    Certificate(TlsAcceptor),
    /// They cannot. The agent only holds the port, and responds with this message.
    Missing(String),
}

pub(crate) struct Listener {
    pub(super) socket: TcpListener,
    pub(super) authentication: Authentication,
    /// A copy of `socket`, if the service manager has passed it.
    inherited: Option<OwnedFd>,
}

/// The service manager's socket, for the agent's next program image.
pub(crate) struct InheritedSocket(OwnedFd);

impl InheritedSocket {
    /// Passes the socket to `command`, which must replace this process while `self` exists.
    pub fn pass_to_command(&self, command: &mut Command) -> Result<()> {
        rustix::io::fcntl_setfd(&self.0, rustix::io::FdFlags::empty())?;
        command.env("LISTEN_PID", std::process::id().to_string()).env("LISTEN_FDS", "1");
        command.env("LISTEN_FDS_FIRST_FD", self.0.as_raw_fd().to_string());
        Ok(())
    }
}

impl Listener {
    /// Returns the socket that the service manager has passed, or else one at the address in `file`.
    ///
    /// Call it before any thread starts, since it changes the environment.
    pub fn open(file: &AgentFile) -> Result<Option<Self>> {
        let inherited =
            ListenFd::from_env().take_tcp_listener(0).context("the socket unit must have a TCP ListenStream")?;
        let copy = inherited.as_ref().map(TcpListener::try_clone).transpose()?.map(OwnedFd::from);
        let address = inherited.as_ref().map(TcpListener::local_addr).transpose()?.or(file.safe_browsing_address);
        let Some(address) = address else { return Ok(None) };
        let name = if copy.is_some() { "ListenStream" } else { "safe_browsing_address" };
        ensure!(address.ip().is_loopback(), "{name} is {address}; expected a loopback address");
        let authentication = match &file.safe_browsing_certificate_file {
            Some(path) => Authentication::Certificate(
                check_secret_mode(path)
                    .map_err(Into::into)
                    .and_then(|()| TlsAcceptor::read_file(path))
                    .with_context(|| format!("safe_browsing_certificate_file {}", path.display()))?,
            ),
            None if copy.is_some() || (1..FIRST_UNPRIVILEGED_PORT).contains(&address.port()) => {
                Authentication::ReservedPort
            }
            None => Authentication::Missing(format!(
                "any user can answer at {address} while the agent is stopped, so it serves no plain HTTP there; use \
                 blindlist-agent@.socket, a port below {FIRST_UNPRIVILEGED_PORT} or safe_browsing_certificate_file"
            )),
        };
        // A failure must not stop the checks of the Unix socket.
        let log_error = |error: &_| tracing::error!("the Safe Browsing API is off: {name} {address}: {error}");
        let socket = inherited.or_else(|| TcpListener::bind(address).inspect_err(log_error).ok());
        Ok(socket.map(|socket| Self { socket, authentication, inherited: copy }))
    }

    pub fn take_inherited_socket(&mut self) -> Option<InheritedSocket> {
        self.inherited.take().map(InheritedSocket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unprivileged_port_is_held_but_not_served_and_its_loss_is_not_fatal() {
        let open =
            |address| Listener::open(&AgentFile { safe_browsing_address: Some(address), ..AgentFile::default() });
        let listener = open(([127, 0, 0, 1], 0).into()).unwrap().unwrap();
        assert!(matches!(listener.authentication, Authentication::Missing(_)));
        assert!(open(listener.socket.local_addr().unwrap()).unwrap().is_none());
    }
}
