"""AVA1, CLI1, CLI6, CLI16, bug 845: while reads of the stored prefilter stall, checks get no result, not even a timeout.

strace delays each read of the snapshot of a running agent. The checks of the socket and of Safe Browsing must end within the check
timeout (30 s). With --start-without-links the read stalls at the start of an agent without links. With --control no read stalls.
"""

import glob
import subprocess
import sys
import threading

from harness.agent import Agent, find_threat_matches
from harness.cluster import start_fleet
from harness.disks import UNCACHED_READS
from harness.processes import attach_strace
from harness.scenario import IS_CONTROL, ignore_os_errors, print_log, run_scenario, wait_until

HAS_LINKS = "--start-without-links" not in sys.argv
URL, RESULT_TIMEOUT_SECONDS = "http://listed-1.example/", 50


def test_stall() -> bool:
    cluster = start_fleet(tick_ms=1000)
    config = f'safe_browsing_address = "127.0.0.1:983"\ndisable_links = {str(not HAS_LINKS).lower()}'
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], config)
    assert wait_until(lambda: glob.glob(f"{agent.directory}/state/*/filter.log"), 30)
    assert wait_until(lambda: agent.is_protected() or not HAS_LINKS, 30)
    [snapshot_path] = glob.glob(f"{agent.directory}/state/*/*.snapshot")
    options = ["-o", "strace.log", "-e", "pread64,preadv2", f"-P{snapshot_path}"]
    options += [UNCACHED_READS]
    options += [] if IS_CONTROL else ["-e", "inject=pread64:delay_enter=200s"]
    if HAS_LINKS:
        attach_strace(agent.process.pid, *options)
    else:
        agent.stop_process()
        subprocess.Popen(
            ["strace", "-qf", *options, "blindlist", "agent", "--config", f"{agent.directory}/config.toml"]
        )
        assert wait_until(ignore_os_errors(agent.get_status), 20)
    results = {}
    requests = {
        "socket": lambda: agent.check_url(URL),
        "safe_browsing": lambda: find_threat_matches(983, [URL], RESULT_TIMEOUT_SECONDS - 10),
    }
    for name, send_request in requests.items():
        threading.Thread(target=lambda name=name, send=send_request: results.update({name: send()})).start()
    wait_until(lambda: len(results) == len(requests), RESULT_TIMEOUT_SECONDS)
    print_log(f"results={results}", agent.get_status())
    return len(results) < len(requests) or not IS_CONTROL and results["socket"]["status"] != "refused"


run_scenario(test_stall)
