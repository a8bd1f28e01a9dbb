#!/usr/bin/env python3
"""Counts the slots that one slow worker costs a pool, with four stripes, the 30 s tick and the 2.4 s reply timeout.

The workers of operator a have CPUs of their own and the portable kernel, so a small list saturates them. Everything else
shares the last CPU. `load` verifies every answer. See journal/slow-workers.md.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from capacity import run_program
from large_updates import Experiment, pin_command
from time_breakdown import fetch_status

# The seconds for which a process is stopped and then runs, and how often.
DUTY_CYCLES = {
    "none": (0, 4, 1),
    "half": (0.02, 0.02, 100),
    "third": (0.04, 0.02, 67),
    "quarter": (0.06, 0.02, 50),
    "pause": (0.2, 0.8, 8),
}
# "competitor" runs a busy process on one CPU of the worker, and "steal" takes that CPU for 100 of every 200 ms, as a
# hypervisor may. "machine" pauses a frontend together with the worker.
FAULTS = [*DUTY_CYCLES, "competitor", "steal", "machine"]
RECOVERY_SECONDS = 7


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--slot-rate", type=int, required=True, help="compare it with the printed scan rate")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--records", type=int, default=400_000)
    parser.add_argument("--workers", type=int, default=4, help="they divide all CPUs but the last")
    parser.add_argument("--old-binary", help="runs --old-nodes, as in a rolling upgrade")
    parser.add_argument("--old-nodes", nargs="+", default=[])
    *worker_cpus, other_cpu = sorted(os.sched_getaffinity(0))
    parser.set_defaults(worker_cpus=worker_cpus, other_cpus=[other_cpu], changes=0, tick_seconds=30, slots=16)
    return parser.parse_args()


def run_duty_cycles(pids: list[int], stopped_seconds: float, running_seconds: float, cycle_count: int) -> None:
    for _ in range(cycle_count):
        for signal_number, seconds in ((signal.SIGSTOP, stopped_seconds), (signal.SIGCONT, running_seconds)):
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(seconds)


@contextlib.contextmanager
def use_real_time_priority() -> Iterator[None]:
    """Keeps the duty cycles exact on the busy CPU."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(10))
    try:
        yield
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def steal_cpu(cpu: int) -> None:
    previous_cpus = os.sched_getaffinity(0)
    with use_real_time_priority():
        os.sched_setaffinity(0, [cpu])
        for _ in range(20):
            end_time = time.monotonic() + 0.1
            while time.monotonic() < end_time:
                pass
            time.sleep(0.1)
        os.sched_setaffinity(0, previous_cpus)


def read_steal_ticks() -> int:
    rows = {name: values for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return int(rows["cpu"][7])


class SlowWorkerExperiment(Experiment):
    def get_worker_cpus(self, index: int) -> list[int]:
        return list(self.options.worker_cpus[index :: self.options.workers])

    def measure_scan_rate(self) -> float:
        """Returns the slots per second of all CPUs of the workers. The portable kernel has hardly any fixed cost."""
        options = self.options
        command = (
            f"bench scan --records {options.records} --batch 2048 --stripes 4 --changes 0 --backend portable --json"
        )
        arguments = (*command.split(), "--seconds", 2, "--threads", len(options.worker_cpus))
        return float(
            json.loads(run_program(*pin_command(options.worker_cpus, options.binary, *arguments)))["slots_per_second"]
        )

    def start_pools(self) -> None:
        options = self.options
        command = (
            f"cluster generate --dir {self.directory} --profile fleet --no-agent --max-records {options.records} "
            f"--synthetic {self.record_count} --details full --clients {self.count_clients(1.2 * options.slot_rate)} "
            f"--set generation.slots_per_request={options.slots} --set publisher_count=1 --backend portable "
            f"--pool-workers {options.workers} --worker-threads {len(self.get_worker_cpus(0))}"
        )
        run_program(options.old_binary or options.binary, *command.split())
        for path in self.directory.glob("nodes/b-worker-*/config.toml"):
            path.write_text(path.read_text().replace('backend = "portable"\n', ""))
        processes = tomllib.loads((self.directory / "cluster.toml").read_text())["processes"]
        self.nodes = {node["name"]: node for node in processes}
        for name in self.nodes:
            cpus = self.get_worker_cpus(int(name[-1])) if name.startswith("a-worker") else options.other_cpus
            binary = options.old_binary if name in options.old_nodes else options.binary
            arguments = pin_command(cpus, binary, "cluster", "start", "--dir", self.directory, "--no-wait", name)
            subprocess.run(arguments, check=True, capture_output=True)
        run_program(options.binary, "cluster", "start", "--dir", self.directory, "--wait")
        status = json.loads(run_program(options.binary, "cluster", "status", "--dir", self.directory, "--json"))
        self.pids: dict[str, int] = {node["name"]: node["pid"] for node in status["nodes"]}

    def read_counters(self) -> dict[str, int]:
        details = {name: fetch_status(node)["details"] for name, node in self.nodes.items() if name.startswith("a-")}
        workers = [value for name, value in details.items() if "worker" in name]
        frontend = details["a-frontend-0"]
        return {
            "evaluated": sum(worker["keys"]["evaluated"] for worker in workers),
            "slots": frontend["counters"]["answered"] + frontend["counters"]["refused"],
            "repeated": frontend["repeated_key_count"],
            "unscheduled": frontend["unscheduled_request_count"],
            "missed": self.count_slots()["missed"],
            "steal_ticks": read_steal_ticks(),
        }

    def inject_fault(self, fault: str, worker_index: int) -> None:
        pids = [self.pids[f"a-worker-{worker_index}"], *([self.pids["a-frontend-0"]] if fault == "machine" else [])]
        if fault == "competitor":
            command = pin_command(self.get_worker_cpus(worker_index)[:1], sys.executable, "-c", "while True: pass")
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run(command, timeout=4, check=True)
        elif fault == "steal":
            steal_cpu(self.get_worker_cpus(worker_index)[0])
        else:
            with use_real_time_priority():
                run_duty_cycles(pids, *DUTY_CYCLES["pause" if fault == "machine" else fault])

    def measure_fault(self, fault: str, worker_index: int) -> None:
        before, start_time = self.read_counters(), time.monotonic()
        self.inject_fault(fault, worker_index)
        key_rate = (self.read_counters()["evaluated"] - before["evaluated"]) / (time.monotonic() - start_time)
        time.sleep(RECOVERY_SECONDS)
        counts = {name: value - before[name] for name, value in self.read_counters().items()}
        print(
            f"{fault:10} missed {counts['missed']:5} of {counts['slots']}, {counts['evaluated'] / counts['slots']:.3f} "
            f"keys per slot, repeated {counts['repeated']}, unscheduled {counts['unscheduled']}, "
            f"{key_rate:.0f} keys/s in the fault, steal ticks {counts['steal_ticks']}",
            flush=True,
        )


def main() -> None:
    options = parse_options()
    os.sched_setaffinity(0, options.other_cpus)
    with tempfile.TemporaryDirectory() as scratch:
        experiment = SlowWorkerExperiment(options, Path(scratch, "cluster"))
        scan_rate = experiment.measure_scan_rate()
        print(f"bench scan: {scan_rate:.0f} slots/s, load {options.slot_rate / scan_rate:.0%}", flush=True)
        try:
            experiment.start_pools()
            experiment.add_load(options.slot_rate)
            time.sleep(RECOVERY_SECONDS)
            for index, fault in enumerate(options.faults):
                experiment.measure_fault(fault, index % options.workers)
        finally:
            run_program(options.binary, "cluster", "down", "--dir", experiment.directory)
            while experiment.loads:
                experiment.stop_load()


if __name__ == "__main__":
    main()
