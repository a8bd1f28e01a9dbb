//! Downloads through the program's own network stack.

use std::ffi::{CString, c_char, c_void};
use std::time::Duration;

use blindlist_client::{DownloadFault, FetchRequest, FetchResponse, Fetcher};

use crate::arguments::borrow_slice;
use crate::error::{Error, run_guarded};

/// The body has ended, or the library no longer needs it.
pub const BLINDLIST_FETCH_ENDED: u32 = 0;
/// The name, the proxy or the connection has failed.
pub const BLINDLIST_FETCH_UNREACHABLE: u32 = 1;
/// The certificate is not trusted, or the TLS handshake has failed.
pub const BLINDLIST_FETCH_TLS_FAILED: u32 = 2;
/// The program postpones the request, for example a large one on a metered network. The library asks again later.
pub const BLINDLIST_FETCH_DEFERRED: u32 = 3;

/// A request in progress. Use it from any thread, also after its client has stopped, until `blindlist_finish_fetch`.
pub struct BlindlistFetch(FetchResponse);

/// A GET request for a static prefilter file. Its strings are NUL-terminated, and valid until `start_fetch` returns.
#[repr(C)]
pub struct BlindlistFetchRequest {
    /// One of the URLs of `filter_sources`, a slash and the file's name.
    pub url: *const c_char,
    /// The value of the `Range` header, or NULL.
    pub range: *const c_char,
    /// An upper bound of the size of the whole file, for metering rules.
    pub max_size: u64,
}

/// The program's network stack. The library decides what to request and when, verifies every byte, and handles
/// timeouts and retries.
///
/// Send no cookies or credentials and use no HTTP cache: a mirror could recognise the device by them. Delay no request
/// according to the user's activity. The functions are called on the library's download threads until
/// `blindlist_stop_client` returns, which waits for them. They must not wait for the thread that stops the client.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct BlindlistFetcher {
    /// The first argument of both functions.
    pub context: *mut c_void,
    /// Starts `request` and returns. The program must pass `fetch` to `blindlist_finish_fetch` exactly once.
    pub start_fetch: Option<
        unsafe extern "C" fn(context: *mut c_void, request: *const BlindlistFetchRequest, fetch: *mut BlindlistFetch),
    >,
    /// Called after a change of network, unless it is NULL. Close the connections to the mirrors and forget their TLS
    /// sessions.
    pub reset_connections: Option<unsafe extern "C" fn(context: *mut c_void)>,
}

// SAFETY: the program accepts calls on the library's threads, as the type's documentation requires.
unsafe impl Send for BlindlistFetcher {}
// SAFETY: as above.
unsafe impl Sync for BlindlistFetcher {}

impl BlindlistFetcher {
    pub(crate) fn validate(self) -> Result<Self, Error> {
        self.start_fetch.map(|_| self).ok_or_else(|| Error::null_pointer("options.fetcher.start_fetch"))
    }
}

impl Fetcher for BlindlistFetcher {
    fn start_fetch(&self, request: FetchRequest, response: FetchResponse) {
        let range = request.get_range_header().and_then(|range| CString::new(range).ok());
        let (Some(start_fetch), Ok(url)) = (self.start_fetch, CString::new(request.url)) else { return };
        let range = range.as_ref().map_or(std::ptr::null(), |range| range.as_ptr());
        let request = BlindlistFetchRequest { url: url.as_ptr(), range, max_size: request.max_size };
        // SAFETY: the program has supplied the function for this context, and the strings outlive the call.
        unsafe { start_fetch(self.context, &raw const request, Box::into_raw(Box::new(BlindlistFetch(response)))) }
    }

    fn reset_connections(&self) {
        if let Some(reset_connections) = self.reset_connections {
            // SAFETY: the program has supplied the function for this context.
            unsafe { reset_connections(self.context) }
        }
    }
}

/// Reports the HTTP status after all redirects, before the body. `retry_after_seconds` is 0 without that header.
///
/// # Safety
///
/// `fetch` is NULL or unfinished.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_set_fetch_status(
    fetch: *const BlindlistFetch,
    status: u16,
    retry_after_seconds: u32,
) {
    run_guarded(|| {
        // SAFETY: the caller's obligation.
        let fetch = unsafe { fetch.as_ref() }.ok_or_else(|| Error::null_pointer("fetch"))?;
        fetch.0.set_status(status, (retry_after_seconds > 0).then(|| Duration::from_secs(retry_after_seconds.into())));
        Ok(())
    });
}

/// Appends a copy of `data` to the decompressed body, without blocking. If it returns false, cancel the request and
/// finish `fetch`.
///
/// # Safety
///
/// `fetch` is NULL or unfinished, and `data` is readable for `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_write_fetch_body(
    fetch: *const BlindlistFetch,
    data: *const c_void,
    size: usize,
) -> bool {
    let mut is_needed = false;
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (fetch, data) = unsafe { (fetch.as_ref(), borrow_slice("data", data.cast::<u8>(), size)?) };
        is_needed = fetch.ok_or_else(|| Error::null_pointer("fetch"))?.0.write_body(data);
        Ok(())
    });
    is_needed
}

/// Ends and frees `fetch`. `outcome` is one of the constants `BLINDLIST_FETCH_*`.
///
/// # Safety
///
/// `fetch` is NULL or unfinished, and no other thread uses it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_finish_fetch(fetch: *mut BlindlistFetch, outcome: u32) {
    run_guarded(|| {
        // SAFETY: `start_fetch` boxed it, and the caller gives up the only reference.
        let fetch =
            (!fetch.is_null()).then(|| unsafe { Box::from_raw(fetch) }).ok_or_else(|| Error::null_pointer("fetch"))?;
        let fault = match outcome {
            BLINDLIST_FETCH_ENDED => return Ok(()),
            BLINDLIST_FETCH_TLS_FAILED => DownloadFault::Tls,
            BLINDLIST_FETCH_DEFERRED => DownloadFault::Deferred,
            _ => DownloadFault::Unreachable,
        };
        fetch.0.report_failure(fault, format_args!("the program has reported {fault:?}"));
        Ok(())
    });
}
