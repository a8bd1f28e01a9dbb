//! The prefilter: its verified form, its updates, and the interfaces that fetch and store it.

mod clock_skew;
mod fault;
mod fetch;
mod file;
mod rate_meter;
mod snapshot;
mod store;

pub(crate) use self::rate_meter::RateMeter;
pub(crate) use clock_skew::ClockSkew;
pub(crate) use fault::Faults;
pub use fault::{DownloadError, DownloadFault, StorageFault};
pub(crate) use fetch::ResponseReader;
#[cfg(feature = "system")]
pub(crate) use fetch::STALL_TIMEOUT;
pub use fetch::{DiskFetcher, FetchRequest, FetchResponse, Fetcher};
pub(crate) use file::{FilterContents, VersionedFilter};
pub use file::{SharedFilters, VerifiedFilterFile};
pub(crate) use snapshot::{Snapshot, SnapshotOutput};
pub(crate) use store::{ClientStore, MemoryStore};
