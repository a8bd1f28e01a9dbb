//! Nodes that hold an operator's keys and do not follow the protocol.

mod attack;
mod proxy;
mod worker;

pub use attack::Attack;
pub(crate) use proxy::{Interception, ObservedFrame, ProxiedFrontend, UPSTREAM_ROUTE};
pub(crate) use worker::FaultyWorker;
