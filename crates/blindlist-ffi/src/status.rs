//! The C form of a client's state.

use blindlist_client::{DownloadFault, Protection, ProtectionCause, StorageFault, read_clock};

use crate::arguments::borrow_output;
use crate::client::{BlindlistClient, borrow_client};
use crate::error::{BlindlistCode, run_guarded};

/// What a client can do for its user.
#[repr(C)]
pub enum BlindlistProtectionState {
    /// An ordinary URL is refused, and a listed one is not suspected.
    Off = 0,
    /// Listed URLs are still found or suspected, but checks are slow or refused, and the newest entries may be missed.
    Degraded = 1,
    /// Checks get verified answers from a fresh version.
    Protected = 2,
}

/// Why a client is not protected. Later releases may add values.
#[repr(C)]
#[allow(missing_docs, reason = "the manual describes the values")]
pub enum BlindlistProtectionCause {
    None = 0,
    Other = 1,
    Connecting = 2,
    OperatorUnreachable = 3,
    ServiceFull = 4,
    NoFreshVersion = 5,
    LookupsFailing = 6,
    PrefilterLoading = 7,
    DownloadFailed = 8,
    DownloadDeferred = 9,
    LinksDisabled = 10,
    Stopped = 11,
}

impl From<Option<ProtectionCause>> for BlindlistProtectionCause {
    fn from(value: Option<ProtectionCause>) -> Self {
        match value {
            None => Self::None,
            Some(ProtectionCause::Connecting) => Self::Connecting,
            Some(ProtectionCause::OperatorUnreachable) => Self::OperatorUnreachable,
            Some(ProtectionCause::ServiceFull) => Self::ServiceFull,
            Some(ProtectionCause::NoFreshVersion) => Self::NoFreshVersion,
            Some(ProtectionCause::LookupsFailing) => Self::LookupsFailing,
            Some(ProtectionCause::PrefilterLoading) => Self::PrefilterLoading,
            Some(ProtectionCause::DownloadFailed) => Self::DownloadFailed,
            Some(ProtectionCause::DownloadDeferred) => Self::DownloadDeferred,
            Some(ProtectionCause::LinksDisabled) => Self::LinksDisabled,
            Some(ProtectionCause::Stopped) => Self::Stopped,
            Some(_) => Self::Other,
        }
    }
}

/// Why the last attempt at a needed download has failed.
#[repr(C)]
#[allow(missing_docs, reason = "the manual describes the values")]
pub enum BlindlistDownloadFault {
    None = 0,
    Unreachable = 1,
    Tls = 2,
    Stalled = 3,
    Rejected = 4,
    Missing = 5,
    Invalid = 6,
    Outdated = 7,
    Deferred = 8,
    BudgetExhausted = 9,
}

impl From<Option<DownloadFault>> for BlindlistDownloadFault {
    fn from(value: Option<DownloadFault>) -> Self {
        match value {
            None => Self::None,
            Some(DownloadFault::Unreachable) => Self::Unreachable,
            Some(DownloadFault::Tls) => Self::Tls,
            Some(DownloadFault::Stalled) => Self::Stalled,
            Some(DownloadFault::Rejected) => Self::Rejected,
            Some(DownloadFault::Missing) => Self::Missing,
            Some(DownloadFault::Invalid) => Self::Invalid,
            Some(DownloadFault::Outdated) => Self::Outdated,
            Some(DownloadFault::Deferred) => Self::Deferred,
            Some(DownloadFault::BudgetExhausted) => Self::BudgetExhausted,
        }
    }
}

/// Why the state directory is not written. The client answers as usual.
#[repr(C)]
#[allow(missing_docs, reason = "the manual describes the values")]
pub enum BlindlistStorageFault {
    None = 0,
    Locked = 1,
    ReadOnly = 2,
    Insecure = 3,
    WriteFailed = 4,
}

impl From<Option<StorageFault>> for BlindlistStorageFault {
    fn from(value: Option<StorageFault>) -> Self {
        match value {
            None => Self::None,
            Some(StorageFault::Locked) => Self::Locked,
            Some(StorageFault::ReadOnly) => Self::ReadOnly,
            Some(StorageFault::Insecure) => Self::Insecure,
            Some(StorageFault::WriteFailed) => Self::WriteFailed,
        }
    }
}

/// What a program shows to its user.
#[repr(C)]
#[allow(missing_docs, reason = "the types describe the fields")]
pub struct BlindlistProtection {
    pub state: BlindlistProtectionState,
    pub cause: BlindlistProtectionCause,
    pub download_fault: BlindlistDownloadFault,
    pub storage_fault: BlindlistStorageFault,
    /// The time since the publisher issued the client's version, or `UINT64_MAX` if it has none.
    pub list_age_seconds: u64,
}

/// A client's state.
#[repr(C)]
pub struct BlindlistStatus {
    /// The version that checks are answered from, or 0 if there is no fresh one.
    pub version: u64,
    /// The version of the prefilter, or 0 if there is none.
    pub filter_version: u64,
    /// The lookups that wait for a slot. It depends on the user's activity and must stay on the device.
    pub queued_lookups: usize,
    /// The most lookups that may wait. A URL needs up to 30.
    pub queue_capacity: usize,
    /// Whether both operators have admitted the client and are responding.
    pub is_connected: bool,
    /// Whether the client is downloading static files to bring its prefilter up to date.
    pub needs_filter_file: bool,
}

/// Stores the protection of `client` in `protection`.
///
/// # Safety
///
/// `client` is a running client, and `protection` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_get_protection(
    client: *const BlindlistClient,
    protection: *mut BlindlistProtection,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (handle, output) = unsafe { (borrow_client(client)?, borrow_output("protection", protection)?) };
        let status = handle.client.checker().get_status(read_clock());
        output.write(BlindlistProtection {
            state: match status.protection {
                Protection::Protected => BlindlistProtectionState::Protected,
                Protection::Degraded(_) => BlindlistProtectionState::Degraded,
                Protection::Off(_) => BlindlistProtectionState::Off,
            },
            cause: status.protection.get_cause().into(),
            download_fault: status.download_fault.into(),
            storage_fault: status.storage_fault.into(),
            list_age_seconds: status.list_age_seconds.unwrap_or(u64::MAX),
        });
        Ok(())
    })
}

/// Stores in `validity_ms` how long a result from `version` may be cached: 0 if the version has expired or is replaced.
///
/// # Safety
///
/// `client` is a running client, and `validity_ms` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_get_remaining_validity(
    client: *const BlindlistClient,
    version: u64,
    validity_ms: *mut u64,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (handle, output) = unsafe { (borrow_client(client)?, borrow_output("validity_ms", validity_ms)?) };
        output.write(handle.client.checker().get_remaining_validity(read_clock(), version).as_millis() as u64);
        Ok(())
    })
}

/// Stores the state of `client` in `status`.
///
/// # Safety
///
/// `client` is a running client, and `status` is writable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn blindlist_get_status(
    client: *const BlindlistClient,
    status: *mut BlindlistStatus,
) -> BlindlistCode {
    run_guarded(|| {
        // SAFETY: the caller's obligations.
        let (handle, output) = unsafe { (borrow_client(client)?, borrow_output("status", status)?) };
        let status = handle.client.checker().get_status(read_clock());
        output.write(BlindlistStatus {
            version: status.version.unwrap_or(0),
            filter_version: status.filter_version.unwrap_or(0),
            queued_lookups: status.queued_lookups,
            queue_capacity: status.queue_capacity,
            is_connected: status.is_connected,
            needs_filter_file: status.needs_filter_file,
        });
        Ok(())
    })
}
