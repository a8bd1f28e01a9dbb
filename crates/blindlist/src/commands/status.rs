//! `status`: every node of a site or of a local cluster, and whether it is safe to restart.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindlist_api::ProcessName;
use blindlist_api::management::{NotReadyCause, StatusReport};
use blindlist_protocol::NodeId;
use blindlist_runtime::read_clock;
use blindlist_sources::FeedsReport;
use serde::{Deserialize, Serialize};

use super::node_reports::{NodeReport, NodeReports, POLL_INTERVAL};
use super::selection::NodeSelection;
use crate::output::{escape_text, print_json, print_line};

#[derive(clap::Args)]
#[command(after_help = "Exit codes: 0 every node is ready, 1 some node is not, 2 usage error.\n\
                        With a selection: 0 the selected nodes may stop together now, 1 they may not.")]
pub struct Arguments {
    /// A site directory or a cluster directory
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Repeat the query for up to this long, until the exit code would be 0
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u32,
    #[command(flatten)]
    selection: NodeSelection,
}

#[derive(Serialize)]
struct NodeStatus {
    #[serde(skip)]
    node: NodeId,
    name: ProcessName,
    host: String,
    is_safe_to_restart: bool,
    restart_obstacle: Option<String>,
    report: Option<StatusReport>,
}

#[derive(Serialize)]
struct Overview {
    generation: u32,
    /// Whether the exit code is 0.
    is_ok: bool,
    summary: String,
    nodes: Vec<NodeStatus>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let deadline = Instant::now() + Duration::from_secs(arguments.wait.into());
    let mut overview = create_overview(&arguments)?;
    while !overview.is_ok && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
        overview = create_overview(&arguments)?;
    }
    if arguments.json { print_json(&overview) } else { print_overview(&overview) }?;
    Ok(u8::from(!overview.is_ok).into())
}

fn create_overview(arguments: &Arguments) -> Result<Overview> {
    let reports = NodeReports::query_nodes(&arguments.dir)?;
    let (generation, checker) = (reports.spec.generation.number, reports.create_checker());
    let selected = arguments.selection.resolve(&reports.list_hosts())?;
    let create_status = |NodeReport { node, host, report }| {
        let restart_obstacle = checker.check_restart_safety(&BTreeSet::from([node]));
        NodeStatus {
            node,
            name: node.into(),
            host,
            is_safe_to_restart: restart_obstacle.is_none(),
            restart_obstacle,
            report,
        }
    };
    let mut nodes: Vec<_> = reports.nodes.into_iter().map(create_status).collect();
    let (is_ok, summary) = match selected {
        Some(selected) => {
            nodes.retain(|status| selected.contains(&status.node));
            match checker.check_restart_safety(&selected) {
                Some(obstacle) => (false, format!("not safe to stop: {obstacle}")),
                None => (true, "safe to stop".to_owned()),
            }
        }
        None => {
            let ready_count = nodes.iter().filter(|status| describe_state(status) == "ready").count();
            (ready_count == nodes.len(), format!("{ready_count} of {} nodes are ready", nodes.len()))
        }
    };
    Ok(Overview { generation, is_ok, summary, nodes })
}

fn print_overview(overview: &Overview) -> Result<()> {
    let print_row = |[name, host, state, version, restart, notes]: [&str; 6]| {
        print_line(format!("{name:<14} {host:<12} {state:<11} {version:>7}  {restart:<7} {notes}").trim_end())
    };
    print_row(["NODE", "HOST", "STATE", "VERSION", "RESTART", "NOTES"])?;
    for status in &overview.nodes {
        let version = status.report.as_ref().and_then(|report| report.health.version);
        let mut notes = status.report.as_ref().map(describe_details).unwrap_or_default();
        notes.extend(status.restart_obstacle.clone());
        print_row([
            &status.name.to_string(),
            &status.host,
            describe_state(status),
            &version.map_or_else(|| "-".into(), |version| version.to_string()),
            if status.is_safe_to_restart { "safe" } else { "UNSAFE" },
            &escape_text(&notes.join("; ")),
        ])?;
    }
    print_line(format_args!("generation {}: {}", overview.generation, overview.summary))
}

fn describe_state(status: &NodeStatus) -> &'static str {
    match &status.report {
        Some(report) if report.health.is_ready => "ready",
        Some(_) => "not ready",
        None => "no response",
    }
}

fn describe_details(report: &StatusReport) -> Vec<String> {
    let now = read_clock().unix_seconds as i64;
    let get_number = |pointer: &str| report.find_detail(pointer)?.as_i64();
    let is_draining = report.find_detail("/directory/has_own_group").is_some_and(|value| value == false);
    let mut awaited_stores = report.details["awaited_stores"].as_object().into_iter().flatten();
    let notes = [
        report.health.cause.map(|cause| cause.to_string()),
        get_number("/lease_count")
            .zip(get_number("/lease_capacity"))
            .map(|(used, all)| format!("{used}/{all} clients")),
        get_number("/spare_shard_count").map(|count| format!("{count} spare workers")),
        get_number("/directory/serial").map(|serial| format!("directory {serial}")),
        is_draining.then(|| "not in the directory".to_owned()),
        (report.details["is_voter"] == false).then(|| "does not vote yet".to_owned()),
        awaited_stores
            .find(|(_, is_awaited)| **is_awaited == true)
            .map(|(store, _)| format!("start {store}, with its own or an empty disk")),
        (report.details["is_vouching"] == false && report.health.cause != Some(NotReadyCause::NotVouching))
            .then(|| "does not vouch".to_owned()),
        get_number("/issue_time").map(|time| format!("list age {} s", now.saturating_sub(time))),
        get_number("/lane_backlog_bytes").filter(|&size| size > 0).map(|size| format!("lane backlog {size} bytes")),
        get_number("/delegation_not_after")
            .filter(|&time| time >= now)
            .map(|time| format!("key valid {} d", time.saturating_sub(now) / (24 * 3600))),
        report.details["release"].as_str().map(|release| format!("release {release}")),
    ];
    let sources = FeedsReport::deserialize(&report.details["sources"]).unwrap_or_default();
    let held_note =
        sources.held_entries.first().map(|first| format!("{} held entries ({first})", sources.held_entries.len()));
    notes.into_iter().flatten().chain(sources.describe_faults()).chain(held_note).collect()
}
