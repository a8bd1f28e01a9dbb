//! The C form of a client's options.

use std::ffi::c_char;
use std::sync::Arc;
use std::time::Duration;

use blindlist_client::ClientOptions;

use crate::BlindlistFetcher;
use crate::arguments::{borrow_slice, copy_path, copy_text};
use crate::error::{BlindlistCode, Error};

/// A client's settings. A field that is zero has its default. Strings are NUL-terminated, and are copied.
#[repr(C)]
pub struct BlindlistOptions {
    /// `sizeof(BlindlistOptions)`, so that later releases can add fields.
    pub struct_size: usize,
    /// Where the client keeps the prefilter between runs; UTF-8 on Windows. Without one, every start needs a snapshot.
    pub state_directory: *const c_char,
    /// The `http(s)` URLs or directories of the static prefilter files, in UTF-8 and in order of preference.
    /// `{generation}` stands for the `number` in the client's file.
    pub filter_sources: *const *const c_char,
    /// The length of `filter_sources`.
    pub filter_source_count: usize,
    /// A check is refused this long after its submission. The queue holds what the slots carry in half of it.
    /// A check that new versions have delayed has twice the default, but never more than a value that is set.
    pub check_timeout_ms: u32,
    /// Fetches the URLs of `filter_sources` in place of the built-in HTTP client. It is copied.
    pub fetcher: *const BlindlistFetcher,
    /// Sends an event with `BLINDLIST_VERDICT_PROTECTION_CHANGED` at the start, and when the state or its cause changes.
    pub report_protection: bool,
    /// Opens no link, for a device that cannot send in every tick. Every check then ends with
    /// `BLINDLIST_REFUSAL_LINKS_DISABLED`, and `is_suspected` is its only result. See `blindlist_update_prefilter`.
    pub disable_links: bool,
    /// `http://[USER:PASSWORD@]HOST:PORT`, for the streams that replace blocked UDP and, without a `fetcher`, for
    /// prefilter downloads. The default is the system's proxy.
    pub proxy: *const c_char,
}

/// The values of `struct_size` in every release.
const STRUCT_SIZES: [usize; 2] = [std::mem::offset_of!(BlindlistOptions, fetcher), size_of::<BlindlistOptions>()];

/// Returns `options`, with zero in the fields that the program's header does not have.
///
/// # Safety
///
/// `options` is NULL, or is readable for its `struct_size`.
pub(crate) unsafe fn copy_options(options: *const BlindlistOptions) -> Result<BlindlistOptions, Error> {
    // SAFETY: zero is valid for every field.
    let mut copy: BlindlistOptions = unsafe { std::mem::zeroed() };
    // SAFETY: the caller's obligation. `struct_size` is the first field in every release.
    let Some(&struct_size) = (unsafe { options.cast::<usize>().as_ref() }) else { return Ok(copy) };
    if !STRUCT_SIZES.contains(&struct_size) {
        let message = format!("options.struct_size is {struct_size}; expected one of {STRUCT_SIZES:?}");
        return Err(Error::new(BlindlistCode::InvalidArgument, message));
    }
    // SAFETY: the caller's obligation, and the check above.
    unsafe { options.cast::<u8>().copy_to_nonoverlapping((&raw mut copy).cast(), struct_size) };
    Ok(copy)
}

/// # Safety
///
/// `options` has valid pointers.
pub(crate) unsafe fn convert_options(options: &BlindlistOptions) -> Result<ClientOptions, Error> {
    let mut converted = ClientOptions { disable_links: options.disable_links, ..ClientOptions::default() };
    // SAFETY: the caller's obligation.
    unsafe {
        if !options.state_directory.is_null() {
            converted.state_directory = Some(copy_path("options.state_directory", options.state_directory)?);
        }
        if !options.proxy.is_null() {
            converted.proxy = Some(copy_text("options.proxy", options.proxy)?);
        }
        if options.filter_source_count > 0 {
            for &source in borrow_slice("options.filter_sources", options.filter_sources, options.filter_source_count)?
            {
                converted.filter_sources.push(copy_text("an element of options.filter_sources", source)?);
            }
        }
        if let Some(fetcher) = options.fetcher.as_ref() {
            converted.fetcher = Some(Arc::new(fetcher.validate()?));
        }
        converted.check_timeout =
            Some(Duration::from_millis(options.check_timeout_ms.into())).filter(|time| !time.is_zero());
    }
    Ok(converted)
}
