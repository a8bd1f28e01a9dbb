//! The accept loop of a local API.

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use blindlist_cluster::local_socket::bind_socket;

use super::spawn_thread;

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Listens at `path` and runs `serve_connection` on one thread per connection.
///
/// Connections beyond `max_connections` wait in the listen backlog.
pub fn serve_local_api(
    path: &Path,
    max_connections: usize,
    serve_connection: impl Fn(&UnixStream) -> io::Result<()> + Send + Sync + 'static,
) -> Result<()> {
    let listener = bind_socket(path).with_context(|| format!("cannot listen at api_socket {}", path.display()))?;
    // Each connection thread holds one reference.
    let shared = Arc::new(serve_connection);
    spawn_thread("api", move || {
        loop {
            let has_capacity = Arc::strong_count(&shared) <= max_connections;
            let Some(Ok((stream, _))) = has_capacity.then(|| listener.accept()) else {
                std::thread::sleep(ACCEPT_RETRY_INTERVAL);
                continue;
            };
            let serve_connection = Arc::clone(&shared);
            // An error concerns only the peer, which sees the connection close. A log line would record its activity.
            let _ = spawn_thread("api-connection", move || drop(serve_connection(&stream)));
        }
    })
}
