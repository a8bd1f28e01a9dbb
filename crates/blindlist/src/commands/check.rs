//! `check`: link checks through the running agent.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::process::ExitCode;
use std::sync::mpsc::{channel, sync_channel};

use anyhow::{Context, Result};
use blindlist_api::agent_api::CheckStream;
use blindlist_client::{CheckReport, CheckStatus, RefusalCode};
use blindlist_feed::{list_url_columns, read_url_lines};

use super::selection::AgentSelection;
use crate::output::{escape_text, print_json, print_line};

const READ_AHEAD_COUNT: usize = 256;
const LISTED_COLUMN_REASON: &str = "invalid_url: the line may have several columns, and one is listed; pass one \
                                    URL per line, or this one as an argument";

#[derive(clap::Args)]
#[command(
    after_help = "Exit codes: 0 none listed, 1 some listed, 2 usage error, 3 some refused (even if others are listed)"
)]
pub struct Arguments {
    #[command(flatten)]
    agent: AgentSelection,
    /// Print one JSON object per URL
    #[arg(long)]
    json: bool,
    /// The URLs; - reads one per line from stdin, which other users cannot see in the process list
    #[arg(required = true, value_name = "URL")]
    urls: Vec<OsString>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let file = arguments.agent.read_agent_file()?;
    let (sender, receiver) = sync_channel(READ_AHEAD_COUNT);
    let (count_sender, column_counts) = channel();
    let input_thread = std::thread::spawn(move || {
        let send_urls = |url: Vec<u8>, columns: Vec<Vec<u8>>| {
            count_sender.send(columns.len()).map_err(io::Error::other)?;
            [url].into_iter().chain(columns).try_for_each(|url| sender.send(url).map_err(io::Error::other))
        };
        let send_line = |line: Vec<u8>| {
            let text = String::from_utf8_lossy(line.trim_ascii());
            let columns = list_url_columns(&text).into_iter().map(Vec::from).collect();
            send_urls(line, columns)
        };
        arguments.urls.into_iter().try_for_each(|url| match url == "-" {
            true => read_url_lines(io::stdin().lock())?.try_for_each(|line| send_line(line?)),
            false => send_urls(url.into_vec(), Vec::new()),
        })
    });
    let mut exit_code = 0;
    let mut reports = CheckStream::new(&file.api_socket, receiver);
    while let Some(report) = reports.next() {
        let report = reports.by_ref().take(column_counts.recv()?).fold(report, merge_column_report);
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

/// Refuses a `line` that is not listed as one URL, unless its `column` is not listed either.
fn merge_column_report(line: CheckReport, column: CheckReport) -> CheckReport {
    let suspicion = column.get_suspicion().merge(line.get_suspicion());
    let refusal = match column.status {
        _ if line.status != CheckStatus::NotListed || column.code == Some(RefusalCode::InvalidUrl) => {
            line.code.zip(line.reason.clone())
        }
        CheckStatus::NotListed => None,
        CheckStatus::Listed => Some((RefusalCode::InvalidUrl, LISTED_COLUMN_REASON.to_owned())),
        CheckStatus::Refused => column.code.zip(column.reason),
    };
    match refusal {
        Some((code, reason)) => CheckReport::from_refusal(line.url, code, reason, suspicion),
        None => line,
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
    notes.extend(report.suspected.then(|| match (report.verified_threat_type, report.threat_type) {
        (Some(threat_type), _) => format!("suspected, verified as {threat_type}"),
        (None, Some(threat_type)) => format!("suspected {threat_type}"),
        (None, None) => "suspected".to_owned(),
    }));
    notes.extend(report.reason.clone());
    escape_text(&format!("{verdict:<10}  {}  ({})", report.url, notes.join("; ")))
}
