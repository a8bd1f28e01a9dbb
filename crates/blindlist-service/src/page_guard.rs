//! Rejection of HTTP requests that a web page caused.

use std::net::IpAddr;

use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};

/// Returns why a request to a loopback endpoint is not accepted.
///
/// A page can neither remove `Origin` and `Sec-Fetch-Site` nor set `Host`, which exposes DNS rebinding.
pub fn check_request_source(headers: &HeaderMap) -> Result<(), &'static str> {
    // `none` marks a URL that the user entered.
    if headers.contains_key(header::ORIGIN) || headers.get("sec-fetch-site").is_some_and(|site| site != "none") {
        return Err("the Origin or Sec-Fetch-Site header shows that a web page sent the request");
    }
    if !headers.get(header::HOST).is_some_and(is_loopback_host) {
        return Err("the Host header must be localhost or a loopback address");
    }
    Ok(())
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
