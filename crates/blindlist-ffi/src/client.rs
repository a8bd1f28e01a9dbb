//! The client handle and its functions.

use std::ffi::c_char;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use blindlist_client::{CallerId, CheckEvent, CheckUpdate, Client, ClientConfig, read_clock};

use crate::BlindlistOptions;
use crate::arguments::{borrow_output, borrow_slice};
use crate::error::{BlindlistCode, Error, run_guarded};
use crate::event::{BlindlistEvent, BlindlistText, create_event, create_protection_event, create_result_event};
use crate::event_queue::{EventQueue, QueuedEvent};
use crate::options::{convert_options, copy_options};

/// The most submitted checks whose final event has not been received.
pub const BLINDLIST_MAX_PENDING_CHECKS: usize = 65536;

/// A running client: a few threads and sockets.
pub struct BlindlistClient {
    pub(crate) client: Client,
    events: EventQueue,
    pending_count: AtomicUsize,
}

/// # Safety
///
/// `client` is NULL or a running client.
pub(crate) unsafe fn borrow_client<'a>(client: *const BlindlistClient) -> Result<&'a BlindlistClient, Error> {
    // SAFETY: the caller's obligation.
    unsafe { client.as_ref() }.ok_or_else(|| Error::null_pointer("client"))
}

/// # Safety
///
/// `config` is NULL or readable for `config_size` bytes.
unsafe fn parse_config(config: *const c_char, config_size: usize) -> Result<ClientConfig, Error> {
    // SAFETY: the caller's obligation.
    let text = unsafe { borrow_slice("config", config.cast::<u8>(), config_size) }?;
    toml::from_slice(text).map_err(|error| Error::new(BlindlistCode::InvalidConfig, error))
}

/// Like `blindlist_start_client_with_options`, with the default options.
///
/// # Safety
///
/// `config` is readable for `config_size` bytes, and `client` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_start_client(
    config: *const c_char,
    config_size: usize,
    client: *mut *mut BlindlistClient,
) -> BlindlistCode {
    // SAFETY: the caller's obligations.
    unsafe { blindlist_start_client_with_options(config, config_size, std::ptr::null(), client) }
}

/// Starts a client from `config`, the text of a client TOML file, without waiting for the network.
///
/// Checks may be submitted at once. Start it at boot and keep it running: the start and the end of its links are
/// visible on the network.
///
/// # Safety
///
/// `config` is readable for `config_size` bytes, `options` is NULL or valid, and `client` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_start_client_with_options(
    config: *const c_char,
    config_size: usize,
    options: *const BlindlistOptions,
    client: *mut *mut BlindlistClient,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (config, options, output) =
            unsafe { (parse_config(config, config_size)?, copy_options(options)?, borrow_output("client", client)?) };
        // SAFETY: the caller's obligation.
        let (client, events) = (Client::start(&config, unsafe { convert_options(&options) }?)?, EventQueue::default());
        if options.report_protection {
            client.checker().subscribe_to_protection(events.clone());
        }
        let client = BlindlistClient { client, events, pending_count: 0.into() };
        output.write(Box::into_raw(Box::new(client)));
        Ok(())
    })
}

/// Adopts the directories and key statements of `config` without blocking, or returns `BLINDLIST_CODE_NEEDS_NEW_CLIENT`.
///
/// # Safety
///
/// `client` is a running client, and `config` is readable for `config_size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_update_config(
    client: *const BlindlistClient,
    config: *const c_char,
    config_size: usize,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (handle, config) = unsafe { (borrow_client(client)?, parse_config(config, config_size)?) };
        Ok(handle.client.update_config(&config, None)?)
    })
}

/// Starts new links that nobody can tie to the previous ones.
///
/// Call it when the operating system reports a wake or a change of network, and never because of a user's action.
///
/// # Safety
///
/// `client` is a running client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_notify_network_change(client: *const BlindlistClient) -> BlindlistCode {
    // SAFETY: the caller's obligation.
    run_guarded(|| unsafe { borrow_client(client) }.map(|handle| handle.client.checker().notify_network_change()))
}

/// Makes a client with `disable_links` download the newest changes of the prefilter, without blocking.
///
/// The update is complete when the cause is `BLINDLIST_PROTECTION_CAUSE_LINKS_DISABLED` again. Call it from the operating
/// system's periodic task, and never because of a check.
///
/// # Safety
///
/// `client` is a running client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_update_prefilter(client: *const BlindlistClient) -> BlindlistCode {
    // SAFETY: the caller's obligation.
    run_guarded(|| unsafe { borrow_client(client) }.map(|handle| handle.client.checker().update_prefilter()))
}

/// Stops and frees `client`. Events that have not been received are discarded.
///
/// # Safety
///
/// `client` is NULL or a running client, and no other call with it is in progress or follows.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_stop_client(client: *mut BlindlistClient) {
    run_guarded(|| {
        // SAFETY: `blindlist_start_client` boxed it, and the caller gives up the only reference.
        drop((!client.is_null()).then(|| unsafe { Box::from_raw(client) }));
        Ok(())
    });
}

/// Checks `url` and blocks until its final event, which is stored in `event`.
///
/// Each value of `caller`, such as a keyed hash of the initiating site, has its own queue share and cache.
///
/// # Safety
///
/// `client` is a running client, `url` is readable for `url_size` bytes, and `event` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_check_url(
    client: *const BlindlistClient,
    caller: u64,
    url: *const c_char,
    url_size: usize,
    event: *mut *mut BlindlistEvent,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (handle, url, output) = unsafe {
            (borrow_client(client)?, borrow_slice("url", url.cast::<u8>(), url_size)?, borrow_output("event", event)?)
        };
        output.write(create_result_event(0, handle.client.check_url(CallerId(caller), url)));
        Ok(())
    })
}

/// Checks `urls`, paced to the client's slots, and blocks until all have a final event.
///
/// The event of `urls[i]` is stored in `events[i]`, with `i` as its `check_id`. An answer that expires before the last
/// one arrives is replaced by a fresh local one, or else by `BLINDLIST_REFUSAL_TIMEOUT`.
///
/// # Safety
///
/// `client` is a running client, `urls` and `events` have `url_count` elements, and each URL is readable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_check_urls(
    client: *const BlindlistClient,
    caller: u64,
    urls: *const BlindlistText,
    url_count: usize,
    events: *mut *mut BlindlistEvent,
) -> BlindlistCode {
    run_guarded(|| {
        if events.is_null() {
            return Err(Error::null_pointer("events"));
        }
        // SAFETY: the caller's obligations.
        let (handle, urls) = unsafe { (borrow_client(client)?, borrow_slice("urls", urls, url_count)?) };
        // SAFETY: the caller's obligation.
        let urls = urls.iter().map(|url| unsafe { borrow_slice("url", url.data.cast::<u8>(), url.size) });
        let results = handle.client.checker().check_urls(CallerId(caller), &urls.collect::<Result<Vec<_>, _>>()?);
        for (index, result) in results.into_iter().enumerate() {
            // SAFETY: there is one result for each of the `url_count` elements of `events`.
            unsafe { events.add(index).write(create_result_event(index as u64, result)) };
        }
        Ok(())
    })
}

/// Starts a check of `url` without blocking.
///
/// `blindlist_receive_event` then returns up to two suspected events and exactly one final event with `check_id`.
///
/// # Safety
///
/// `client` is a running client, and `url` is readable for `url_size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_submit_check(
    client: *const BlindlistClient,
    caller: u64,
    check_id: u64,
    url: *const c_char,
    url_size: usize,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (handle, url) = unsafe { (borrow_client(client)?, borrow_slice("url", url.cast::<u8>(), url_size)?) };
        let increment = |count| (count < BLINDLIST_MAX_PENDING_CHECKS).then_some(count + 1);
        handle.pending_count.fetch_update(Relaxed, Relaxed, increment).map_err(|count| {
            Error::new(BlindlistCode::TooManyPendingChecks, format_args!("{count} checks are pending"))
        })?;
        handle.client.checker().submit_check(read_clock(), CallerId(caller), check_id, url, &handle.events);
        Ok(())
    })
}

/// Withdraws a submitted check. Its final event still follows, with `BLINDLIST_REFUSAL_CANCELLED` unless it finishes first.
///
/// It applies only to checks of `blindlist_submit_check`, and to the oldest if several have `check_id`.
///
/// # Safety
///
/// `client` is a running client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_cancel_check(
    client: *const BlindlistClient,
    caller: u64,
    check_id: u64,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligation.
        unsafe { borrow_client(client) }?.client.checker().cancel_check(read_clock(), CallerId(caller), check_id);
        Ok(())
    })
}

/// Stores in `handle` what an event loop waits on: a file descriptor that is readable, or on Windows an event `HANDLE`
/// that is signalled, exactly while `blindlist_receive_event` has an event. Only wait on it; it ends with the client.
///
/// # Safety
///
/// `client` is a running client, and `handle` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_get_event_handle(
    client: *const BlindlistClient,
    handle: *mut isize,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (client, output) = unsafe { (borrow_client(client)?, borrow_output("handle", handle)?) };
        output.write(client.events.get_handle().map_err(|error| Error::new(BlindlistCode::Io, error))?);
        Ok(())
    })
}

/// Waits up to `timeout_ms` for the next event, and stores it in `event`.
///
/// # Safety
///
/// `client` is a running client, and `event` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_receive_event(
    client: *const BlindlistClient,
    timeout_ms: u32,
    event: *mut *mut BlindlistEvent,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (handle, output) = unsafe { (borrow_client(client)?, borrow_output("event", event)?) };
        let event = handle
            .events
            .receive_event(Duration::from_millis(timeout_ms.into()))
            .ok_or_else(|| Error::new(BlindlistCode::Timeout, format_args!("no event within {timeout_ms} ms")))?;
        let QueuedEvent::Check(CheckEvent { check_id, threat_type, update, .. }) = event else {
            output.write(create_protection_event());
            return Ok(());
        };
        if matches!(update, CheckUpdate::Final(_)) {
            handle.pending_count.fetch_sub(1, Relaxed);
        }
        output.write(create_event(check_id, threat_type, update));
        Ok(())
    })
}
