//! Tests of the `blindlist` executable, with real processes, sockets and files.

mod agent_memory;
mod backups;
mod bad_input;
mod exceptions;
mod extension;
mod faults;
mod feeds;
mod harness;
mod idle_connections;
mod lifecycle;
mod offline;
mod prefilter;
mod protection;
mod resize;
mod state_directory;
mod stripes;
mod truncated_feeds;
mod urls;
mod workloads;
