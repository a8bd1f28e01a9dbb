//! Imports feeds without publishing them: `import [--update] [--quiet] FILE...`.
//!
//! Prints the changes to stdout, unless `--quiet` is given, and the skipped entries and a summary to stderr.

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use blindlist_feed::{ImportMode, ImportOptions, import_files};
use blindlist_table::Change;

fn main() -> io::Result<ExitCode> {
    let (flags, paths): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|argument| argument.starts_with("--"));
    let has_flag = |name: &str| flags.iter().any(|flag| flag == name);
    let mode = if has_flag("--update") { ImportMode::Update } else { ImportMode::Replace };
    let paths: Vec<PathBuf> = paths.into_iter().map(PathBuf::from).collect();

    let options = ImportOptions { max_skipped_samples: 1_000_000, ..ImportOptions::new(mode, 1 << 24) };
    let start_time = Instant::now();
    let import = match import_files(&paths, &options, &|_| {}) {
        Ok(import) => import,
        Err(error) => {
            eprintln!("refused: {error}");
            return Ok(ExitCode::FAILURE);
        }
    };
    let seconds = start_time.elapsed().as_secs_f64();

    if !has_flag("--quiet") {
        print_changes(&import.changes)?;
    }
    import.skipped.iter().for_each(|entry| eprintln!("{entry}"));
    let (change_count, duplicate_count) = (import.changes.len(), import.duplicate_count);
    eprintln!("{change_count} changes, {duplicate_count} duplicates, {} skipped, {seconds:.2} s", import.skipped_count);
    Ok(ExitCode::SUCCESS)
}

fn print_changes(changes: &[Change]) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    for change in changes {
        match change {
            Change::Upsert(record) => {
                writeln!(
                    output,
                    "upsert {} {:?} {}",
                    hex::encode(record.hash()),
                    record.threat_type(),
                    record.detail()
                )?;
            }
            Change::Delete(hash) => writeln!(output, "delete {}", hex::encode(hash))?,
        }
    }
    output.flush()
}
