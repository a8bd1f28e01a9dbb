//! Identification of operating system processes across pid reuse.

use std::fmt;
use std::fs;
use std::io;

use rustix::io::Errno;
use rustix::process::{Pid, Signal};
use serde::{Deserialize, Serialize};

/// The environment variable with the pid of a process that a role must not outlive.
pub const OWNER_VARIABLE: &str = "BLINDLIST_OWNER_PID";

/// What a process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProcessState {
    /// It can run.
    Running,
    /// It received `SIGSTOP`.
    Paused,
    /// It was never started, has exited or is a zombie.
    Stopped,
}

impl fmt::Display for ProcessState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["running", "paused", "stopped"][*self as usize])
    }
}

/// A pid with the boot and the start time that distinguish it from a later process with the same pid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessIdentity {
    /// The process ID.
    pub pid: u32,
    start_time: u64,
    boot_id: String,
}

impl ProcessIdentity {
    /// Returns the identity of the process that has `pid` now.
    pub fn find(pid: u32) -> Option<Self> {
        inspect_process(pid).map(|(identity, _)| identity)
    }

    /// Returns the state of the process.
    pub fn get_state(&self) -> ProcessState {
        inspect_process(self.pid)
            .filter(|(identity, _)| identity == self)
            .map_or(ProcessState::Stopped, |found| found.1)
    }

    /// Returns whether the process has received `SIGKILL`. It keeps its sockets and locks until it has stopped.
    pub fn is_killed(&self) -> bool {
        let status = fs::read(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let status = String::from_utf8_lossy(&status);
        // The signal stays in the pending set of the thread group until the process is reaped.
        let pending =
            status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
        pending.is_some_and(|mask| mask & 1 << (Signal::KILL.as_raw() - 1) != 0)
    }

    /// Sends `signal` unless the process has stopped.
    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        let pid = i32::try_from(self.pid).ok().and_then(Pid::from_raw);
        match pid.filter(|_| self.get_state() != ProcessState::Stopped) {
            Some(pid) => match rustix::process::kill_process(pid, signal) {
                Err(Errno::SRCH) => Ok(()),
                result => Ok(result?),
            },
            None => Ok(()),
        }
    }
}

fn inspect_process(pid: u32) -> Option<(ProcessIdentity, ProcessState)> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    // The command name may contain any byte. proc_pid_stat(5) numbers the fields after it from 3.
    let stat = String::from_utf8_lossy(&stat);
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let (state, thread_count, start_time) = (*fields.first()?, *fields.get(20 - 3)?, fields.get(22 - 3)?.parse().ok()?);
    let state = match state {
        // A zombie's sockets and locks stay open until its other threads have exited.
        "Z" | "X" if matches!(thread_count, "0" | "1") => ProcessState::Stopped,
        "T" => ProcessState::Paused,
        _ => ProcessState::Running,
    };
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().to_owned();
    Some((ProcessIdentity { pid, start_time, boot_id }, state))
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn reused_pid_is_not_signalled_and_zombie_is_stopped() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let identity = ProcessIdentity::find(child.id()).unwrap();
        let predecessor = ProcessIdentity { start_time: identity.start_time - 1, ..identity.clone() };
        assert_eq!(predecessor.get_state(), ProcessState::Stopped);
        predecessor.send_signal(Signal::KILL).unwrap();

        identity.send_signal(Signal::TERM).unwrap();
        let start = Instant::now();
        while identity.get_state() != ProcessState::Stopped {
            assert!(start.elapsed() < Duration::from_secs(30), "an unreaped child must count as stopped");
            std::thread::sleep(Duration::from_millis(5));
        }
        let signal = std::os::unix::process::ExitStatusExt::signal(&child.wait().unwrap());
        assert_eq!(signal, Some(Signal::TERM.as_raw()));
    }

    #[test]
    fn process_is_killed_as_soon_as_the_signal_is_sent() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let identity = ProcessIdentity::find(child.id()).unwrap();
        let before = identity.is_killed();
        child.kill().unwrap();
        assert_eq!((before, identity.is_killed()), (false, true));
        child.wait().unwrap();
    }
}
