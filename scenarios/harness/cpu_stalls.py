"""Records when a CPU runs no real-time thread although one is due, as when a hypervisor withholds it.

Usage: python -m harness.cpu_stalls CPU. A probe has a higher priority than any thread of the product, and shares no
lock with it. So neither the product's work nor its waits count as a stall.
"""

import os
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from harness.processes import start_process
from harness.scenario import require, wait_or_fail

PROBE_PRIORITY = 50
PROBE_INTERVAL_SECONDS = 0.001
# A shorter delay is the usual latency of a timer.
MIN_STALL_SECONDS = 0.0005


class StallRecorder:
    def __init__(self, cpus: Iterable[int]) -> None:
        self.probes = {
            path: start_process([sys.executable, "-Bum", "harness.cpu_stalls", cpu], path)
            for cpu in cpus
            for path in [Path(f"stalls-{cpu}.log")]
        }
        wait_or_fail(lambda: all(path.read_text() for path in self.probes), description="a probe has not started")

    def finish(self) -> None:
        for path, probe in self.probes.items():
            require(probe.poll() is None, f"the probe has exited: {path.read_text()[-1000:]}")
            probe.terminate()
            probe.wait()
        lines = (line for path in self.probes for line in path.read_text().splitlines()[1:])
        self.stalls = sorted((float(start), float(end)) for start, end in map(str.split, lines))

    def get_stalled_seconds(self, start_time: float, end_time: float) -> float:
        """Returns how long at least one CPU was stalled between the two values of time.time(). Call finish first."""
        stalled_seconds = 0.0
        for stall_start, stall_end in self.stalls:
            if (seconds := min(stall_end, end_time) - max(stall_start, start_time)) > 0:
                stalled_seconds += seconds
                start_time = stall_end
        return stalled_seconds


def print_stalls(cpu: int) -> None:
    os.sched_setaffinity(0, [cpu])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(PROBE_PRIORITY))
    print("due_time wake_time")
    wake_time = time.time()
    while True:
        due_time = wake_time + PROBE_INTERVAL_SECONDS
        time.sleep(PROBE_INTERVAL_SECONDS)
        if (wake_time := time.time()) - due_time > MIN_STALL_SECONDS:
            sys.stdout.write(f"{due_time} {wake_time}\n")


if __name__ == "__main__":
    print_stalls(int(sys.argv[1]))
