//! Frontend, worker, store and publisher state machines.
//!
//! Each role is a [`Node`](blindlist_runtime::Node) with the constructor
//! `new(&NodeConfig, NodeSecret, Resources, Now)` and a `get_status` method.

mod resources;

pub use resources::{Resources, StartError, create_coding};
