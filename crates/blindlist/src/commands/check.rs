//! `check`: link checks through the running agent.

use std::ffi::OsString;
use std::io::{self, BufRead, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{SyncSender, sync_channel};

use anyhow::{Context, Result};
use blindlist_client::{CheckReport, CheckStatus};
use blindlist_cluster::agent_api::CheckStream;
use blindlist_cluster::config::AgentFile;
use blindlist_cluster::{LocalCluster, ProcessName};
use blindlist_url::MAX_URL_BYTES;

use crate::output::{escape_text, print_json, print_line};

const READ_AHEAD_COUNT: usize = 256;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(clap::Args)]
#[command(
    after_help = "Exit codes: 0 none listed, 1 some listed, 2 usage error, 3 some refused (even if others are listed)"
)]
pub struct Arguments {
    #[command(flatten)]
    agent: AgentArguments,
    /// Print one JSON object per URL
    #[arg(long)]
    json: bool,
    /// The URLs; - reads one per line from stdin
    #[arg(required = true, value_name = "URL")]
    urls: Vec<OsString>,
}

/// Selects an agent.
#[derive(clap::Args)]
pub struct AgentArguments {
    /// The cluster directory
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The configuration file of an agent on this machine, instead of --dir
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    config: Option<PathBuf>,
}

impl AgentArguments {
    pub fn read_agent_file(self) -> Result<AgentFile> {
        let config_path = match &self.dir {
            Some(directory) => LocalCluster::open(directory)?.get_config_path(ProcessName::Agent),
            None => self.config.context("expected --dir or --config")?,
        };
        AgentFile::read(&config_path).context("no agent is configured")
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let file = arguments.agent.read_agent_file()?;
    let (sender, receiver) = sync_channel(READ_AHEAD_COUNT);
    let input_thread = std::thread::spawn(move || {
        arguments.urls.into_iter().try_for_each(|url| match url == "-" {
            true => send_lines(io::stdin().lock(), &sender),
            false => sender.send(url.into_vec()).map_err(io::Error::other),
        })
    });
    let mut exit_code = 0;
    for report in CheckStream::new(&file.api_socket, receiver) {
        exit_code = exit_code.max(match report.status {
            CheckStatus::NotListed => 0,
            CheckStatus::Listed => 1,
            CheckStatus::Refused => 3,
        });
        if arguments.json { print_json(&report) } else { print_line(describe_report(&report)) }?;
    }
    input_thread.join().expect("reading the input does not panic").context("cannot read stdin")?;
    Ok(exit_code.into())
}

/// Sends each line that is not blank. An overlong line is cut to a size that the agent still refuses.
fn send_lines(mut input: impl BufRead, urls: &SyncSender<Vec<u8>>) -> io::Result<()> {
    let max_size = MAX_URL_BYTES + BYTE_ORDER_MARK.len() + "\r\n".len();
    loop {
        let mut line = Vec::new();
        let size = input.by_ref().take(max_size as u64).read_until(b'\n', &mut line)?;
        if size == 0 {
            return Ok(());
        }
        let is_cut = size == max_size && !line.ends_with(b"\n");
        if is_cut {
            input.skip_until(b'\n')?;
        }
        let url = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&line);
        let url = url.strip_suffix(b"\n").unwrap_or(url);
        let url = url.strip_suffix(b"\r").unwrap_or(url);
        if is_cut || !url.trim_ascii().is_empty() {
            urls.send(url.to_vec()).map_err(io::Error::other)?;
        }
    }
}

/// Returns one line for a terminal: the verdict, the URL, and the matches or the reason.
pub fn describe_report(report: &CheckReport) -> String {
    let verdict = match report.status {
        CheckStatus::Listed => "LISTED",
        CheckStatus::NotListed => "not listed",
        CheckStatus::Refused => "REFUSED",
    };
    let mut notes = Vec::from_iter(report.version.map(|version| format!("version {version}")));
    notes.extend(report.matches.iter().map(|found| match found.detail.as_str() {
        "" => format!("{} by {}", found.threat_type, found.expression),
        detail => format!("{} by {}: {detail}", found.threat_type, found.expression),
    }));
    notes.extend(report.suspected.then(|| "suspected".to_owned()).into_iter().chain(report.reason.clone()));
    escape_text(&format!("{verdict:<10}  {}  ({})", report.url, notes.join("; ")))
}
