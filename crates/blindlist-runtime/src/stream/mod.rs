//! Datagrams as the binary messages of a WebSocket over TLS, for networks that block UDP.
//!
//! The datagrams are encrypted and authenticated already. TLS only makes the connection acceptable to proxies.

mod client;
#[cfg(feature = "server")]
mod listener;
#[cfg(feature = "server")]
mod server_node;

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::ops::DerefMut;
use std::sync::Arc;

use mio::net::TcpStream;
use rustls::crypto::CryptoProvider;
use rustls::{ConnectionCommon, SideData, Stream};
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{Bytes, Message, WebSocket};

pub use self::client::{ClientStream, HttpProxy};
#[cfg(feature = "server")]
pub use self::{
    listener::{StreamLimits, create_tls_server_config},
    server_node::StreamNode,
};

/// More than any datagram of a client link.
const MAX_MESSAGE_SIZE: usize = 2048;

fn get_crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn get_websocket_config() -> WebSocketConfig {
    let config = WebSocketConfig::default().read_buffer_size(MAX_MESSAGE_SIZE);
    config.max_message_size(Some(MAX_MESSAGE_SIZE)).max_frame_size(Some(MAX_MESSAGE_SIZE))
}

/// A socket that fails once its `read_budget` is used up, because the layers above it read in loops.
struct BudgetedSocket {
    tcp: TcpStream,
    read_budget: usize,
}

impl BudgetedSocket {
    fn new(tcp: TcpStream, read_budget: usize) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        // The socket is then writable only while it has no unsent byte. Without the option, only a full buffer shows.
        #[cfg(any(target_os = "linux", target_os = "android"))]
        let _ = socket2::SockRef::from(&tcp).set_tcp_notsent_lowat(1);
        Ok(Self { tcp, read_budget })
    }

    fn is_writable(&self) -> bool {
        #[cfg(unix)]
        {
            use rustix::event::{PollFd, PollFlags, poll};
            poll(&mut [PollFd::new(&self.tcp, PollFlags::OUT)], Some(&Default::default())) != Ok(0)
        }
        #[cfg(not(unix))]
        true
    }
}

impl Read for BudgetedSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.tcp.read(buffer)?;
        self.read_budget = self.read_budget.checked_sub(size).ok_or(ErrorKind::QuotaExceeded)?;
        Ok(size)
    }
}

impl Write for BudgetedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.tcp.write(bytes)
    }

    /// Joins `slices`, because `writev` on a closed connection raises `SIGPIPE` in the program that embeds a client.
    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.write(&slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A TLS connection that takes every write whole, so that the WebSocket above it holds no unsent byte.
struct TlsStream<C> {
    connection: C,
    socket: BudgetedSocket,
    /// Set while the WebSocket reads. It would answer each ping at once, and queue the pongs without a limit.
    discards_writes: bool,
}

impl<C: DerefMut<Target = ConnectionCommon<S>>, S: SideData> TlsStream<C> {
    fn new(mut connection: C, socket: BudgetedSocket) -> Self {
        connection.set_buffer_limit(None);
        Self { connection, socket, discards_writes: false }
    }

    /// Continues an unfinished write, and returns whether the socket has taken every byte.
    fn send_buffered_bytes(&mut self) -> io::Result<bool> {
        ignore_would_block(self.flush().map_err(Into::into))?;
        Ok(!self.connection.wants_write())
    }
}

impl<C: DerefMut<Target = ConnectionCommon<S>>, S: SideData> Read for TlsStream<C> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Stream::new(&mut self.connection, &mut self.socket).read(buffer)
    }
}

impl<C: DerefMut<Target = ConnectionCommon<S>>, S: SideData> Write for TlsStream<C> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.discards_writes { Ok(bytes.len()) } else { self.connection.writer().write(bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.discards_writes { Ok(()) } else { Stream::new(&mut self.connection, &mut self.socket).flush() }
    }
}

/// One end of an open, non-blocking connection.
struct DatagramStream<C> {
    websocket: WebSocket<TlsStream<C>>,
    /// The payload of the last ping, which the next tick answers.
    ping_payload: Option<Bytes>,
}

impl<C: DerefMut<Target = ConnectionCommon<S>>, S: SideData> DatagramStream<C> {
    fn new(websocket: WebSocket<TlsStream<C>>) -> Self {
        Self { websocket, ping_payload: None }
    }

    fn socket_mut(&mut self) -> &mut BudgetedSocket {
        &mut self.websocket.get_mut().socket
    }

    /// Writes the `datagrams` of one tick at once, or drops them, as a network would, while earlier bytes are unsent.
    fn send_tick(&mut self, datagrams: &[u8], datagram_size: usize) -> io::Result<()> {
        if self.websocket.get_mut().send_buffered_bytes()? && self.socket_mut().is_writable() {
            let messages = datagrams.chunks(datagram_size).map(|datagram| Message::binary(datagram.to_vec()));
            for message in self.ping_payload.take().map(Message::Pong).into_iter().chain(messages) {
                ignore_would_block(self.websocket.write(message))?;
            }
            ignore_would_block(self.websocket.flush())?;
        }
        Ok(())
    }

    /// Continues an unfinished write, and passes each datagram that has arrived to `deliver`.
    fn receive_datagrams(&mut self, mut deliver: impl FnMut(Vec<u8>)) -> io::Result<()> {
        self.websocket.get_mut().send_buffered_bytes()?;
        self.websocket.get_mut().discards_writes = true;
        while let Some(message) = ignore_would_block(self.websocket.read())? {
            match message {
                Message::Binary(datagram) => deliver(datagram.to_vec()),
                Message::Ping(payload) => self.ping_payload = Some(payload),
                _ => {}
            }
        }
        self.websocket.get_mut().discards_writes = false;
        Ok(())
    }
}

/// Returns `None` if the socket would block.
fn ignore_would_block<T>(result: tungstenite::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some).map_err(io::Error::other),
    }
}
