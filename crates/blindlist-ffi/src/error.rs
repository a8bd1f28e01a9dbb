//! Error codes, and the boundary that no panic crosses.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use blindlist_client::StartError;

/// The outcome of a call. A refused check is not an error: it is an event with `BLINDLIST_VERDICT_REFUSED`.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlindlistCode {
    /// The call succeeded.
    Ok = 0,
    /// A pointer is NULL, a size is out of range, or a service with a prefilter has no filter source.
    InvalidArgument = 1,
    /// The configuration is malformed or wrongly signed.
    InvalidConfig = 2,
    /// The socket or a thread cannot be created.
    Io = 3,
    /// No event arrived within the timeout.
    Timeout = 5,
    /// `BLINDLIST_MAX_PENDING_CHECKS` checks have a final event that has not been received.
    TooManyPendingChecks = 6,
    /// A bug in the library. Stop the client.
    Panic = 7,
    /// The configuration has another deployment or other root keys. Stop the client, and start one with it.
    NeedsNewClient = 8,
}

pub(crate) struct Error {
    code: BlindlistCode,
    message: String,
}

impl Error {
    pub fn new(code: BlindlistCode, message: impl Display) -> Self {
        Self { code, message: message.to_string() }
    }

    pub fn null_pointer(name: &str) -> Self {
        Self::new(BlindlistCode::InvalidArgument, format_args!("{name} is NULL"))
    }
}

impl From<StartError> for Error {
    fn from(error: StartError) -> Self {
        match error {
            StartError::Config(_) => Self::new(BlindlistCode::InvalidConfig, error),
            StartError::NoFilterSource | StartError::NoPrefilter => Self::new(BlindlistCode::InvalidArgument, error),
            StartError::NeedsNewClient => Self::new(BlindlistCode::NeedsNewClient, error),
            StartError::Io(_) => Self::new(BlindlistCode::Io, error),
        }
    }
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Runs the body of an exported function, and records the message of its error or panic.
pub(crate) fn run_guarded(body: impl FnOnce() -> Result<(), Error>) -> BlindlistCode {
    let error = match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(())) => return BlindlistCode::Ok,
        Ok(Err(error)) => error,
        Err(_) => Error::new(BlindlistCode::Panic, "the library panicked"),
    };
    let message = CString::new(error.message.replace('\0', "\\0")).unwrap_or_default();
    // The variable no longer exists if the call comes from a destructor of an exiting thread.
    let _ = LAST_ERROR.try_with(|last_error| last_error.replace(message));
    error.code
}

/// Returns the NUL-terminated message of this thread's latest error. It is valid until the thread's next error.
#[unsafe(no_mangle)]
pub extern "C" fn blindlist_get_last_error() -> *const c_char {
    LAST_ERROR.try_with(|message| message.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_becomes_error_code() {
        assert_eq!(run_guarded(|| panic!("injected")), BlindlistCode::Panic);
        LAST_ERROR.with_borrow(|message| assert_eq!(message.as_c_str(), c"the library panicked"));
    }
}
