"""CLI1, bug 1843: while a check's read of the prefilter stalls, the agent does not exit on SIGTERM, because it joins the reader's thread.

strace delays each read of the snapshot, and one check starts such a read. With --control no read stalls.
"""

import glob
import threading
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.disks import UNCACHED_READS
from harness.processes import attach_strace
from harness.scenario import IS_CONTROL, ignore_os_errors, print_log, run_scenario, wait_until

EXIT_TIMEOUT_SECONDS = 25


def test_shutdown() -> bool:
    cluster = start_fleet(tick_ms=1000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: glob.glob(f"{agent.directory}/state/*/filter.log") and agent.is_protected(), 30)
    [snapshot_path] = glob.glob(f"{agent.directory}/state/*/*.snapshot")
    injection = [] if IS_CONTROL else ["-einject=pread64:delay_enter=200s"]
    attach_strace(
        agent.process.pid, "-o/dev/null", "-epread64,preadv2", UNCACHED_READS, f"-P{snapshot_path}", *injection
    )
    threading.Thread(
        target=lambda: wait_until(ignore_os_errors(lambda: agent.check_url("http://news.test/")), 1), daemon=True
    ).start()
    time.sleep(2)
    agent.process.terminate()
    start_time = time.monotonic()

    # strace may keep a killed thread, so the main thread's state decides.
    def has_exited() -> bool:
        return open(f"/proc/{agent.process.pid}/stat").read().rpartition(")")[2].split()[0] == "Z"

    is_stopped = wait_until(ignore_os_errors(has_exited), EXIT_TIMEOUT_SECONDS)
    thread_names = [open(path).read().strip() for path in glob.glob(f"/proc/{agent.process.pid}/task/*/comm")]
    print_log(f"is_stopped={is_stopped} seconds={time.monotonic() - start_time:.1f} thread_names={thread_names}")
    return not is_stopped


run_scenario(test_shutdown)
