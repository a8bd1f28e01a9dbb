//! Pointers that the program passes.

use std::alloc::Layout;
use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;
use std::path::PathBuf;

use crate::error::{BlindlistCode, Error};

/// # Safety
///
/// `data` is NULL or readable for `length` elements.
pub(crate) unsafe fn borrow_slice<'a, T>(name: &str, data: *const T, length: usize) -> Result<&'a [T], Error> {
    if data.is_null() {
        return Err(Error::null_pointer(name));
    }
    if Layout::array::<T>(length).is_err() {
        return Err(Error::new(BlindlistCode::InvalidArgument, format_args!("{name} cannot have length {length}")));
    }
    // SAFETY: the caller's obligation, and the checks above.
    Ok(unsafe { std::slice::from_raw_parts(data, length) })
}

/// # Safety
///
/// `output` is NULL or writable.
pub(crate) unsafe fn borrow_output<'a, T>(name: &str, output: *mut T) -> Result<&'a mut MaybeUninit<T>, Error> {
    // SAFETY: the caller's obligation; `MaybeUninit<T>` has the layout of `T` and needs no initialized memory.
    unsafe { output.cast::<MaybeUninit<T>>().as_mut() }.ok_or_else(|| Error::null_pointer(name))
}

/// # Safety
///
/// `text` is NULL or NUL-terminated.
unsafe fn borrow_c_string<'a>(name: &str, text: *const c_char) -> Result<&'a CStr, Error> {
    // SAFETY: the caller's obligation, and the check for NULL.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }).ok_or_else(|| Error::null_pointer(name))
}

/// # Safety
///
/// `text` is NULL or NUL-terminated.
pub(crate) unsafe fn copy_text(name: &str, text: *const c_char) -> Result<String, Error> {
    // SAFETY: the caller's obligation.
    let text = unsafe { borrow_c_string(name, text) }?.to_str();
    text.map(str::to_owned).map_err(|_| Error::new(BlindlistCode::InvalidArgument, format_args!("{name} is not UTF-8")))
}

/// A path is UTF-8 on Windows, and any bytes elsewhere.
///
/// # Safety
///
/// `path` is NULL or NUL-terminated.
pub(crate) unsafe fn copy_path(name: &str, path: *const c_char) -> Result<PathBuf, Error> {
    #[cfg(unix)]
    {
        use std::os::unix::ffi::OsStrExt;
        // SAFETY: the caller's obligation.
        Ok(std::ffi::OsStr::from_bytes(unsafe { borrow_c_string(name, path) }?.to_bytes()).into())
    }
    #[cfg(windows)]
    // SAFETY: the caller's obligation.
    Ok(unsafe { copy_text(name, path) }?.into())
}
