//! `status`: every node of a site or of a local cluster, and whether it is safe to restart.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindlist_api::ProcessName;
use blindlist_api::management::NotReadyCause;
use blindlist_deploy::reports::{RoleReport, StatusReport};
use blindlist_protocol::NodeId;
use blindlist_runtime::read_clock;
use serde::Serialize;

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
    /// Whether the node runs other link profiles than the site has.
    is_outdated: bool,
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
        let loaded = Option::as_ref(&report).and_then(|report: &StatusReport| report.details.process.as_server());
        NodeStatus {
            is_outdated: loaded
                .zip(reports.profile_listing)
                .is_some_and(|(server, expected)| server.link_profiles != expected),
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
        print_line(format!("{name:<14} {host:<12} {state:<11} {version:>15}  {restart:<7} {notes}").trim_end())
    };
    print_row(["NODE", "HOST", "STATE", "VERSION", "RESTART", "NOTES"])?;
    for status in &overview.nodes {
        let version = status.report.as_ref().and_then(|report| report.health.version);
        let mut notes = status.report.as_ref().map(describe_details).unwrap_or_default();
        notes.extend(
            status.is_outdated.then(|| "reload it for the link profiles, or restart it if its group has moved".into()),
        );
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
        Some(_) if status.is_outdated => "outdated",
        Some(report) if report.health.is_ready => "ready",
        Some(_) => "not ready",
        None => "no response",
    }
}

fn describe_details(report: &StatusReport) -> Vec<String> {
    let mut notes = Vec::from_iter(report.health.cause.map(|cause| cause.to_string()));
    if let Some(server) = report.details.process.as_server() {
        let (now, backlog_bytes) = (read_clock().unix_seconds, server.role.get_lane_backlog_bytes());
        notes.extend(describe_role(&server.role, report.health.cause));
        notes.extend(server.role.get_issue_time().map(|time| format!("list age {} s", now.saturating_sub(time))));
        notes.extend((backlog_bytes > 0).then(|| format!("lane backlog {backlog_bytes} bytes")));
        let valid_seconds = server.delegation_not_after.checked_sub(now);
        notes.extend(valid_seconds.map(|seconds| format!("key valid {} d", seconds / (24 * 3600))));
    }
    notes.push(format!("release {}", report.details.release));
    notes
}

fn describe_role(role: &RoleReport, cause: Option<NotReadyCause>) -> Vec<String> {
    let conflict = role.get_replica().and_then(|replica| replica.history_conflict);
    let mut notes = Vec::from_iter(conflict.map(|conflict| conflict.to_string()));
    match role {
        RoleReport::Frontend(report) => {
            notes.push(format!("{}/{} clients", report.lease_count, report.lease_capacity));
            notes.push(format!("{} spare workers", report.spare_shard_count));
            notes.push(format!("directory {}", report.directory.serial));
            notes.extend(
                (report.link_profile.serial > 0).then(|| format!("link profile {}", report.link_profile.serial)),
            );
            notes.extend((!report.directory.has_own_group).then(|| "not in the directory".to_owned()));
        }
        RoleReport::Worker(_) => {}
        RoleReport::Store(status) => {
            notes.extend((!status.is_voter).then(|| "does not vote yet".to_owned()));
            let awaited_store = status.awaited_stores.iter().find(|(_, is_awaited)| **is_awaited);
            notes.extend(awaited_store.map(|(store, _)| format!("start {store}, with its own or an empty disk")));
            notes.extend(status.replica.is_backfilling.then(|| "fetching retained versions".to_owned()));
            notes.extend(status.vote_refusal.iter().map(|reason| format!("does not vote for the new table: {reason}")));
            notes.extend(status.required_worker_lane_bytes.map(|size| format!("raise worker_lane_bytes to {size}")));
            let ignored_peers = status.replica.peers.iter().filter(|peer| peer.has_other_history);
            notes.extend(ignored_peers.map(|peer| format!("{} has another history", peer.node)));
            let is_unreported = !status.is_vouching && cause != Some(NotReadyCause::NotVouching);
            notes.extend(is_unreported.then(|| NotReadyCause::NotVouching.to_string()));
        }
        RoleReport::Publisher { status, sources } => {
            notes.extend(status.is_following.then(|| "standby".to_owned()));
            notes.extend(sources.describe_faults());
            let entries = &sources.held_entries;
            notes.extend(entries.first().map(|first| format!("{} held entries ({first})", entries.len())));
        }
    }
    notes
}
