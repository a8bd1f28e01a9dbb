//! The accept loop of a local API.

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_api::local_socket::bind_socket;

use super::connections::{Connection, ConnectionTable, RETRY_INTERVAL};
use super::spawn_thread;

/// A connection to a local socket.
pub type LocalConnection = Connection<UnixStream>;

/// Listens at `path` and runs `serve_connection` on one thread per connection.
///
/// A connection beyond `max_connections` evicts an idle one. It waits only while all others have active requests.
pub fn serve_local_api(
    path: &Path,
    max_connections: usize,
    serve_connection: impl Fn(&Arc<LocalConnection>) -> io::Result<()> + Send + Sync + 'static,
) -> Result<()> {
    let listener = bind_socket(path).with_context(|| format!("cannot listen at api_socket {}", path.display()))?;
    let mut table = ConnectionTable::new(max_connections, Duration::ZERO);
    let shared = Arc::new(serve_connection);
    spawn_thread("api", move || {
        loop {
            let Ok((stream, _)) = listener.accept() else {
                std::thread::sleep(RETRY_INTERVAL);
                continue;
            };
            let connection = Connection::new(stream);
            while !table.try_insert(&connection) {
                std::thread::sleep(RETRY_INTERVAL);
            }
            let serve_connection = Arc::clone(&shared);
            // An error or a panic concerns only the peer, which sees the connection close. A log line would record its activity.
            let _ = std::thread::Builder::new()
                .name("api-connection".into())
                .spawn(move || drop(serve_connection(&connection)));
        }
    })
}
