#!/usr/bin/env python3
"""Finds the highest load with 99.9% of the due slots on time through three large updates, on one machine.

Each of the eight servers has CPUs of its own, and the table and the updates per CPU of the full size. The tick is
shortened, and the lanes are widened by the same factor. Load level 0 is the reference rate, and each level is 7%
above the one below it. A run ends at its time limit, or once it has passed one level and failed the next.
"""

import argparse
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from generate import SERVER_HOSTS, count_listed_records, generate_cluster
from publish import BURST
from report import Run

RECORDS_PER_CPU, CHANGES_PER_CPU, FULL_TICK_SECONDS = 2_000_000, 37_500, 30
# More slots in a request need fewer sessions.
SLOTS_PER_REQUEST = 8
DOWNLOAD_TICK_COUNT = 3
BURST_TIMEOUT_TICK_COUNT = 40
MAX_MISSED_SHARE = 0.001
LEVEL_RATIO = 1.07
# The first process of `load` has this share of the first level, so that a lower level replaces few sessions.
BASE_LOAD_SHARE = 0.75
PUBLISH_SCRIPT = Path(__file__).parent / "publish.py"
SAMPLE_SCRIPT = Path(__file__).parent.parent / "fleet_run" / "sample.py"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", help="of the servers")
    parser.add_argument("--load-binary", required=True, help="one whose `load` has --max-download-ms")
    parser.add_argument("--reference-rate", type=float, required=True, help="a pool's `bench scan`, in slots/s")
    parser.add_argument("--first-level", type=int, default=-9, help="without --history, or while it is empty")
    parser.add_argument("--history", type=Path, help="a file with the levels of this binary's earlier runs")
    parser.add_argument("--time-limit-seconds", type=float, default=900)
    parser.add_argument("--machine-cpus", type=int, default=2)
    parser.add_argument("--records", type=int, help="max_records [default: 2M for each CPU of a server]")
    parser.add_argument("--tick-seconds", type=int, default=10, choices=[5, 6, 10, 15, 30])
    return parser.parse_args()


def find_bracket(results: dict[int, bool]) -> tuple[int | None, int | None]:
    """Returns the highest passed and the lowest failed level."""
    passed = max((level for level, has_passed in results.items() if has_passed), default=None)
    return passed, min((level for level, has_passed in results.items() if not has_passed), default=None)


def choose_level(results: dict[int, bool], step: int, default: int) -> int:
    """Bisects the bracket, or moves `step` levels past its only end. Returns the passed level if none is between."""
    passed, failed = find_bracket(results)
    if passed is None:
        return default if failed is None else failed - step
    return passed + step if failed is None else (passed + failed) // 2


class Deployment:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory, self.cluster = options, directory, directory / "cluster"
        self.max_records = options.records or RECORDS_PER_CPU * options.machine_cpus
        self.deadline = time.time() + options.time_limit_seconds
        self.scripts: list[subprocess.Popen[bytes]] = []
        self.loads: list[tuple[int, subprocess.Popen[bytes]]] = []
        self.load_count = self.burst_count = self.answer_count = 0

    def count_clients(self, slot_rate: float) -> int:
        return int(slot_rate * self.options.tick_seconds // SLOTS_PER_REQUEST)

    def start_servers(self) -> None:
        """Leaves this process, and so the publisher and the load, on the CPUs that no server has."""
        options, cpus = self.options, sorted(os.sched_getaffinity(0))
        plan_options = (
            f"--machine-cpus {options.machine_cpus} --publishers 1 --tick-ms {1000 * options.tick_seconds} "
            f"--slots-per-client {SLOTS_PER_REQUEST} --clients {self.count_clients(options.reference_rate)}"
        )
        addresses = [f"127.0.0.{index + 1}" for index in range(len(SERVER_HOSTS) + 1)]
        lane_factor = FULL_TICK_SECONDS // options.tick_seconds
        # `plan` sizes for the same slot rate, but with a shorter tick.
        tick_options = (
            f"--set generation.request_interval_ms={1000 * options.tick_seconds} "
            f"--set generation.slots_per_request={SLOTS_PER_REQUEST}"
        )
        generate_cluster(
            options.binary, self.cluster, self.max_records, addresses, plan_options, lane_factor, tick_options
        )
        os.sched_setaffinity(0, cpus[len(SERVER_HOSTS) * options.machine_cpus :] or cpus)
        starts = []
        for index, host in enumerate([*SERVER_HOSTS, "publisher"]):
            host_cpus = cpus[index * options.machine_cpus :][: options.machine_cpus] if host in SERVER_HOSTS else []
            command = ["taskset", "-c", ",".join(map(str, host_cpus or os.sched_getaffinity(0))), options.binary]
            command += ["cluster", "start", "--dir", str(self.cluster), "--host", host, "--wait"]
            starts.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            with (self.directory / f"{host}.samples").open("w") as output:
                command = [str(SAMPLE_SCRIPT), "--dir", str(self.cluster), "--host", host, "--interface", "lo"]
                self.scripts.append(subprocess.Popen(command, stdout=output))
        if any([start.wait() for start in starts]):
            raise SystemExit("a host did not become ready")

    def add_load(self, slot_rate: int) -> None:
        """Returns once the sessions of another process of `load` are sending."""
        options, series = self.options, self.directory / f"load-{self.load_count}.series"
        self.load_count += 1
        command = (
            f"load --client-config {self.cluster}/public/client.toml --filter-source {self.cluster}/filters "
            f"--records {count_listed_records(self.max_records)} --details full --seed {self.load_count} "
            f"--clients {self.count_clients(slot_rate)} --admission-rate 4000 --ready-share 0.99 --link-threads 4 "
            f"--max-download-ms {DOWNLOAD_TICK_COUNT * 1000 * options.tick_seconds} --duration-ms 3600000 "
            f"--rate {slot_rate / 20} --listed-share 0.05 --updated-share 0 --submit-threads 1 --series {series}"
        )
        with series.with_suffix(".log").open("w") as log:
            process = subprocess.Popen([options.load_binary, *command.split()], stdout=subprocess.PIPE, stderr=log)
        self.loads.append((slot_rate, process))
        while not (series.exists() and series.stat().st_size):
            if process.poll() is not None:
                raise SystemExit(series.with_suffix(".log").read_text()[-500:])
            self.sleep(0.2)

    def remove_loads(self, kept_count: int) -> None:
        """Counts the answers that the removed processes have verified, and fails if one was wrong."""
        processes = [process for _, process in self.loads[kept_count:]]
        del self.loads[kept_count:]
        for process in processes:
            process.send_signal(signal.SIGINT)
        for process, output in [(process, process.communicate()[0]) for process in processes]:
            # `load` prints no summary if it is interrupted before its sessions are ready.
            if not output:
                print(f"load exited with {process.returncode} and no summary")
                continue
            summary = json.loads(output)
            if summary["wrong_answers"] or summary["stale_versions"] or summary["slots"]["invalid"]:
                raise SystemExit(f"load reported {summary}")
            self.answer_count += summary["lookups"] - summary["refused"]

    def set_load(self, slot_rate: int) -> None:
        if not self.loads:
            self.add_load(int(slot_rate * BASE_LOAD_SHARE))
        while sum(rate for rate, _ in self.loads) > slot_rate:
            self.remove_loads(len(self.loads) - 1)
        if missing_rate := slot_rate - sum(rate for rate, _ in self.loads):
            self.add_load(missing_rate)

    def sleep(self, seconds: float) -> None:
        if time.time() + seconds > self.deadline:
            raise TimeoutError("--time-limit-seconds has passed")
        time.sleep(seconds)

    def read_run(self) -> Run:
        return Run(self.directory, SLOTS_PER_REQUEST / self.options.tick_seconds)

    def is_burst_complete(self, run: Run) -> bool:
        """Returns whether 99% of the clients use the last version of the latest burst."""
        if self.scripts[-1].poll():
            raise SystemExit("a publication failed")
        if len(run.publications) < self.burst_count * len(BURST):
            return False
        return not self.burst_count or run.get_client_share(run.publications[-1]["version"], time.time()) >= 0.99

    def measure_burst(self, slot_rate: int) -> bool:
        """Returns whether the burst passes, as soon as the longest allowed burst could not make up for its misses."""
        tick_seconds, start = self.options.tick_seconds, time.time()
        timeout_seconds = BURST_TIMEOUT_TICK_COUNT * tick_seconds
        command = [PUBLISH_SCRIPT, self.options.binary, self.cluster / "nodes/publisher-0/config.toml"]
        command += [self.directory / "run.publications", "--changes"]
        command.append(str(self.max_records * CHANGES_PER_CPU // RECORDS_PER_CPU))
        self.scripts.append(subprocess.Popen(command, env=os.environ | {"TMPDIR": str(self.directory)}))
        self.burst_count += 1
        verdict = "incomplete"
        try:
            while not self.is_burst_complete(run := self.read_run()):
                counts = run.count_slots(start, time.time())
                missed_count = counts["late"] + counts["refused"] + counts["lost"]
                if missed_count > MAX_MISSED_SHARE * slot_rate * timeout_seconds:
                    verdict = "failed early"
                    return False
                if time.time() > start + timeout_seconds:
                    verdict = "timed out"
                    return False
                self.sleep(2)
            # Only in a whole number of ticks does each session have the same number of due slots.
            end = start + math.ceil((time.time() - start) / tick_seconds) * tick_seconds
            time.sleep(end + 1 - time.time())
            counts = self.read_run().count_slots(start, end)
            verdict = "passed" if counts["on_time"] >= (1 - MAX_MISSED_SHARE) * counts["due"] else "failed"
            return verdict == "passed"
        finally:
            end = end if verdict in ["passed", "failed"] else time.time()
            print(f"{slot_rate}/s {verdict} in {end - start:.0f} s: {self.describe_burst(start, end)}", flush=True)

    def describe_burst(self, start: float, end: float) -> str:
        run = self.read_run()
        # Each entry has the seconds until the version was saved, and then until all workers held it.
        publications = []
        for publication in (line for line in run.publications if line["start"] >= start):
            version, save_time = publication["version"], publication["end"]
            holds = [[stamp for stamp, number in times if int(number) >= version] for times in run.hold_times]
            delay = f"{max(stamps[0] for stamps in holds) - save_time:.1f}" if all(holds) else "-"
            publications.append(f"{save_time - publication['start']:.1f}+{delay}")
        return (
            f"{run.describe_window(start, end).split(maxsplit=2)[2]}; "
            f"before {run.describe_servers(start - 10, start)}; saved+held {' '.join(publications)}"
        )

    def find_failed_servers(self) -> list[str]:
        """Returns the hosts whose last sample lacks a process, and the logs that contain a panic."""
        hosts = [host for host, lines in self.read_run().samples.items() if lines and "gauge_unreachable" in lines[-1]]
        return hosts + [path.name for path in self.directory.rglob("*.log") if b"panicked" in path.read_bytes()]

    def stop(self) -> None:
        for process in self.scripts:
            process.terminate()
        try:
            self.remove_loads(0)
        finally:
            subprocess.run([self.options.binary, "cluster", "down", "--dir", self.cluster], stdout=subprocess.DEVNULL)


def calculate_slot_rate(options: argparse.Namespace, level: int) -> int:
    return int(options.reference_rate * LEVEL_RATIO**level)


def search_levels(deployment: Deployment, previous: dict[int, bool], results: dict[int, bool]) -> None:
    """Adds the verdict of each burst to `results`. `previous` has those of the previous run."""
    options = deployment.options
    level = choose_level(previous, 1, options.first_level)
    while level not in results:
        slot_rate = calculate_slot_rate(options, level)
        deployment.set_load(slot_rate)
        # A burst that failed early is still under way.
        while not deployment.is_burst_complete(deployment.read_run()):
            deployment.sleep(2)
        deployment.sleep(1.5 * options.tick_seconds)
        results[level] = deployment.measure_burst(slot_rate)
        level = choose_level(results, max(len(results), 2 if None in find_bracket(previous) else 1), level)


def exit_once(*_: object) -> None:
    """`timeout` sends SIGTERM to its child and again to the process group. The second must not abort the cleanup."""
    signal.signal(signal.SIGTERM, lambda *_: None)
    sys.exit("terminated")


def main() -> None:
    options, results = parse_options(), dict[int, bool]()
    signal.signal(signal.SIGTERM, exit_once)
    has_history = options.history and options.history.exists()
    previous = dict(json.loads(options.history.read_text())) if has_history else {}
    with tempfile.TemporaryDirectory() as directory:
        deployment = Deployment(options, Path(directory))
        try:
            deployment.start_servers()
            search_levels(deployment, previous, results)
        except TimeoutError as error:
            print(error)
        finally:
            if options.history and results:
                options.history.write_text(json.dumps(list(results.items())))
            try:
                failed_servers = deployment.find_failed_servers()
            finally:
                deployment.stop()
    passed, failed = ("-" if level is None else calculate_slot_rate(options, level) for level in find_bracket(results))
    print(f"{deployment.answer_count} answers verified, passed {passed}, failed {failed} slots/s")
    if failed_servers:
        raise SystemExit(f"unreachable or panicked: {' '.join(failed_servers)}")


if __name__ == "__main__":
    main()
