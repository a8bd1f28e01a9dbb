//! The proxy of streams and downloads. One that is configured but cannot be used is an error, never a direct connection.

use std::io;

use ureq::http::Uri;
use ureq::{Proxy, ProxyProtocol};

/// In the order of [`Proxy::try_from_env`].
const PROXY_VARIABLES: [&str; 6] = ["ALL_PROXY", "all_proxy", "HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "http_proxy"];
const HTTP_PROXY_FORM: &str = "http://[USER:PASSWORD@]HOST:PORT";

fn is_http(proxy: &Proxy) -> bool {
    proxy.protocol() == ProxyProtocol::Http
}

/// Returns the name of each proxy variable that is set, and its proxy if the value is valid.
fn iter_variables() -> impl Iterator<Item = (&'static str, Option<Proxy>)> {
    PROXY_VARIABLES.into_iter().filter_map(|name| {
        let value = std::env::var_os(name).filter(|value| !value.is_empty())?;
        Some((name, value.to_str().and_then(|url| Proxy::new(url).ok())))
    })
}

/// Parses [`ClientOptions::proxy`](crate::ClientOptions::proxy).
pub(super) fn select_proxy(url: Option<&str>) -> io::Result<Option<Proxy>> {
    let create_error = || io::Error::other(format!("proxy must have the form {HTTP_PROXY_FORM}"));
    url.map(|url| Proxy::new(url).ok().filter(is_http).ok_or_else(create_error)).transpose()
}

/// Returns `configured`, or else the system's proxy of any protocol.
pub(super) fn find_proxy(configured: Option<&Proxy>) -> io::Result<Option<Proxy>> {
    match (configured.cloned().or_else(Proxy::try_from_env), iter_variables().next()) {
        // The value may hold a password.
        (None, Some((name, _))) => Err(io::Error::other(format!("{name} is not the URL of a proxy"))),
        (proxy, _) => Ok(proxy),
    }
}

/// Like [`find_proxy`], for a stream to `target`, which needs an HTTP proxy.
pub(super) fn find_stream_proxy(configured: Option<&Proxy>, target: &Uri) -> io::Result<Option<Proxy>> {
    let Some(first) = find_proxy(configured)?.filter(|proxy| !proxy.is_no_proxy(target)) else { return Ok(None) };
    let message = format!("the system's proxy uses {}; streams need {HTTP_PROXY_FORM}", first.protocol());
    let mut proxies = [first].into_iter().chain(iter_variables().filter_map(|(_, proxy)| proxy));
    proxies.find(is_http).map(Some).ok_or_else(|| io::Error::other(message))
}
