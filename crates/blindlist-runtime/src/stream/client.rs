//! The client's end of a stream.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use mio::{Interest, Registry, Token};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, ClientConnection, DigitallySignedStruct, SignatureScheme};

use super::{BudgetedSocket, DatagramStream, TlsStream, get_crypto_provider, get_websocket_config};

/// For the connection to each address, and for each read and write of the handshakes.
const STEP_TIMEOUT: Duration = Duration::from_secs(4);
/// The most bytes of the handshakes, or of one call of [`ClientStream::receive_datagrams`].
const READ_BUDGET: usize = 16 << 20;
const MAX_PROXY_RESPONSE_SIZE: u64 = 16 << 10;

/// A proxy that takes `CONNECT` requests.
#[derive(Clone)]
pub struct HttpProxy {
    /// `HOST:PORT`.
    pub authority: String,
    /// The value of the `Proxy-Authorization` header.
    pub authorization: Option<String>,
}

impl HttpProxy {
    fn open_tunnel(&self, target: &str) -> io::Result<TcpStream> {
        let mut tcp = connect_tcp(&self.authority)?;
        let header = self.authorization.as_ref().map(|value| format!("Proxy-Authorization: {value}\r\n"));
        let request = format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{}\r\n", header.unwrap_or_default());
        tcp.write_all(request.as_bytes())?;
        // A TLS server sends nothing first, so the reader takes no byte of the tunnel.
        let (mut reader, mut head) = (BufReader::new((&tcp).take(MAX_PROXY_RESPONSE_SIZE)), Vec::new());
        while reader.read_until(b'\n', &mut head)? > "\r\n".len() {}
        let mut headers = [httparse::EMPTY_HEADER; 128];
        let mut response = httparse::Response::new(&mut headers);
        match response.parse(&head).ok().filter(httparse::Status::is_complete).and(response.code) {
            Some(200..300) => Ok(tcp),
            Some(code) => Err(io::Error::other(format!("the proxy {} returned status {code}", self.authority))),
            None => Err(io::Error::other(format!("the proxy {} returned no HTTP response", self.authority))),
        }
    }
}

fn connect_tcp(authority: &str) -> io::Result<TcpStream> {
    let mut result = Err(ErrorKind::NotFound.into());
    for address in authority.to_socket_addrs()? {
        result = result.or_else(|_| TcpStream::connect_timeout(&address, STEP_TIMEOUT));
    }
    let tcp = result?;
    tcp.set_read_timeout(Some(STEP_TIMEOUT))?;
    tcp.set_write_timeout(Some(STEP_TIMEOUT))?;
    Ok(tcp)
}

/// An open connection to one frontend.
pub struct ClientStream(DatagramStream<ClientConnection>);

impl ClientStream {
    /// Connects to `authority`, which is `HOST:PORT`. It blocks, unlike the other methods.
    pub fn connect(authority: &str, proxy: Option<&HttpProxy>) -> io::Result<Self> {
        let host = authority.rsplit_once(':').map_or(authority, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let tcp = proxy.map_or_else(|| connect_tcp(authority), |proxy| proxy.open_tunnel(authority))?;
        let tls = create_tls_config().and_then(|config| ClientConnection::new(config.into(), name));
        let socket = BudgetedSocket::new(mio::net::TcpStream::from_std(tcp), READ_BUDGET)?;
        let stream = TlsStream::new(tls.map_err(io::Error::other)?, socket);
        let (websocket, _) = tungstenite::client::client_with_config(
            format!("wss://{authority}/"),
            stream,
            Some(get_websocket_config()),
        )
        .map_err(|error| io::Error::other(error.to_string()))?;
        socket2::SockRef::from(&websocket.get_ref().socket.tcp).set_nonblocking(true)?;
        Ok(Self(DatagramStream::new(websocket)))
    }

    pub(crate) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.0.socket_mut().tcp, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Writes the `datagrams` of one tick at once, or drops them while earlier bytes are unsent.
    pub fn send_tick(&mut self, datagrams: &[u8], datagram_size: usize) -> io::Result<()> {
        self.0.send_tick(datagrams, datagram_size)
    }

    /// Passes each datagram that has arrived to `deliver`. After an error the stream is closed.
    pub fn receive_datagrams(&mut self, deliver: impl FnMut(Vec<u8>)) -> io::Result<()> {
        self.0.socket_mut().read_budget = READ_BUDGET;
        self.0.receive_datagrams(deliver)
    }
}

fn create_tls_config() -> Result<ClientConfig, rustls::Error> {
    let builder = ClientConfig::builder_with_provider(get_crypto_provider()).with_safe_default_protocol_versions()?;
    let mut config =
        builder.dangerous().with_custom_certificate_verifier(Arc::new(AnyCertificate)).with_no_client_auth();
    // A session ticket would let the operator recognize the device.
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// Accepts every server. Whoever terminates TLS sees what a router sees of UDP, and the link authenticates the frontend.
#[derive(Debug)]
struct AnyCertificate;

type SignatureResult = Result<HandshakeSignatureValid, rustls::Error>;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer<'_>, _: &DigitallySignedStruct) -> SignatureResult {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer<'_>, _: &DigitallySignedStruct) -> SignatureResult {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        get_crypto_provider().signature_verification_algorithms.supported_schemes()
    }
}
