//! An HTTP server with a bounded number of connections.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::connect_info::Connected;
use axum::extract::{ConnectInfo, Request};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::serve::{IncomingStream, Listener};
use rustix::net::{getpeername, getsockname};
use tokio::net::TcpListener;

use super::connections::{Connection, ConnectionTable, RETRY_INTERVAL};
use super::long_query::{ByteStream, LongQueries, LongQueryStream};
use super::tls::TlsAcceptor;

/// Each has two descriptors: axum's, and a duplicate by which it is evicted.
const MAX_CONNECTIONS: usize = 64;

/// Serves `router` until the process exits. A new connection can evict one that has been idle for `min_idle_time`.
///
/// A request line above 64 KiB is accepted up to `max_line_size` bytes, and its request has a [`LongQuery`](super::LongQuery).
pub async fn serve_http(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    min_idle_time: Duration,
    max_line_size: usize,
) -> io::Result<()> {
    let mut table = ConnectionTable::new(MAX_CONNECTIONS, min_idle_time);
    // A client's burst of new connections can precede its requests on kept-alive ones.
    table.burst_time = min_idle_time;
    let listener = BoundedListener { listener, tls, table, max_line_size };
    let router = router.layer(middleware::from_fn(track_request));
    axum::serve(listener, router.into_make_service_with_connect_info::<HttpConnection>()).await
}

async fn track_request(ConnectInfo(handle): ConnectInfo<HttpConnection>, mut request: Request, next: Next) -> Response {
    if let Some(query) = request.uri().query().and_then(|token| handle.1.take_query(token)) {
        request.extensions_mut().insert(query);
    }
    let _guard = handle.0.begin_request();
    next.run(request).await
}

/// Takes the role of the peer's address, which axum passes to each request and drops with the connection.
#[derive(Clone)]
pub struct HttpConnection(Arc<Connection<OwnedFd>>, Arc<LongQueries>);

impl HttpConnection {
    /// Returns the local address and the peer's, unless the connection has been reset.
    pub fn get_addresses(&self) -> Option<(SocketAddr, SocketAddr)> {
        let (local, peer) = (getsockname(&self.0.socket).ok()?, getpeername(&self.0.socket).ok()??);
        Some((local.try_into().ok()?, peer.try_into().ok()?))
    }
}

impl std::fmt::Debug for HttpConnection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.socket.fmt(formatter)
    }
}

impl Connected<IncomingStream<'_, BoundedListener>> for HttpConnection {
    fn connect_info(stream: IncomingStream<'_, BoundedListener>) -> Self {
        stream.remote_addr().clone()
    }
}

struct BoundedListener {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    table: ConnectionTable<OwnedFd>,
    max_line_size: usize,
}

impl Listener for BoundedListener {
    type Io = LongQueryStream;
    type Addr = HttpConnection;

    async fn accept(&mut self) -> (LongQueryStream, HttpConnection) {
        loop {
            // Lets the previous connection read its request, and an evicted one close.
            tokio::task::yield_now().await;
            let (stream, _) = Listener::accept(&mut self.listener).await;
            let Ok(duplicate) = stream.as_fd().try_clone_to_owned() else { continue };
            let connection = Connection::new(duplicate);
            while !self.table.try_insert(&connection) {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            let stream: Box<dyn ByteStream> = match &self.tls {
                Some(tls) => Box::new(tls.accept_stream(stream)),
                None => Box::new(stream),
            };
            let queries = Arc::default();
            return (
                LongQueryStream::new(stream, self.max_line_size, Arc::clone(&queries)),
                HttpConnection(connection, queries),
            );
        }
    }

    fn local_addr(&self) -> io::Result<HttpConnection> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
