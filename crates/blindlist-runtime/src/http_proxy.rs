//! The proxy of streams and downloads. One that is configured but cannot be used is an error, never a direct connection.

use std::io;

use hyper_util::client::proxy::matcher::Matcher;
use ureq::http::{Response, Uri, header};
use ureq::{Body, Proxy, ProxyProtocol};
use url::Url;

/// In the order of [`Proxy::try_from_env`].
const PROXY_VARIABLES: [&str; 6] = ["ALL_PROXY", "all_proxy", "HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "http_proxy"];
const HTTP_PROXY_FORM: &str = "http://[USER:PASSWORD@]HOST:PORT";
const MAX_REDIRECT_COUNT: usize = 10;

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

/// Parses the `url` of a configured proxy.
pub fn select_proxy(url: Option<&str>) -> io::Result<Option<Proxy>> {
    let create_error = || io::Error::other(format!("proxy must have the form {HTTP_PROXY_FORM}"));
    url.map(|url| Proxy::new(url).ok().filter(is_http).ok_or_else(create_error)).transpose()
}

/// Returns whether the list `no_proxy` names the host of `target`, a parent domain or a CIDR range of it.
fn is_excluded(no_proxy: &str, target: &Uri) -> bool {
    Matcher::builder().all("http://proxy.invalid").no(no_proxy).build_lossy().intercept(target).is_none()
}

/// Returns `configured`, or else the system's proxy of any protocol, for one request to `target`.
fn find_proxy(configured: Option<&Proxy>, target: &Uri) -> io::Result<Option<Proxy>> {
    if configured.is_some() {
        return Ok(configured.cloned());
    }
    let no_proxy = std::env::var("NO_PROXY").or_else(|_| std::env::var("no_proxy")).unwrap_or_default();
    match (Proxy::try_from_env(), iter_variables().next()) {
        // The value may hold a password.
        (None, Some((name, _))) => Err(io::Error::other(format!("{name} is not the URL of a proxy"))),
        // ureq knows wildcards, and the exceptions of Windows.
        (proxy, _) => Ok(proxy.filter(|proxy| !is_excluded(&no_proxy, target) && !proxy.is_no_proxy(target))),
    }
}

/// Calls `send_request`, which must follow no redirect, for `url` and each redirect, with the proxy of that host.
pub fn follow_redirects(
    configured: Option<&Proxy>,
    url: &str,
    mut send_request: impl FnMut(&Uri, Option<Proxy>) -> Result<Response<Body>, ureq::Error>,
) -> Result<Response<Body>, ureq::Error> {
    let mut url = Url::parse(url).map_err(io::Error::other)?;
    for _ in 0..=MAX_REDIRECT_COUNT {
        let uri: Uri = url.as_str().parse().map_err(io::Error::other)?;
        let response = send_request(&uri, find_proxy(configured, &uri)?)?;
        match response.headers().get(header::LOCATION).filter(|_| response.status().is_redirection()) {
            Some(location) => {
                url = url.join(&String::from_utf8_lossy(location.as_bytes())).map_err(io::Error::other)?
            }
            None => return Ok(response),
        }
    }
    Err(ureq::Error::TooManyRedirects)
}

/// Returns `configured`, or else the system's HTTP proxy, for a stream to `target`.
pub fn find_stream_proxy(configured: Option<&Proxy>, target: &Uri) -> io::Result<Option<Proxy>> {
    let Some(first) = find_proxy(configured, target)? else {
        return Ok(None);
    };
    let message = format!("the system's proxy uses {}; streams need {HTTP_PROXY_FORM}", first.protocol());
    let mut proxies = [first].into_iter().chain(iter_variables().filter_map(|(_, proxy)| proxy));
    proxies.find(is_http).map(Some).ok_or_else(|| io::Error::other(message))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_host_within(entry: &str, host: &str) -> bool {
        is_excluded(entry, &format!("https://{host}/").parse().unwrap())
    }

    #[test]
    fn entry_covers_only_its_subdomains_or_its_range() {
        for (entry, inside, outside) in [
            ("Corp.test", "a.b.corp.test.", "notcorp.test"),
            ("10.8.0.0/15", "10.9.255.1", "10.10.0.1"),
            ("10.0.0.1/32", "10.0.0.1", "10.0.0.0"),
            ("0.0.0.0/0", "192.0.2.1", "[::1]"),
            ("fd00::/8", "[fd12::1]", "[fe80::1]"),
        ] {
            assert!(is_host_within(entry, inside) && !is_host_within(entry, outside), "entry={entry}");
        }
        for (entry, host) in
            [("", "a.test."), ("0.1", "10.0.0.1"), ("10.0.0.1/33", "10.0.0.1"), ("10.0.0.1/", "10.0.0.1")]
        {
            assert!(!is_host_within(entry, host), "entry={entry}");
        }
    }
}
