//! Operations on a list and its metadata, without a cluster.

mod ambiguous_files;
mod editor;
mod entry_model;
mod feed_faults;
mod harness;
mod narrower_entries;
mod operations;
mod publications;
mod watched_feeds;
