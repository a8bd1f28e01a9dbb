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
    /// `{generation}` stands for the generation's number.
    pub filter_sources: *const *const c_char,
    /// The length of `filter_sources`.
    pub filter_source_count: usize,
    /// A check is refused this long after its submission. The queue holds what the slots carry in half of it.
    pub check_timeout_ms: u32,
    /// Fetches the URLs of `filter_sources` in place of the built-in HTTP client. It is copied.
    pub fetcher: *const BlindlistFetcher,
}

/// # Safety
///
/// `options` is NULL, or is readable for its `struct_size` and has valid pointers.
pub(crate) unsafe fn convert_options(options: *const BlindlistOptions) -> Result<ClientOptions, Error> {
    let mut converted = ClientOptions::default();
    if options.is_null() {
        return Ok(converted);
    }
    // SAFETY: the caller's obligation. `struct_size` is the first field in every release.
    let (struct_size, expected_size) = (unsafe { options.cast::<usize>().read() }, size_of::<BlindlistOptions>());
    if struct_size != expected_size {
        let message = format!("options.struct_size is {struct_size}; expected {expected_size}");
        return Err(Error::new(BlindlistCode::InvalidArgument, message));
    }
    // SAFETY: the caller's obligations, and the check above.
    unsafe {
        let options = &*options;
        if !options.state_directory.is_null() {
            converted.state_directory = Some(copy_path("options.state_directory", options.state_directory)?);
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
