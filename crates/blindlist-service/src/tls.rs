//! TLS for the HTTP server.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use blindlist_runtime::create_tls_server_config;
use tokio::io::{DuplexStream, copy_bidirectional, duplex};
use tokio::net::TcpStream;

const BUFFER_SIZE: usize = 16 << 10;

/// The certificate by which a server proves who it is.
pub struct TlsAcceptor(tokio_rustls::TlsAcceptor);

impl TlsAcceptor {
    /// Reads the PEM chain and its private key at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        let config = create_tls_server_config(&std::fs::read(path)?);
        Ok(Self(Arc::new(config.map_err(|error| anyhow!("expected a PEM chain and its key: {error}"))?).into()))
    }

    /// Returns the plaintext of `stream` at once, so that a slow handshake delays no other connection.
    pub(crate) fn accept_stream(&self, stream: TcpStream) -> DuplexStream {
        let (handshake, (plaintext, mut relay)) = (self.0.accept(stream), duplex(BUFFER_SIZE));
        tokio::spawn(async move { copy_bidirectional(&mut handshake.await?, &mut relay).await });
        plaintext
    }
}
