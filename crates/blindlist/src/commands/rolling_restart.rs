//! `rolling-restart`: restarts one host after another, each as soon as it is safe to stop.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use blindlist_protocol::NodeId;

use super::node_reports::{NodeReports, POLL_INTERVAL};
use super::selection::NodeSelection;
use crate::output::{print_line, print_progress};

#[derive(clap::Args)]
#[command(after_help = "Exit codes: 0 every host has restarted, 1 it stopped at a host, 2 usage error.")]
pub struct Arguments {
    /// A site directory or a cluster directory
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// A shell command that restarts the nodes $BLINDLIST_NODES on the host $BLINDLIST_HOST
    /// [default for a loopback cluster: restart them from this executable]
    #[arg(long)]
    command: Option<String>,
    /// The longest wait for a host to be safe to stop, and again for its nodes to be ready
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    timeout: u32,
    #[command(flatten)]
    selection: NodeSelection,
}

/// Nodes of one host that restart together.
struct RestartStep {
    host: String,
    nodes: BTreeSet<NodeId>,
}

impl RestartStep {
    fn join_names(&self) -> String {
        self.nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(" ")
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let reports = NodeReports::query_nodes(&arguments.dir)?;
    ensure!(
        reports.is_loopback_cluster || arguments.command.is_some(),
        "{} is not a loopback cluster; --command must restart the nodes of a host",
        arguments.dir.display()
    );
    let selected = arguments.selection.resolve(&reports.list_hosts())?;
    let selected = selected.unwrap_or_else(|| reports.nodes.iter().map(|node| node.node).collect());
    let steps = list_steps(&reports, &selected);
    for (index, step) in steps.iter().enumerate() {
        let description = format!("{} on {}", step.join_names(), step.host);
        print_progress(format_args!("step {} of {}: {description}", index + 1, steps.len()));
        if let Err(error) = arguments.run_step(step) {
            print_progress(format_args!("stopped at {description}: {error:#}"));
            return Ok(ExitCode::FAILURE);
        }
        print_line(format_args!("restarted {description}"))?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns a step for each host with selected nodes, or for each such node if all share one machine.
fn list_steps(reports: &NodeReports, selected: &BTreeSet<NodeId>) -> Vec<RestartStep> {
    let mut steps = BTreeMap::<_, BTreeSet<_>>::new();
    for (node, host) in reports.list_hosts().into_iter().filter(|(node, _)| selected.contains(node)) {
        steps.entry((host, reports.is_loopback_cluster.then_some(node))).or_default().insert(node);
    }
    steps.into_iter().map(|((host, _), nodes)| RestartStep { host: host.to_owned(), nodes }).collect()
}

impl Arguments {
    fn run_step(&self, step: &RestartStep) -> Result<()> {
        // Two commands would otherwise act on the same verdict.
        let directory = File::open(&self.dir)?;
        self.poll_condition("not safe to stop", || {
            Ok(directory
                .try_lock()
                .err()
                .map(|error| format!("cannot lock --dir against another rolling-restart: {error}")))
        })?;
        self.wait_until("not safe to stop", |reports| reports.create_checker().check_restart_safety(&step.nodes))?;
        let restart_time = Instant::now();
        self.restart_nodes(step)?;
        self.wait_until("not back", |reports| {
            step.nodes.iter().find_map(|&node| match reports.find_report(node) {
                None => Some(format!("{node} does not respond")),
                Some(report) if u128::from(report.traffic.uptime_ms) > restart_time.elapsed().as_millis() => {
                    Some(format!("{node} has not restarted"))
                }
                Some(report) => (!report.health.is_ready).then(|| format!("{node} is {}", report.health)),
            })
        })
    }

    fn restart_nodes(&self, step: &RestartStep) -> Result<()> {
        #[cfg(feature = "tools")]
        if self.command.is_none() {
            let names: Vec<_> = step.nodes.iter().map(|&node| node.into()).collect();
            let cluster = blindlist_launcher::LocalCluster::open(&self.dir)?;
            cluster.stop_processes(&names)?;
            return Ok(cluster.start_processes(&names).map(drop)?);
        }
        let script = self.command.as_ref().context("expected --command")?;
        let mut command = Command::new("sh");
        command.arg("-c").arg(script).env("BLINDLIST_HOST", &step.host).env("BLINDLIST_NODES", step.join_names());
        let status = command.stdout(Stdio::from(std::io::stderr())).status().context("cannot run sh")?;
        ensure!(status.success(), "--command ended with {status}");
        Ok(())
    }

    /// Queries the nodes until `get_unmet_condition` returns `None`, for at most `--timeout`.
    fn wait_until(
        &self,
        failure: &str,
        mut get_unmet_condition: impl FnMut(&NodeReports) -> Option<String>,
    ) -> Result<()> {
        self.poll_condition(failure, || Ok(get_unmet_condition(&NodeReports::query_nodes(&self.dir)?)))
    }

    fn poll_condition(
        &self,
        failure: &str,
        mut get_unmet_condition: impl FnMut() -> Result<Option<String>>,
    ) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(self.timeout.into());
        while let Some(unmet_condition) = get_unmet_condition()? {
            ensure!(Instant::now() < deadline, "{failure} after {} s: {unmet_condition}", self.timeout);
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}
