//! Starting and stopping a cluster's processes, and fault injection.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use blindlist_api::ProcessName;
use blindlist_deploy::config::NodeFile;
use blindlist_deploy::durable_file::{PUBLIC_MODE, replace_file};
use blindlist_protocol::Role;
use blindlist_runtime::count_cpus;
use blindlist_service::{OWNER_VARIABLE, ProcessIdentity, ProcessState};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::{LocalCluster, poll_condition};
use crate::ClusterError;
use crate::error::wrap_file_error;

const TERMINATION_TIMEOUT: Duration = Duration::from_secs(10);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_TAIL_SIZE: u64 = 4096;

/// The contents of a pid file.
#[derive(Serialize, Deserialize)]
struct PidFile {
    #[serde(flatten)]
    process: ProcessIdentity,
    /// The size of the log file before this run.
    log_offset: u64,
}

impl LocalCluster {
    /// Starts each selected process that is not running, and returns their names.
    ///
    /// After an error, none of the processes that this call started is running.
    pub fn start_all(&self) -> Result<Vec<ProcessName>, ClusterError> {
        self.start_processes(&self.get_process_names())
    }

    /// Starts a process unless it is running. Does not wait until it is ready.
    pub fn start_process(&self, name: impl Into<ProcessName>) -> Result<(), ClusterError> {
        self.start_processes(&[name.into()]).map(drop)
    }

    /// Stops every selected process.
    pub fn stop_all(&self) -> Result<(), ClusterError> {
        self.stop_processes(&self.get_process_names())
    }

    /// Sends `SIGTERM` to `names`, then `SIGKILL` after a timeout, and waits until they have exited.
    pub fn stop_processes(&self, names: &[ProcessName]) -> Result<(), ClusterError> {
        for signal in [Signal::TERM, Signal::CONT] {
            names.iter().try_for_each(|&name| self.signal_process(name, signal))?;
        }
        self.wait_until_stopped(names, TERMINATION_TIMEOUT)
            .or_else(|_| names.iter().try_for_each(|&name| self.kill_process(name)))
    }

    /// Sends `SIGKILL` and waits until the process has exited.
    pub fn kill_process(&self, name: impl Into<ProcessName>) -> Result<(), ClusterError> {
        let name = name.into();
        self.signal_process(name, Signal::KILL)?;
        self.wait_until_stopped(&[name], KILL_TIMEOUT)
    }

    /// Sends `SIGSTOP`.
    pub fn pause_process(&self, name: impl Into<ProcessName>) -> Result<(), ClusterError> {
        self.signal_process(name.into(), Signal::STOP)
    }

    /// Sends `SIGCONT`.
    pub fn resume_process(&self, name: impl Into<ProcessName>) -> Result<(), ClusterError> {
        self.signal_process(name.into(), Signal::CONT)
    }

    /// Sends `SIGHUP`, which makes a process read its configuration again.
    pub fn reload_process(&self, name: impl Into<ProcessName>) -> Result<(), ClusterError> {
        self.signal_process(name.into(), Signal::HUP)
    }

    /// Kills a process and erases its data directory. It is not seeded again.
    pub fn wipe_process(&self, name: impl Into<ProcessName>) -> Result<(), ClusterError> {
        let name = name.into();
        self.kill_process(name)?;
        let path = self.get_data_directory(name);
        ignore_not_found(fs::remove_dir_all(&path)).map_err(wrap_file_error("remove", &path))
    }

    /// Makes a process discard all datagrams, or ends that. The setting outlasts a restart.
    pub fn set_partitioned(&self, name: impl Into<ProcessName>, is_partitioned: bool) -> Result<(), ClusterError> {
        let name = self.find_entry(name.into())?.name;
        let path = self.layout.get_run_file(name, "partitioned");
        let result =
            if is_partitioned { open_for_appending(&path).map(drop) } else { ignore_not_found(fs::remove_file(&path)) };
        result.map_err(wrap_file_error("change", &path))?;
        // A process that has no handler yet ignores `SIGURG`, and reads the file after it has installed one.
        self.signal_process(name, Signal::URG)
    }

    /// Returns the state of a process on this machine.
    pub fn get_state(&self, name: impl Into<ProcessName>) -> ProcessState {
        self.find_process(name.into()).map_or(ProcessState::Stopped, |process| process.get_state())
    }

    /// Fails, with the cause from the log, if a process is stopped.
    pub fn check_running(&self, name: impl Into<ProcessName>) -> Result<(), ClusterError> {
        let name = name.into();
        if self.get_state(name) != ProcessState::Stopped {
            return Ok(());
        }
        let log_path = self.get_log_path(name);
        let tail = self.read_pid_file(name).and_then(|file| read_log_tail(&log_path, file.log_offset).ok());
        let cause = tail.as_deref().and_then(find_exit_cause).unwrap_or("its log names no cause").to_owned();
        Err(ClusterError::Exited { name, cause, log_path })
    }

    pub(crate) fn find_process(&self, name: ProcessName) -> Option<ProcessIdentity> {
        self.read_pid_file(name).map(|file| file.process)
    }

    fn read_pid_file(&self, name: ProcessName) -> Option<PidFile> {
        serde_json::from_slice(&fs::read(self.layout.get_run_file(name, "pid")).ok()?).ok()
    }

    fn signal_process(&self, name: ProcessName, signal: Signal) -> Result<(), ClusterError> {
        self.find_entry(name)?;
        let result = self.find_process(name).map_or(Ok(()), |process| process.send_signal(signal));
        result.map_err(wrap_file_error("signal the process of", &self.layout.get_run_file(name, "pid")))
    }

    fn wait_until_stopped(&self, names: &[ProcessName], timeout: Duration) -> Result<(), ClusterError> {
        poll_condition(timeout, || {
            let running = names.iter().find(|&&name| self.get_state(name) != ProcessState::Stopped);
            Ok(running.map(|name| format!("{name} to exit")))
        })
    }

    /// Like [`start_all`](Self::start_all), for `names`.
    pub fn start_processes(&self, names: &[ProcessName]) -> Result<Vec<ProcessName>, ClusterError> {
        for &name in names {
            if let (Some(host), None) = (&self.find_entry(name)?.host, &self.selected_host) {
                return Err(ClusterError::InvalidRequest(format!("{name} is placed on host {host}; select a host")));
            }
        }
        // Two concurrent starts would overwrite each other's pid files.
        let lock_path = self.layout.get_run_directory().join("lock");
        let lock = open_for_appending(&lock_path).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(wrap_file_error("lock", &lock_path))?;
        // `kill -9` returns before the process has exited.
        let is_killed = |name: &ProcessName| self.find_process(*name).is_some_and(|process| process.is_killed());
        self.wait_until_stopped(&names.iter().copied().filter(is_killed).collect::<Vec<_>>(), KILL_TIMEOUT)?;
        let is_stopped = |name: &ProcessName| names.contains(name) && self.get_state(*name) == ProcessState::Stopped;
        let stopped: Vec<_> = self.iter_entries().map(|entry| entry.name).filter(is_stopped).collect();
        self.seed_processes(&stopped)?;
        if let Err(error) = stopped.iter().try_for_each(|&name| self.spawn_process(name)) {
            self.stop_processes(&stopped)?;
            return Err(error);
        }
        Ok(stopped)
    }

    fn spawn_process(&self, name: ProcessName) -> Result<(), ClusterError> {
        let (log_path, data_directory) = (self.get_log_path(name), self.get_data_directory(name));
        fs::create_dir_all(&data_directory).map_err(wrap_file_error("create", &data_directory))?;
        let log = open_for_appending(&log_path).map_err(wrap_file_error("open", &log_path))?;
        let log_offset = log.metadata().map_err(wrap_file_error("open", &log_path))?.len();
        let mut command = self.create_command(name)?;
        let result = command.stderr(log).spawn();
        let mut child = result.map_err(wrap_file_error("execute", Path::new(command.get_program())))?;

        let pid_path = self.layout.get_run_file(name, "pid");
        let write_pid_file = || {
            let process = ProcessIdentity::find(child.id()).ok_or_else(|| io::Error::other("/proc is not readable"))?;
            replace_file(&pid_path, &serde_json::to_vec(&PidFile { process, log_offset })?, PUBLIC_MODE)
        };
        let result = write_pid_file().map_err(wrap_file_error("write", &pid_path));
        if result.is_err() {
            // Without a pid file nothing could stop it later.
            let _ = child.kill();
        }
        // Reaps the child if this process outlives it.
        std::thread::spawn(move || child.wait());
        result
    }

    fn create_command(&self, name: ProcessName) -> Result<Command, ClusterError> {
        let binary_path = std::env::current_exe();
        let mut command = Command::new(binary_path.map_err(wrap_file_error("resolve", Path::new("/proc/self/exe")))?);
        let config_path = self.get_config_path(name);
        command.arg(name.get_role_name()).arg("--config").arg(&config_path);
        // Its own process group detaches it from the terminal's signals.
        command.current_dir("/").stdin(Stdio::null()).stdout(Stdio::null()).process_group(0);
        if self.is_owned {
            command.env(OWNER_VARIABLE, std::process::id().to_string());
        }
        if name.has_role(Role::Worker) && NodeFile::read(&config_path)?.worker.unwrap_or_default().threads.is_none() {
            let worker_count = self.iter_entries().filter(|entry| entry.name.has_role(Role::Worker)).count();
            command.arg("--threads").arg(count_cpus().div_ceil(worker_count).to_string());
        }
        Ok(command)
    }
}

/// Creates `path` and its directory if they are missing.
fn open_for_appending(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    OpenOptions::new().append(true).create(true).open(path)
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn read_log_tail(path: &Path, min_offset: u64) -> io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_SIZE).max(min_offset)))?;
    let mut bytes = Vec::new();
    file.take(LOG_TAIL_SIZE).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Returns the final error or panic message in `log`.
fn find_exit_cause(log: &str) -> Option<&str> {
    let starts = std::iter::once(0).chain(log.match_indices('\n').map(|(index, _)| index + 1));
    let mut messages = starts.map(|start| &log[start..]);
    messages
        .find_map(|rest| rest.strip_prefix("error: ").or(rest.starts_with("thread '").then_some(rest)))
        .map(str::trim)
}
