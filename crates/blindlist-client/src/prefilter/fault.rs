//! The typed causes of a prefilter that is not current or not stored.

use std::time::Duration;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// Why the last attempt to download a needed prefilter file has failed. The client tries again by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DownloadFault {
    /// The name, the proxy or the connection has failed, or the server is failing or overloaded.
    Unreachable,
    /// The server's certificate is not trusted, or the TLS handshake has failed.
    Tls,
    /// Too few bytes have arrived within the timeout.
    Stalled,
    /// The server has refused the request, for example with status 403.
    Rejected,
    /// The source does not have the file.
    Missing,
    /// The response is incomplete or not what the publisher has signed, such as the page of a captive portal.
    Invalid,
    /// The source does not have the version that the operators serve.
    Outdated,
    /// The server has sent `Retry-After`, or the program has postponed the request.
    Deferred,
    /// The client waits before the next download: its failed ones have exceeded their total, or it has repeatedly needed
    /// the same snapshot, as on a disk that damages it.
    BudgetExhausted,
}

impl From<&io::Error> for DownloadFault {
    fn from(error: &io::Error) -> Self {
        if error.kind() == io::ErrorKind::NotFound { Self::Missing } else { Self::Unreachable }
    }
}

/// A failed download.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}")]
pub struct DownloadError {
    /// The kind of the failure.
    pub fault: DownloadFault,
    pub(crate) cause: String,
    pub(crate) retry_after: Option<Duration>,
}

impl DownloadError {
    pub(crate) fn new(fault: DownloadFault, cause: impl fmt::Display) -> Self {
        Self { fault, cause: cause.to_string(), retry_after: None }
    }

    pub(crate) fn new_invalid(cause: impl fmt::Display) -> Self {
        Self::new(DownloadFault::Invalid, cause)
    }

    /// Returns whether the source has answered, but not with the file.
    pub(crate) fn is_answer(&self) -> bool {
        matches!(self.fault, DownloadFault::Missing | DownloadFault::Invalid | DownloadFault::Rejected)
    }
}

/// Why the client does not write to its state directory. It answers as usual, but its next start needs a download.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StorageFault {
    /// Another client uses the directory.
    Locked,
    /// The directory cannot be created or written.
    ReadOnly,
    /// Another user owns the directory or can replace its entries.
    Insecure,
    /// A write has failed, as on a full disk.
    WriteFailed,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Faults {
    pub download: Option<DownloadFault>,
    pub storage: Option<StorageFault>,
}
