//! The prefilter: its verified form, its updates and its downloads.

mod budget;
mod catch_up;
mod download;
mod fault;
mod fetch;
mod file;
mod loader;
mod worker;

pub(crate) use budget::DownloadBudget;
pub(crate) use fault::Faults;
pub use fault::{DownloadError, DownloadFault, StorageFault};
#[cfg(feature = "system")]
pub(crate) use fetch::STALL_TIMEOUT;
pub use fetch::{DiskFetcher, FetchRequest, FetchResponse, Fetcher};
pub(crate) use file::{FilterContents, VersionedFilter};
pub use file::{SharedFilters, VerifiedFilterFile};
pub use loader::{FilterLoader, is_url};
