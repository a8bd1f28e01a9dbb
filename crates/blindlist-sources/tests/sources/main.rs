//! Operations on a list and its metadata, without a cluster.

mod allowlist;
mod decision_rules;
mod decisions;
mod download_model;
mod downloads;
mod editor;
mod entry_model;
mod exceptions;
mod feed_faults;
mod file_model;
mod harness;
mod operations;
mod page_model;
mod publications;
mod releases;
mod rollback;
mod search;
mod succession_model;
mod takeover_model;
mod upgrades;
mod watched_feeds;
