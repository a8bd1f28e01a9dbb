"""Starts a job's process, and measures its CPU time."""

import contextlib
import os
import shlex
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Collection
from math import ceil
from pathlib import Path

from durations import Duration
from job import CpuClass, Job

# It is short, because the addresses of Unix sockets are below it.
TMPFS_DIRECTORY = "/tmp/job"
# Clusters choose free ports before they bind them, and faketime names its semaphore in /dev/shm after its process ID.
# The shell stays as process 1: it reaps orphans, and its exit ends every process that the job has left.
ISOLATION_PREFIX = [
    *("unshare", "--net", "--mount-proc", "--pid", "--kill-child", "bash", "-c"),
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && mount --mkdir -t tmpfs tmpfs "$0" || exit 2; "$@"; exit $?',
    TMPFS_DIRECTORY,
]
# Unlike a nice value, the idle policy also yields at once to the scan threads, which have a low priority. Where Linux
# groups tasks by session (sched_autogroup_enabled), a policy only applies within one, and the group has its own nice value.
IDLE_PREFIX = ["chrt", "--idle", "0", "bash", "-c", 'echo 19 2>/dev/null >/proc/self/autogroup; exec "$@"', "bash"]
# Limits the memory of the concurrent compilers.
MAX_BACKGROUND_BUILD_JOBS = 10


def can_isolate() -> bool:
    return subprocess.run([*ISOLATION_PREFIX, "true"], capture_output=True).returncode == 0


class JobProcess:
    """A running job, whose output goes to `log_path`."""

    def __init__(self, job: Job, cpus: list[int], log_path: Path, is_isolated: bool) -> None:
        self.job, self.log_path = job, log_path
        self.start_time = time.monotonic()
        self.cpu_seconds = self.last_sample_seconds = 0.0
        self.cpu_list = ",".join(map(str, cpus))
        prefix, environment = ["taskset", "-c", self.cpu_list], dict(os.environ)
        if job.cpu_class is CpuClass.BACKGROUND:
            prefix += IDLE_PREFIX
            environment["CARGO_BUILD_JOBS"] = str(min(len(cpus), MAX_BACKGROUND_BUILD_JOBS))
        if job.is_real_time() and is_isolated:
            prefix += ISOLATION_PREFIX
            if not job.uses_disk:
                # On disk, a node's fsync would wait for the writeback of the compilers' output.
                environment["TMPDIR"] = TMPFS_DIRECTORY
        with log_path.open("w") as log_file:
            print(f"$ {shlex.join(job.command)}", file=log_file, flush=True)
            self.process = subprocess.Popen(
                prefix + job.command,
                cwd=job.working_directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                # In the runner's session, the tasks of all jobs together would have the weight of one group.
                start_new_session=True,
            )

    def get_duration(self) -> Duration:
        return Duration(ceil(time.monotonic() - self.start_time), ceil(self.cpu_seconds))

    def kill_processes(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


def sample_cpu_time(job_processes: Collection[JobProcess]) -> None:
    """Updates each `cpu_seconds`. The usage that wait4 reports omits the processes that end with their PID namespace."""
    children: dict[int, list[int]] = defaultdict(list)
    tick_counts: dict[int, int] = defaultdict(int)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError, IndexError):
            fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
            children[int(fields[1])].append(pid)
            tick_counts[pid] = sum(map(int, fields[11:15]))

    def sum_ticks(pid: int) -> int:
        return tick_counts[pid] + sum(map(sum_ticks, children[pid]))

    for job_process in job_processes:
        seconds = sum_ticks(job_process.process.pid) / os.sysconf("SC_CLK_TCK")
        job_process.cpu_seconds += max(0, seconds - job_process.last_sample_seconds)
        job_process.last_sample_seconds = seconds
