//! The prefilter: its verified form, its updates and its downloads.

mod fault;
mod file;
mod loader;
mod worker;

pub(crate) use fault::Faults;
pub use fault::{DownloadFault, StorageFault};
pub(crate) use file::{FileHeader, FilterContents, VersionedFilter};
pub use file::{FilterError, SharedFilters, VerifiedFilterFile};
pub use loader::{FilterLoader, FilterSource, LoadError};
