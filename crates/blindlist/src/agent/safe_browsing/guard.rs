//! Rejection of requests that a web page caused.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};

use super::error::ApiError;

/// A page can neither remove `Origin` and `Sec-Fetch-Site` nor set `Host`, which exposes DNS rebinding.
///
/// Independently, the JSON content type needs a CORS preflight, and no response has CORS headers.
pub(super) async fn reject_web_pages(request: Request) -> Result<Request, ApiError> {
    let headers = request.headers();
    let message = if headers.contains_key(header::ORIGIN) || headers.contains_key("sec-fetch-site") {
        "a request with an Origin or Sec-Fetch-Site header comes from a browser and is not accepted"
    } else if !headers.get(header::HOST).is_some_and(is_loopback_host) {
        "the Host header must be localhost or a loopback address"
    } else {
        return Ok(request);
    };
    Err(ApiError::new(StatusCode::FORBIDDEN, message.into()))
}

fn is_loopback_host(value: &HeaderValue) -> bool {
    Authority::try_from(value.as_bytes()).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_hosts_are_accepted() {
        for host in ["localhost", "LocalHost:80", "127.0.0.1:8080", "[::1]:8080"] {
            assert!(is_loopback_host(&HeaderValue::from_static(host)), "{host}");
        }
        for host in ["", "rebound.test:80", "localhost.rebound.test", "127.0.0.1.rebound.test", "0.0.0.0", "[::]"] {
            assert!(!is_loopback_host(&HeaderValue::from_static(host)), "{host}");
        }
    }
}
