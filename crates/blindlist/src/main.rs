//! The `blindlist` command line. `docs/commands.md` has its exit codes.

#![forbid(unsafe_code)]

mod capacity;
mod commands;
mod cost_model;
mod import;
mod launcher;
mod machine;
mod output;
mod roles;
mod small_profile;

use std::io;
use std::process::ExitCode;

use blindlist_api::ApiError;
use blindlist_protocol::TrustError;
use blindlist_runtime::{ExitReason, get_original_error};
use clap::Parser;
use rustix::io::Errno;

/// The exit code of a usage error or a failure. clap uses the same, and `check` reserves 1 and 3 for results.
const ERROR_EXIT_CODE: u8 = 2;
/// `EX_TEMPFAIL` of sysexits.h. The systemd unit restarts a node after it, and not after [`ERROR_EXIT_CODE`].
const TEMPORARY_FAILURE_EXIT_CODE: u8 = 75;
/// The exit code that a shell reports for a process that `SIGPIPE` ended.
const CLOSED_OUTPUT_EXIT_CODE: u8 = 141;

/// Private blocklist lookups through two independent operators.
#[derive(Parser)]
#[command(name = "blindlist", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let has_links = {
        use commands::Command::{Agent, Frontend, Node, Publisher, Store, Worker};
        matches!(arguments.command, Agent(_) | Frontend(_) | Node(_) | Publisher(_) | Store(_) | Worker(_))
    };
    let log_guard = has_links.then(blindlist_service::start_queued_logging);
    if !has_links {
        blindlist_service::start_logging();
    }
    let is_supervised = matches!(arguments.command, commands::Command::Node(_));
    let result = arguments.command.run();
    drop(log_guard);
    result.unwrap_or_else(|error| {
        if error.is::<output::ClosedOutput>() {
            return CLOSED_OUTPUT_EXIT_CODE.into();
        }
        output::print_progress(format_args!("error: {error:#}"));
        if is_supervised && is_temporary(&error) { TEMPORARY_FAILURE_EXIT_CODE } else { ERROR_EXIT_CODE }.into()
    })
}

/// Matches the failures that can end without a change of configuration, such as an address that comes late at boot.
fn is_temporary(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{AddrInUse, AddrNotAvailable, NetworkDown, OutOfMemory, QuotaExceeded, StorageFull};
    let is_temporary_cause = |cause: &io::Error| {
        matches!(cause.kind(), AddrInUse | AddrNotAvailable | NetworkDown | OutOfMemory | QuotaExceeded | StorageFull)
            // `init push --seed` or an exiting process holds the lock of the data directory.
            || cause.kind() == io::ErrorKind::WouldBlock
            || matches!(
                Errno::from_io_error(get_original_error(cause)),
                Some(Errno::IO | Errno::MFILE | Errno::NFILE | Errno::NOBUFS)
            )
    };
    matches!(error.downcast_ref(), Some(ExitReason::Temporary(_)))
        // A renewal reloads only the nodes that run.
        || error.chain().any(|cause| matches!(cause.downcast_ref(), Some(TrustError::Expired { .. })))
        || error.chain().filter_map(|cause| cause.downcast_ref()).any(is_temporary_cause)
|| matches!(error.downcast_ref(), Some(ApiError::File { error, .. }) if is_temporary_cause(error))
}
