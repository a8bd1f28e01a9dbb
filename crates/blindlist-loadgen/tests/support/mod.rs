//! Workloads from command-line options.

use blindlist_loadgen::workload::{Workload, WorkloadOptions, write_workload};
use clap::Parser;
use tempfile::TempDir;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: WorkloadOptions,
}

/// Writes and reads the workload of the space-separated `arguments`.
pub fn generate_workload(arguments: &str) -> (TempDir, Workload) {
    let directory = tempfile::tempdir().unwrap();
    let options = Arguments::parse_from(["workload"].into_iter().chain(arguments.split(' '))).options;
    write_workload(directory.path(), &options).unwrap();
    let workload = Workload::read(directory.path()).unwrap();
    (directory, workload)
}
