//! Frontend, worker, store and publisher state machines.
//!
//! Each role is a [`Node`](blindlist_runtime::Node) with the constructor
//! `new(&NodeConfig, NodeSecret, Resources, Now)` and a `get_status` method.

#![forbid(unsafe_code)]
// The state machines run on a real-time thread, which must not use channels.
#![deny(clippy::disallowed_methods)]

mod disk_stall;
mod frontend;
mod keys;
mod operator_links;
mod peer_errors;
mod peer_traffic;
mod publisher;
mod replica;
mod resources;
mod slice_object;
mod store;
mod store_clocks;
mod worker;

pub use frontend::{
    DirectorySummary, Frontend, FrontendCounters, FrontendReport, MarginHistogram, RefusalCounters, ServedVersion,
};
pub use keys::{KeyStatus, load_key_statements, read_stored_statements};
pub use peer_traffic::PeerTraffic;
pub use publisher::{
    CommandStatus, Edit, FilterVersion, FilterWriter, Outcome, Planner, Publication, PublicationId, PublishError,
    Publisher, PublisherStatus, Query, Request, RequestMode, create_seed_file,
};
pub use replica::steps::get_diff_size_limit;
pub use replica::{
    HistoryConflict, HistoryError, PeerStatus, ReplicaStatus, SEED_FILE_NAME, SavedContents, Staleness,
    export_seed_file, list_saved_versions, list_version_files, read_change_counts, read_history_serial,
    read_saved_contents, read_saved_version, verify_seed_file, write_next_history,
};
pub use resources::{Resources, StartError, create_batch_layout, create_coding, list_slice_specs};
pub use slice_object::{SliceObject, decompress_part};
pub use store::{Store, StoreStatus};
pub use store_clocks::StoreClocks;
pub use worker::{EvaluatorCounters, Worker, WorkerOptions, WorkerReport, get_copy_size_limit, get_overlay_size_limit};
