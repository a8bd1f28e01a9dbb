//! The typed causes of a prefilter that is not current or not stored.

use serde::{Deserialize, Serialize};

use crate::shared::{QueueState, Shared, lock};

/// Why the last attempt to download a needed prefilter file has failed. The client tries again by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DownloadFault {
    /// The name, the proxy or the connection has failed.
    Unreachable,
    /// The server's certificate is not trusted, or the TLS handshake has failed.
    Tls,
    /// No byte has arrived within the timeout.
    Stalled,
    /// The server has answered with an error status other than 404 or 410.
    Rejected,
    /// The source does not have the file.
    Missing,
    /// The response is incomplete or not what the publisher has signed, such as the page of a captive portal.
    Invalid,
    /// The source does not have the version that the operators serve.
    Outdated,
    /// The server has sent `Retry-After`, or the program has postponed the request.
    Deferred,
    /// Snapshots and failed downloads have used the daily byte budget.
    BudgetExhausted,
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

impl Shared {
    #[expect(dead_code, reason = "the loader reports no fault yet")]
    pub fn set_faults(&self, update: impl FnOnce(&mut Faults)) {
        let QueueState { faults, protection, .. } = &mut *lock(&self.state);
        update(faults);
        protection.set_download_fault(faults.download);
        protection.report_change(protection.report_time, &lock(&self.view));
    }
}
