//! The `audit` command.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use crate::{AuditError, AuditOptions, Capture, Report, render_plot};

/// Check from packet captures that every link carries the same count and bytes in every tick.
///
/// Exit status: 0 constant; 1 violated; 3 more missing ticks or inconclusive links than accepted.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct AuditArgs {
    /// pcap or pcapng files, which together hold each packet once.
    #[arg(required = true, value_name = "FILE")]
    pub captures: Vec<PathBuf>,
    /// A frontend's public address. Its links start at admission and end with the lease. Repeatable.
    #[arg(long, value_name = "IP:PORT")]
    pub public_address: Vec<SocketAddr>,
    /// Treat a missing tick as a violation, for a run in which no process was paused or killed.
    #[arg(long)]
    pub strict: bool,
    /// Accept this many missing ticks over all links. A capture cannot tell them from a paused or dead sender.
    #[arg(long, default_value_t = 0, value_name = "COUNT", conflicts_with = "strict")]
    pub max_missing_ticks: u64,
    /// Accept this many links with too few ticks to be measured.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub max_inconclusive_links: u64,
    /// Print JSON in place of the table.
    #[arg(long)]
    pub json: bool,
    /// Write an SVG chart of bytes per tick over time.
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
    /// A CSV file with the columns unix_seconds,lookups_per_second, to draw above the links.
    #[arg(long, value_name = "FILE", requires = "plot")]
    pub load: Option<PathBuf>,
}

/// Audits the captures of `args` and prints the report to `output`. `options` holds what the caller knows besides.
pub fn run_audit(args: &AuditArgs, mut options: AuditOptions, output: &mut dyn Write) -> Result<Report, AuditError> {
    options.public_addresses.extend(&args.public_address);
    options.is_strict |= args.strict;
    (options.max_missing_ticks, options.max_inconclusive_links) = (args.max_missing_ticks, args.max_inconclusive_links);
    if let Some(path) = &args.plot {
        add_path(path, check_plot_path(path))?;
    }
    let mut capture = Capture::default();
    for path in &args.captures {
        let file = add_path(path, File::open(path))?;
        add_path(path, capture.read_packets(file).map_err(io::Error::other))?;
    }
    let report = Report::new(capture, &options);
    if let Some(path) = &args.plot {
        let load = args.load.as_deref().map(|path| add_path(path, read_load(path))).transpose()?;
        add_path(path, fs::write(path, render_plot(&report, &load.unwrap_or_default())))?;
    }
    let result = if args.json {
        serde_json::to_writer(&mut *output, &report).map_err(io::Error::from).and_then(|()| writeln!(output))
    } else {
        write!(output, "{report}")
    };
    add_path(Path::new("standard output"), result).map(|()| report)
}

/// Refuses to replace a file other than a chart: `--plot *.pcap` would overwrite the first capture.
fn check_plot_path(path: &Path) -> io::Result<()> {
    let mut start = Vec::new();
    if path.is_file() {
        File::open(path)?.take(1).read_to_end(&mut start)?;
    }
    match start[..] {
        [] | [b'<'] => Ok(()),
        _ => Err(io::Error::other("--plot names an existing file that is not an SVG chart")),
    }
}

fn read_load(path: &Path) -> io::Result<Vec<(f64, f64)>> {
    Ok(csv::Reader::from_path(path)?.deserialize().collect::<Result<_, _>>()?)
}

fn add_path<T>(path: &Path, result: io::Result<T>) -> Result<T, AuditError> {
    result.map_err(|source| AuditError::File { path: path.to_owned(), source })
}
