//! The output of `cluster status`.

use anyhow::Result;
use blindlist_launcher::{ClusterStatus, ProcessStatus};
use blindlist_service::ProcessState;

use crate::output::{print_json, print_line};

pub fn print_status(status: &ClusterStatus, is_json: bool) -> Result<()> {
    if is_json {
        return print_json(status);
    }
    print_line(format_args!("saved version: {}", format_optional(status.saved_version)))?;
    print_row(["PROCESS", "STATE", "VERSION", "PID", "ADDRESS", "MANAGEMENT"].map(String::from))?;
    status.nodes.iter().try_for_each(|node| {
        print_row([
            node.name.to_string(),
            describe_state(node),
            format_optional(node.report.as_ref().and_then(|report| report.health.version)),
            format_optional(node.pid),
            format_optional(node.address),
            node.management_address.to_string(),
        ])
    })
}

fn print_row([name, state, version, pid, address, management]: [String; 6]) -> Result<()> {
    print_line(format_args!("{name:<14} {state:<12} {version:>7} {pid:>8}  {address:<21} {management}"))
}

fn describe_state(node: &ProcessStatus) -> String {
    match &node.report {
        Some(report) if report.is_partitioned => "partitioned".into(),
        Some(report) if report.health.is_ready => "ready".into(),
        Some(_) => "not ready".into(),
        None if node.state == ProcessState::Running => "unresponsive".into(),
        None => node.state.to_string(),
    }
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}
