//! The built-in [`Fetcher`]: HTTP with the system's roots and proxy settings, and directories.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, SystemTime};

use blindlist_runtime::{follow_redirects, lock};
use ureq::http::{HeaderValue, Response, StatusCode, header};
use ureq::tls::{RootCerts, TlsConfig};
use ureq::{Agent, Body, Proxy};

use crate::prefilter::STALL_TIMEOUT;
use crate::{DownloadFault, FetchRequest, FetchResponse, Fetcher, is_url};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);

/// Runs each request on its own thread. Dropping it closes its connections.
#[derive(Default)]
pub struct SystemFetcher {
    /// The program's own fetcher, which then gets every URL.
    delegate: Option<Arc<dyn Fetcher>>,
    /// Replaces the system's proxy.
    proxy: Option<Proxy>,
    /// The connections and TLS sessions on the current network.
    agent: Mutex<Option<Agent>>,
}

impl SystemFetcher {
    pub(super) fn new(delegate: Option<Arc<dyn Fetcher>>, proxy: Option<Proxy>) -> Self {
        Self { delegate, proxy, agent: Mutex::default() }
    }

    fn close_agent(&self) {
        if let Some(agent) = lock(&self.agent).take() {
            agent.shutdown();
        }
    }
}

impl Fetcher for SystemFetcher {
    fn start_fetch(&self, request: FetchRequest, response: FetchResponse) {
        let agent = match &self.delegate {
            _ if !is_url(&request.url) => None,
            Some(delegate) => return delegate.start_fetch(request, response),
            None => Some((lock(&self.agent).get_or_insert_with(create_agent).clone(), self.proxy.clone())),
        };
        // Without a thread the response is empty, which the loader retries.
        let _ = thread::Builder::new().name("blindlist-fetch".into()).spawn(move || match agent {
            Some((agent, proxy)) => fetch_url(&agent, proxy.as_ref(), &request, &response)
                .unwrap_or_else(|error| response.report_failure(get_fault(&error), error)),
            None => {
                read_file(&request, &response).unwrap_or_else(|error| response.report_failure((&error).into(), error))
            }
        });
    }

    fn reset_connections(&self) {
        self.delegate.as_ref().inspect(|delegate| delegate.reset_connections());
        self.close_agent();
    }
}

impl Drop for SystemFetcher {
    fn drop(&mut self) {
        self.close_agent();
    }
}

fn create_agent() -> Agent {
    // Android's verifier needs a Java class, which only the application can provide.
    let roots = if cfg!(target_os = "android") { RootCerts::WebPki } else { RootCerts::PlatformVerifier };
    let config = Agent::config_builder()
        .max_redirects(0)
        .tls_config(TlsConfig::builder().root_certs(roots).build())
        .http_status_as_error(false)
        .accept_encoding("identity")
        .input_buffer_size(32 << 10)
        .output_buffer_size(8 << 10)
        .max_response_header_size(32 << 10)
        .timeout_resolve(Some(CONNECT_TIMEOUT))
        .timeout_connect(Some(CONNECT_TIMEOUT))
        // The loader has given up by then. This ends the thread.
        .timeout_per_read(Some(2 * STALL_TIMEOUT));
    config.build().new_agent()
}

fn send_request(
    agent: &Agent,
    proxy: Option<&Proxy>,
    url: &str,
    range: Option<&str>,
) -> Result<Response<Body>, ureq::Error> {
    follow_redirects(proxy, url, |uri, proxy| {
        let request = agent.get(uri).config().proxy(proxy).build();
        range.into_iter().fold(request, |request, range| request.header(header::RANGE, range)).call()
    })
}

fn fetch_url(
    agent: &Agent,
    proxy: Option<&Proxy>,
    request: &FetchRequest,
    output: &FetchResponse,
) -> Result<(), ureq::Error> {
    let partial = request.get_range_header().map(|range| send_request(agent, proxy, &request.url, Some(&range)));
    // A server that stores the file compressed applies the range to those bytes, and names their size in
    // `Content-Range`. ureq then removes `Content-Length`, which a chunked response lacks too.
    let has_file_size = |value: &HeaderValue| {
        let size = value.to_str().ok().and_then(|text| Some(text.rsplit_once('/')?.1));
        size.is_some_and(|size| size == "*" || size.parse() == Ok(request.max_size))
    };
    let partial = partial.transpose()?.filter(|response| match response.status() {
        StatusCode::PARTIAL_CONTENT => {
            response.headers().contains_key(header::CONTENT_LENGTH)
                || response.headers().get(header::CONTENT_RANGE).is_some_and(has_file_size)
        }
        status => status != StatusCode::RANGE_NOT_SATISFIABLE,
    });
    let response = partial.map_or_else(|| send_request(agent, proxy, &request.url, None), Ok)?;
    output.set_status(
        response.status().as_u16(),
        response.headers().get(header::RETRY_AFTER).and_then(parse_retry_after),
    );
    Ok(output.copy_body(response.into_body().into_reader())?)
}

fn parse_retry_after(value: &HeaderValue) -> Option<Duration> {
    let text = value.to_str().ok()?;
    let parse_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(parse_date)
}

fn get_fault(error: &ureq::Error) -> DownloadFault {
    match error {
        ureq::Error::Tls(_) | ureq::Error::Rustls(_) => DownloadFault::Tls,
        // rustls reports a failed handshake in this way.
        ureq::Error::Io(error) if error.kind() == io::ErrorKind::InvalidData => DownloadFault::Tls,
        ureq::Error::Timeout(ureq::Timeout::Resolve | ureq::Timeout::Connect) => DownloadFault::Unreachable,
        ureq::Error::Timeout(_) => DownloadFault::Stalled,
        ureq::Error::Protocol(_) | ureq::Error::Decompress(..) => DownloadFault::Invalid,
        _ => DownloadFault::Unreachable,
    }
}

fn read_file(request: &FetchRequest, output: &FetchResponse) -> io::Result<()> {
    let mut file = File::open(&request.url)?;
    file.seek(SeekFrom::Start(request.range.as_ref().map_or(0, |range| range.start)))?;
    output.copy_body(file)
}
