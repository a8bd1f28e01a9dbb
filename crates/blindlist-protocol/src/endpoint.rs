//! Further ways to reach a frontend.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::ConfigError;

/// How the datagrams of a client link travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// As UDP datagrams.
    Udp,
    /// As the binary messages of a WebSocket over TLS.
    Stream,
}

/// The host of an [`Endpoint`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EndpointHost {
    /// An IPv4 or IPv6 address.
    Address(IpAddr),
    /// A DNS name.
    Name(String),
}

/// Written as `udp://HOST:PORT` or `wss://HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
#[allow(missing_docs, reason = "the types describe the fields")]
pub struct Endpoint {
    pub transport: Transport,
    pub host: EndpointHost,
    pub port: u16,
}

impl Endpoint {
    /// The most endpoints of one frontend.
    pub const MAX_COUNT: usize = 8;

    /// Returns the endpoint of `transport` at `address`.
    pub fn from_address(transport: Transport, address: SocketAddr) -> Self {
        Self { transport, host: EndpointHost::Address(address.ip()), port: address.port() }
    }

    /// Returns `HOST:PORT`.
    pub fn format_authority(&self) -> String {
        match &self.host {
            EndpointHost::Address(address) => SocketAddr::new(*address, self.port).to_string(),
            EndpointHost::Name(name) => format!("{name}:{}", self.port),
        }
    }

    fn parse_text(text: &str) -> Option<Self> {
        let (transport, authority) = match text.split_once("://")? {
            ("udp", authority) => (Transport::Udp, authority),
            ("wss", authority) => (Transport::Stream, authority),
            _ => return None,
        };
        if let Ok(address) = authority.parse() {
            return Some(Self::from_address(transport, address));
        }
        let (name, port) = authority.split_once(':')?;
        let is_label = |label: &str| {
            (1..=63).contains(&label.len()) && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        };
        let is_name = name.len() <= 253 && name.split('.').all(is_label) && name.contains(char::is_alphabetic);
        is_name.then_some(Self { transport, host: EndpointHost::Name(name.into()), port: port.parse().ok()? })
    }
}

impl TryFrom<String> for Endpoint {
    type Error = ConfigError;

    fn try_from(text: String) -> Result<Self, ConfigError> {
        Self::parse_text(&text).filter(|endpoint| endpoint.port != 0).ok_or_else(|| {
            ConfigError::Invalid(format!(
                "the endpoint is {text:?}; expected udp://HOST:PORT or wss://HOST:PORT, with an IPv6 address in brackets"
            ))
        })
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scheme = if self.transport == Transport::Udp { "udp" } else { "wss" };
        write!(formatter, "{scheme}://{}", self.format_authority())
    }
}

impl From<Endpoint> for String {
    fn from(endpoint: Endpoint) -> Self {
        endpoint.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::Endpoint;

    #[test]
    fn text_is_kept_or_refused() {
        for text in ["udp://192.0.2.1:1", "udp://[2001:db8::1]:7001", "wss://f-0.a.example:443"] {
            assert_eq!(Endpoint::try_from(text.to_owned()).unwrap().to_string(), text);
        }
        let authorities = [
            "a.example",
            "a.example:0",
            "a.example:65536",
            "a.example:443/",
            "2001:db8::1:1",
            ":1",
            "192.0.2:1",
            "a\r\nb:1",
        ];
        for text in authorities.map(|authority| format!("wss://{authority}")).into_iter().chain(["ws://a:1".into()]) {
            assert!(Endpoint::try_from(text.clone()).is_err(), "{text:?}");
        }
    }
}
