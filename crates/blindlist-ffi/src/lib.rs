//! The C ABI of [`blindlist_client`]. `include/blindlist.h` is generated from this crate.
//!
//! Events are pulled from a queue, so no code of the embedding program ever runs on the link thread.

#![allow(unsafe_code)]

mod arguments;
mod client;
mod error;
mod event;
mod event_queue;
mod fetch;
mod options;
mod status;

pub use client::*;
pub use error::{BlindlistCode, blindlist_get_last_error};
pub use event::*;
pub use fetch::*;
pub use options::BlindlistOptions;
pub use status::*;
