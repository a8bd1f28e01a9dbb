//! Why the input from a link is dropped.

use blindlist_protocol::DecodeError;

/// A frame has an unexpected kind, or a body that does not fit its kind.
pub(crate) struct MalformedFrame;

impl From<DecodeError> for MalformedFrame {
    fn from(_: DecodeError) -> Self {
        Self
    }
}

/// A lane object is not the one that was requested.
pub(crate) struct WrongObject;
