//! A three-party deployment that only the `sh` blocks of the manual create and change.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use blindlist_api::management::fetch_status;
use blindlist_deploy::config::read_toml;
use blindlist_deploy::reports::StatusReport;
use blindlist_launcher::find_free_ports;
use blindlist_protocol::ClientConfig;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Outcome, create_command, reserve_cpus, run_command, wait_until};
use crate::load::Additions;

const MANUAL: &str = concat!(include_str!("../../../../docs/operations.md"), include_str!("../../../../docs/keys.md"));
/// Two deployments, each with up to two cells.
const PORT_COUNT: usize = 80;
/// Replaces the manual's `plan` by one of profile `small`, whose short tick keeps the tests quick.
pub const SMALL_PLAN: &str = include_str!("small_plan.sh");

/// Returns the first `sh` block after `heading`.
pub fn get_commands(heading: &str) -> &'static str {
    let (_, rest) = MANUAL.split_once(&format!("# {heading}\n")).unwrap_or_else(|| panic!("no heading {heading:?}"));
    rest.split_once("```sh\n").and_then(|(_, block)| block.split_once("```")).unwrap().0
}

pub struct Rehearsal {
    root: TempDir,
    pub port: u16,
    spec_options: &'static str,
    pub additions: Mutex<Additions>,
}

impl Rehearsal {
    /// Creates an empty directory.
    pub fn new(spec_options: &'static str) -> Self {
        reserve_cpus();
        let root = tempfile::tempdir().unwrap();
        Self { root, port: find_free_ports(PORT_COUNT).unwrap(), spec_options, additions: Mutex::default() }
    }

    /// Creates all keys and files, and starts nothing.
    pub fn configure(spec_options: &'static str) -> Self {
        let rehearsal = Self::new(spec_options);
        let configure_operators = "send_files publisher publisher-{root,addresses,generation}.toml
                                   for party in a b; do blindlist init push --dir $party/g1; done";
        rehearsal
            .run_script(&[SMALL_PLAN, get_commands("Create the sites"), configure_operators].concat())
            .expect_exit_code(0);
        rehearsal
    }

    /// Starts all servers and the agent.
    pub fn start(spec_options: &'static str) -> Self {
        Self::start_from_plan(SMALL_PLAN, spec_options)
    }

    /// Like [`start`](Self::start), with a pool of three workers and three frontend groups at each operator.
    pub fn start_pool() -> Self {
        let plan = SMALL_PLAN
            .replace(", '$party-worker-3'", ", '$party-frontend-3', '$party-frontend-4'")
            .replace(", '$party-worker-4'", "")
            .replace(", '$party-worker-5'", ", '$party-frontend-2', '$party-frontend-5'");
        Self::start_from_plan(
            &plan,
            "--pool-workers 3 --set settings.groups_per_cell=3 --set settings.leases_per_group=4",
        )
    }

    /// Like [`start`](Self::start), with the plan that `plan_script` writes.
    pub fn start_from_plan(plan_script: &str, spec_options: &'static str) -> Self {
        let rehearsal = Self::new(spec_options);
        rehearsal.run_script(plan_script).expect_exit_code(0);
        rehearsal.run_sections(&["Create the sites", "Sign the first version", "Start the servers", "Start an agent"]);
        wait_until("the agent is ready", || {
            rehearsal.find_agent_report(1).is_some_and(|report| report.health.is_ready)
        });
        rehearsal
    }

    pub fn get_path(&self, path: &str) -> PathBuf {
        self.root.path().join(path)
    }

    /// Runs `script` in a new shell, which stops at the first failure.
    pub fn run_script(&self, script: &str) -> Outcome {
        let template = create_command("");
        let binary_directory = Path::new(template.get_program()).parent().unwrap();
        let mut command = Command::new("bash");
        let script = [get_commands("Set up the shell"), script].concat();
        command.args(["-euo", "pipefail", "-c", &script]);
        command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()));
        command.env("REHEARSAL", concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/rehearsal.sh"));
        command.env("PORT", self.port.to_string()).env("SPEC_OPTIONS", self.spec_options).env("BLINDLIST_LOG", "debug");
        let pipe = std::process::Stdio::piped;
        run_command(command.current_dir(self.root.path()).stdin(pipe()).stdout(pipe()).stderr(pipe()), b"")
    }

    #[track_caller]
    pub fn run_sections(&self, headings: &[&str]) -> Outcome {
        self.run_script(&headings.iter().copied().map(get_commands).collect::<String>()).expect_exit_code(0)
    }

    /// Runs `script`, and expects it to do its work except for the hosts or nodes in the `expected` message.
    #[track_caller]
    pub fn expect_partial_failure(&self, script: &str, expected: &str) {
        let outcome = self.run_script(script).expect_exit_code(1);
        assert!(outcome.stderr.contains(expected), "expected {expected:?}: {outcome:?}");
    }

    /// Returns the report of each node of the site `PARTY/SITE` that responds, by name.
    pub fn get_reports(&self, site: &str) -> BTreeMap<String, StatusReport> {
        let overview: Value = self.run_script(&format!("blindlist status --json --dir {site}")).parse_lines().remove(0);
        let nodes = overview["nodes"].as_array().unwrap().iter();
        let reports = nodes.filter_map(|node| serde_json::from_value::<StatusReport>(node["report"].clone()).ok());
        reports.map(|report| (report.name.to_string(), report)).collect()
    }

    /// Returns the process ID of each responding node of the first generation.
    pub fn get_process_ids(&self) -> BTreeMap<String, u32> {
        let reports = ["publisher/g1", "a/g1", "b/g1"].into_iter().flat_map(|site| self.get_reports(site));
        reports.map(|(name, report)| (name, report.pid)).collect()
    }

    /// Returns the management address of agent `number`. The manual's agent is 1.
    pub fn get_agent_address(&self, number: u8) -> SocketAddr {
        ([127, 0, 4, number], self.port).into()
    }

    pub fn find_agent_report(&self, number: u8) -> Option<StatusReport> {
        fetch_status(self.get_agent_address(number)).ok()
    }

    /// Starts a further agent in the directory `user{number}`, with the present client file and further `fields`.
    pub fn start_agent(&self, number: u8, fields: &str) {
        let script = format!(
            "mkdir user{number}
            cp publisher/g1/public/client.toml user{number}
            (sed s/127.0.4.1/127.0.4.{number}/ user/agent.toml; echo '{fields}') >user{number}/agent.toml
            start_process user{number}/run/agent agent --config user{number}/agent.toml"
        );
        self.run_script(&script).expect_exit_code(0);
        wait_until("the agent responds", || self.find_agent_report(number).is_some());
    }

    pub fn read_client_config(&self) -> ClientConfig {
        read_toml(&self.get_path("publisher/g1/public/client.toml")).unwrap()
    }

    /// Returns the text of every file whose path ends with `suffix`, by its path within the rehearsal.
    pub fn read_files(&self, suffix: &str) -> BTreeMap<String, String> {
        let paths = self.run_script(&format!("find * -type f -path '*{suffix}'")).expect_exit_code(0).stdout;
        paths.lines().map(|path| (path.to_owned(), std::fs::read_to_string(self.get_path(path)).unwrap())).collect()
    }
}

impl Drop for Rehearsal {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let script = "for site in {publisher,a,b}/g?; do blindlist status --dir $site || true; done
                          find . -name '*.log' -exec grep -H -m 5 -E 'WARN|ERROR|error:' {} +";
            eprintln!("{}", self.run_script(script).stdout);
        }
        self.run_script("stop_all");
    }
}
