//! Connects the sources of the list and the publisher's API to its state machine, [`blindlist_server::Publisher`].
//!
//! It opens no socket, so the simulator's tests run it as the `publisher` command does.

#![forbid(unsafe_code)]
// The link thread may run at real-time priority, where a channel's spinning starves the thread that it waits for.
#![deny(clippy::disallowed_methods)]

mod health;
mod requests;
mod submitter;
mod supervisor;

pub use health::{get_publisher_health, get_store_health};
pub use requests::RequestHandler;
pub use submitter::Submitter;
