//! Runs commands against a temporary cluster directory.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use blindlist_launcher::LocalCluster;
use blindlist_service::OWNER_VARIABLE;
use serde_json::Value;
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(120);
/// The sending threads of a cluster take most of a core, at real-time priority if that is permitted, and a test may
/// run two generations. One test per CPU, which is Cargo's default, would leave the scans no time.
const CPUS_PER_TEST: usize = 4;

static PERMIT_COUNT: Mutex<usize> = Mutex::new(0);
static PERMIT_RELEASED: Condvar = Condvar::new();

/// The right of one test to run clusters.
struct Permit;

impl Permit {
    fn acquire() -> Self {
        let limit = std::thread::available_parallelism().map_or(1, |count| count.get().div_ceil(CPUS_PER_TEST));
        *PERMIT_RELEASED.wait_while(PERMIT_COUNT.lock().unwrap(), |count| *count >= limit).unwrap() += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *PERMIT_COUNT.lock().unwrap() -= 1;
        PERMIT_RELEASED.notify_one();
    }
}

/// Blocks until the calling test has CPUs for its clusters. It keeps them until its thread ends.
pub fn reserve_cpus() {
    thread_local!(static PERMIT: Permit = Permit::acquire());
    PERMIT.with(|_| ());
}

/// The result of one command.
#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    #[track_caller]
    pub fn expect_exit_code(self, expected: i32) -> Self {
        assert_eq!(self.exit_code, Some(expected), "stdout: {:.2000}\nstderr: {}", self.stdout, self.stderr);
        self
    }

    /// Expects exit code 2, no result, and `expected` in the message.
    #[track_caller]
    pub fn expect_error(self, expected: &str) {
        let outcome = self.expect_exit_code(2);
        assert!(outcome.stdout.is_empty() && outcome.stderr.contains(expected), "expected {expected:?}: {outcome:?}");
    }

    pub fn parse_lines(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// Returns a command whose background processes end with this test process at the latest.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_blindlist"));
    command.args(arguments.split_whitespace()).env(OWNER_VARIABLE, std::process::id().to_string());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

pub fn run_command(command: &mut Command, input: &[u8]) -> Outcome {
    let mut child = command.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    });
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    Outcome { exit_code: output.status.code(), stdout, stderr }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the processes whose command line mentions `directory`.
pub fn find_processes(directory: &Path) -> Vec<String> {
    let command_lines =
        std::fs::read_dir("/proc").unwrap().filter_map(|entry| std::fs::read(entry.ok()?.path().join("cmdline")).ok());
    let command_lines = command_lines.map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    command_lines.filter(|line| line.contains(directory.to_str().unwrap())).collect()
}

/// A working directory for commands, and a cluster directory inside it that is stopped on drop.
pub struct Fixture {
    pub root: TempDir,
    pub cluster_directory: PathBuf,
}

impl Fixture {
    pub fn new() -> Self {
        reserve_cpus();
        let root = tempfile::tempdir().unwrap();
        // Longer than a Unix socket address, and with a space.
        let cluster_directory = root.path().join(format!("{} cluster", "long-name-".repeat(12)));
        Self { root, cluster_directory }
    }

    /// Runs `cluster up` with `options`.
    pub fn start_cluster(options: &str) -> Self {
        let fixture = Self::new();
        fixture.run(&format!("cluster up {options}")).expect_exit_code(0);
        fixture
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        let path = self.root.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }

    /// Returns the command with `arguments` and `--dir`.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command.arg("--dir").arg(&self.cluster_directory).current_dir(self.root.path());
        command
    }

    pub fn run(&self, arguments: &str) -> Outcome {
        run_command(&mut self.create_command(arguments), b"")
    }

    /// Runs a command that must succeed and print one JSON object.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run(arguments).expect_exit_code(0).stdout).unwrap()
    }

    /// Returns the `status` of each of the space-separated `urls`.
    pub fn check_urls(&self, urls: &str) -> Vec<String> {
        let reports = self.run(&format!("check --json {urls}")).parse_lines();
        reports
            .iter()
            .map(|report| report.get("reason").unwrap_or(&report["status"]).as_str().unwrap().to_owned())
            .collect()
    }

    pub fn open_cluster(&self) -> LocalCluster {
        LocalCluster::open(&self.cluster_directory).unwrap()
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if let Ok(cluster) = LocalCluster::open(&self.cluster_directory) {
            if std::thread::panicking() {
                eprintln!("{}", serde_json::to_string(&cluster.get_status()).unwrap());
            }
            cluster.stop_all().unwrap();
        }
    }
}
