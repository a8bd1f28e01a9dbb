//! Name resolution and connection setup, which block and so run on threads of their own.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, Once};
use std::thread;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use blindlist_protocol::Endpoint;
use blindlist_runtime::{
    ClientStream, DriverWaker, HttpProxy, find_local_address, find_stream_proxy, lock, lower_thread_priority, try_lock,
};
use ureq::Proxy;

/// The time between the starts of two endpoints of one frontend, as in RFC 8305.
const ENDPOINT_DELAY: Duration = Duration::from_millis(250);

struct Progress<T> {
    unfinished_count: usize,
    first_success: Option<T>,
}

/// Tries several endpoints side by side. Dropping it cancels those that have not started.
pub(super) struct Attempt<T>(Arc<Mutex<Progress<T>>>);

impl<T: Send + 'static> Attempt<T> {
    pub fn start(
        endpoints: Vec<Endpoint>,
        waker: &DriverWaker,
        open: impl Fn(&Endpoint) -> io::Result<T> + Clone + Send + 'static,
    ) -> Self {
        let progress = Arc::new(Mutex::new(Progress { unfinished_count: endpoints.len(), first_success: None }));
        for (index, endpoint) in (0..).zip(endpoints) {
            let (handle, waker, open) = (Arc::downgrade(&progress), waker.clone(), open.clone());
            let run = move || {
                lower_thread_priority();
                thread::sleep(ENDPOINT_DELAY * index);
                handle.upgrade()?;
                let success =
                    open(&endpoint).inspect_err(|error| tracing::debug!("cannot reach {endpoint}: {error}")).ok();
                let progress = handle.upgrade()?;
                let mut progress = lock(&progress);
                progress.unfinished_count -= 1;
                progress.first_success = progress.first_success.take().or(success);
                drop(progress);
                waker.wake_driver();
                Some(())
            };
            if thread::Builder::new().name("blindlist-connect".into()).spawn(run).is_err() {
                lock(&progress).unfinished_count -= 1;
            }
        }
        Self(progress)
    }

    /// Returns the first success of the attempt in `slot`. Empties `slot` then, or when all endpoints have failed.
    pub fn take_success(slot: &mut Option<Self>) -> Option<T> {
        let mut progress = try_lock(&slot.as_ref()?.0)?;
        let success = progress.first_success.take();
        let is_finished = success.is_some() || progress.unfinished_count == 0;
        drop(progress);
        slot.take_if(|_| is_finished);
        success
    }
}

/// Returns the first address of `endpoint` to which the device has a route.
pub(super) fn resolve_endpoint(endpoint: &Endpoint) -> io::Result<SocketAddr> {
    let mut addresses = endpoint.format_authority().to_socket_addrs()?;
    Ok(addresses.find(|&address| find_local_address(address).is_some()).ok_or(ErrorKind::NetworkUnreachable)?)
}

pub(super) fn connect_stream(endpoint: &Endpoint, proxy: Option<&Proxy>) -> io::Result<ClientStream> {
    let authority = endpoint.format_authority();
    let uri = format!("https://{authority}/").parse().map_err(io::Error::other)?;
    let convert_proxy = |proxy: Proxy| HttpProxy {
        authority: format!("{}:{}", proxy.host(), proxy.port()),
        authorization: proxy.username().map(|user| {
            let credentials = format!("{user}:{}", proxy.password().unwrap_or_default());
            format!("Basic {}", BASE64_STANDARD.encode(credentials))
        }),
    };
    let connect = |proxy: Option<Proxy>| ClientStream::connect(&authority, proxy.map(convert_proxy).as_ref());
    find_stream_proxy(proxy, &uri).and_then(connect).inspect_err(|error| {
        static LOG_ONCE: Once = Once::new();
        LOG_ONCE.call_once(|| tracing::warn!("UDP is not answered, and the stream to {endpoint} failed: {error}"));
    })
}
