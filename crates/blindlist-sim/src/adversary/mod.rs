//! Operators, workers and admitted clients that do not follow the protocol.

mod attack;
mod proxy;
mod sessions;
mod standalone;
mod worker;

pub use attack::Attack;
pub(crate) use proxy::{Interception, ObservedFrame, ProxiedFrontend, UPSTREAM_ROUTE};
pub use sessions::{MisbehavingSessions, Misbehavior};
pub use standalone::intercept_frontend;
pub use worker::FaultyWorker;
