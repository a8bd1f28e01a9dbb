//! Frontend, worker, store and publisher state machines.
//!
//! Each role is a [`Node`](blindlist_runtime::Node) with the constructor
//! `new(&NodeConfig, NodeSecret, Resources, Now)` and a `get_status` method.

mod frontend;
mod operator_links;
mod resources;
mod worker;

pub use frontend::{DirectorySummary, Frontend, FrontendCounters, FrontendReport, MarginHistogram};
pub use resources::{Resources, StartError, create_coding};
pub use worker::{EvaluatorCounters, Worker, WorkerOptions, WorkerReport};
