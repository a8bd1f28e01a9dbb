//! Runs `docs/operations.md` and checks `docs/metrics.md`, with real processes on loopback.

mod deployment;
#[allow(dead_code, reason = "the command line tests use the rest")]
#[path = "../cli/harness.rs"]
mod harness;
mod init;
mod interruptions;
mod keys;
mod load;
mod metrics;
mod rehearsal;
mod replacement;
mod restore;
mod revocation;
mod rolling_restart;
mod runbook;
