//! Imports feeds without publishing them.
//!
//! Prints the changes to stdout, unless `--quiet` is given, and the columns, the skipped entries and a summary to stderr.

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use blindlist_feed::{FeedSettings, Import, ImportMode, ImportOptions, import_files};
use blindlist_table::Change;
use clap::Parser;

#[derive(Parser)]
struct Arguments {
    /// Read the files as changes to a list
    #[arg(long)]
    update: bool,
    /// Do not print the changes
    #[arg(long)]
    quiet: bool,
    #[command(flatten)]
    settings: FeedSettings,
    paths: Vec<PathBuf>,
}

fn main() -> io::Result<ExitCode> {
    let Arguments { update, quiet, settings, paths } = Arguments::parse();
    let mode = if update { ImportMode::Update } else { ImportMode::Replace };
    let options = ImportOptions { settings, max_skipped_samples: 1_000_000, ..ImportOptions::new(mode, 1 << 24) };
    let start_time = Instant::now();
    let import = match import_files(&paths, &options, &|_| {}) {
        Ok(import) => import,
        Err(error) => {
            eprintln!("refused: {error}");
            return Ok(ExitCode::FAILURE);
        }
    };
    let seconds = start_time.elapsed().as_secs_f64();

    if !quiet {
        print_changes(&import)?;
    }
    import.files.iter().flat_map(|file| &file.columns).for_each(|columns| eprintln!("{columns}"));
    import.skipped.iter().for_each(|entry| eprintln!("{entry}"));
    let (change_count, duplicate_count) = (import.changes.len(), import.duplicate_count);
    eprintln!("{change_count} changes, {duplicate_count} duplicates, {} skipped, {seconds:.2} s", import.skipped_count);
    Ok(ExitCode::SUCCESS)
}

fn print_changes(import: &Import) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    for (change, expression) in import.changes.iter().zip(&import.expressions) {
        match change {
            Change::Upsert(record) => writeln!(output, "upsert {expression} {:?} {}", record.kind(), record.detail())?,
            Change::Delete(_) => writeln!(output, "delete {expression}")?,
        }
    }
    import.exceptions.iter().try_for_each(|exception| writeln!(output, "exception {}", exception.expression))?;
    output.flush()
}
