#!/usr/bin/env python3
"""Measures the slots on time at a share of the capacity during three large updates in a row, in profile `fleet`.

Both operators and the load run on this machine, and each worker has CPUs of its own. Unless --capacity is given, the
load rises until a step misses 0.1% of its slots, and the last step that passed is the capacity. Each update replaces
records: half of its changes are additions, and half delete the additions of the previous one. It exits with 1 if under
99.9% of the slots are on time. See journal/large-updates.md.
"""

import argparse
import base64
import collections
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
from pathlib import Path

from capacity import MISSED_OUTCOMES, Json, run_program
from time_breakdown import fetch_status, read_thread_times

UPDATE_COUNT, STEP_PERCENT = 3, 7


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--records", type=int, default=16_000_000, help="max_records")
    parser.add_argument("--changes", type=int, default=300_000, help="of each update")
    parser.add_argument("--stripes", type=int, default=1)
    parser.add_argument("--tick-seconds", type=int, default=5)
    parser.add_argument("--slots", type=int, default=8, help="of each request; more need fewer sessions")
    parser.add_argument("--workers", type=int, default=1, help="of each operator")
    parser.add_argument("--worker-cpus", type=int, nargs="+", required=True, help="divided among all workers")
    parser.add_argument("--other-cpus", type=int, nargs="+", required=True)
    parser.add_argument("--capacity", type=float, help="in slots/s [default: measure it]")
    parser.add_argument("--first-percent", type=int, default=84, help="of the ramp, relative to `bench scan`")
    parser.add_argument(
        "--load", type=float, default=0.85, help="as a share of the capacity; 0 measures only the capacity"
    )
    parser.add_argument("--perf", help="write a profile of the updates to this file")
    return parser.parse_args()


def pin_command(cpus: list[int], *arguments: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, arguments)]


class Experiment:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.record_count = options.records - 2 * options.changes
        self.thread_count = len(options.worker_cpus) // (2 * options.workers)
        self.nodes: dict[str, Json] = {}
        self.roles_by_pid: dict[int, str] = {}
        self.loads: list[subprocess.Popen[str]] = []
        self.filter_directory = directory / "filters"
        self.worker_binaries: dict[str, str] = {}
        self.load_binary: str = options.binary

    def count_clients(self, slot_rate: float) -> int:
        return int(slot_rate * self.options.tick_seconds / self.options.slots)

    def estimate_capacity(self) -> float:
        options = self.options
        command = f"bench scan --records {options.records} --batch 6144 --changes 0 --json --stripes {options.stripes}"
        output = subprocess.check_output(
            pin_command(options.worker_cpus, self.load_binary, *command.split(), "--threads", len(options.worker_cpus))
        )
        return float(json.loads(output)["slots_per_second"] / 2)

    def start_cluster(self, slot_rate: float, *extra_arguments: str) -> None:
        options, start, client_count = self.options, time.monotonic(), self.count_clients(slot_rate)
        command = (
            f"cluster generate --dir {self.directory} --profile fleet --no-agent --max-records {options.records} "
            f"--synthetic {self.record_count} --details full --stripes {options.stripes} --parity-shards 0 "
            f"--tick-ms {options.tick_seconds * 1000} --clients {client_count} "
            f"--set generation.slots_per_request={options.slots} "
            f"--pool-workers {options.workers} --worker-threads {self.thread_count} "
            "--set generation.freshness_ms=600000 --set generation.publish_interval_ms=300000 --set publisher_count=1"
        )
        run_program(options.binary, *command.split(), *extra_arguments)
        processes = tomllib.loads((self.directory / "cluster.toml").read_text())["processes"]
        self.nodes = {node["name"]: node for node in processes}
        workers = [name for name in self.nodes if "worker" in name]
        starts = [(options.other_cpus, [name for name in self.nodes if name not in workers])]
        starts += [(options.worker_cpus[index :: len(workers)], [name]) for index, name in enumerate(workers)]
        for cpus, names in starts:
            arguments = ("cluster", "start", "--dir", self.directory, "--no-wait", *names)
            binary = self.worker_binaries.get(names[0], options.binary)
            subprocess.run(pin_command(cpus, binary, *arguments), check=True, capture_output=True)
        while not all(fetch_status(node)["is_ready"] for node in self.nodes.values()):
            time.sleep(1)
        status = json.loads(run_program(options.binary, "cluster", "status", "--dir", self.directory, "--json"))
        self.roles_by_pid = {node["pid"]: node["role"] for node in status["nodes"] if node["pid"]}
        print(f"start: {time.monotonic() - start:.0f} s")

    def add_load(self, slot_rate: float, *extra_arguments: object) -> None:
        """Returns once the sessions of another process of `load` are sending."""
        series = self.directory / f"series-{len(self.loads)}.jsonl"
        series.unlink(missing_ok=True)
        command = (
            f"load --client-config {self.directory}/public/client.toml --filter-source {self.filter_directory} "
            f"--records {self.record_count} --details full --clients {self.count_clients(slot_rate)} "
            "--admission-rate 8000 --rate 200 --listed-share 0.01 --updated-share 0 --link-threads 2 --submit-threads 1 "
            f"--ready-share 0.98 --duration-ms 3600000 --sample-interval-ms 1000 --series {series} --seed {len(self.loads)}"
        )
        arguments = pin_command(self.options.other_cpus, self.load_binary, *command.split(), *extra_arguments)
        self.loads.append(subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
        while not (series.exists() and series.stat().st_size):
            if self.loads[-1].poll() is not None:
                raise SystemExit(f"load exited with {self.loads[-1].returncode}")
            time.sleep(0.2)

    def stop_load(self) -> None:
        load = self.loads.pop()
        load.send_signal(signal.SIGINT)
        summary = json.loads(load.communicate()[0])
        if summary["wrong_answers"] or summary["stale_versions"] or summary["slots"]["invalid"]:
            raise SystemExit(f"load reported {summary}")

    def read_samples(self) -> list[list[Json]]:
        paths = (self.directory / f"series-{index}.jsonl" for index in range(len(self.loads)))
        return [[json.loads(line) for line in path.read_text().split("\n")[:-1]] for path in paths]

    def count_slots(self) -> collections.Counter[str]:
        slots = [sample["slots"] for samples in self.read_samples() for sample in samples]
        missed_count = sum(counts[outcome] for counts in slots for outcome in MISSED_OUTCOMES)
        return collections.Counter(on_time=sum(counts["on_time"] for counts in slots), missed=missed_count)

    def report_share(self, label: str, before: collections.Counter[str]) -> float:
        slots = self.count_slots() - before
        share = slots["on_time"] / max(1, slots.total())
        print(f"{label}: {share:.3%} of {slots.total()} slots on time", flush=True)
        return share

    def measure_share(self, label: str) -> float:
        time.sleep(self.options.tick_seconds)
        before = self.count_slots()
        time.sleep(2 * self.options.tick_seconds)
        return self.report_share(label, before)

    def measure_capacity(self, estimate: float) -> float:
        capacity = 0.0
        for percent in range(self.options.first_percent, 130, STEP_PERCENT):
            self.add_load(estimate * percent / 100 - capacity)
            if self.measure_share(f"{estimate * percent / 100:.0f} slots/s") < 0.999:
                break
            capacity = estimate * percent / 100
        while self.loads:
            self.stop_load()
        if not capacity:
            raise SystemExit("the first step failed; pass --capacity")
        # The leases of the ramp expire.
        time.sleep(4 * self.options.tick_seconds)
        return capacity

    def write_update(self, index: int, count: int, name: str = "bulk") -> Path:
        """The first update with each `name` only adds."""
        generator, path = random.Random(index), self.directory / f"{name}-{index}.jsonl"
        with path.open("w") as file:
            for number in range(count // 2 if index else count):
                detail = base64.b64encode(generator.randbytes(150)).decode()
                record = {"url": f"{name}-{index}-{number}.test/", "threat_type": "phishing", "detail": detail}
                print(json.dumps({"op": "upsert"} | record), file=file)
                if index:
                    print(json.dumps({"op": "delete", "url": f"{name}-{index - 1}-{number}.test/"}), file=file)
        return path

    def record_timeline(self, timeline: list[str], is_finished: threading.Event) -> None:
        """Appends a worker's backlog in tenths of a second, and each version that it or the clients first have."""
        seen: set[str] = set()
        while not is_finished.wait(1):
            details = fetch_status(self.nodes["a-worker-0"])["details"]
            used_version = max(map(int, self.read_samples()[0][-1]["clients_by_version"]))
            events = {f"held{max(details['held_versions'])}", f"used{used_version}"} - seen
            seen |= events
            timeline += [*sorted(events), str(details["backlog_ms"] // 100)]

    def run_updates(self, paths: list[Path]) -> float:
        """Returns the share of slots on time until the clients have used the last version for 20 s."""
        before, threads, start = self.count_slots(), read_thread_times(self.roles_by_pid), time.monotonic()
        first_sample_index, saved_times = len(self.read_samples()[0]), []
        timeline: list[str] = []
        is_finished = threading.Event()
        threading.Thread(target=self.record_timeline, args=(timeline, is_finished), daemon=True).start()
        for path in paths:
            arguments = ("publish", "--dir", self.directory, "--update", "--timeout", 600, path)
            output = subprocess.check_output(pin_command(self.options.other_cpus, self.options.binary, *arguments))
            version = json.loads(output)["version"]
            saved_times.append(round(time.monotonic() - start))
        while max(map(int, self.read_samples()[0][-1]["clients_by_version"])) < version:
            time.sleep(1)
        print(f"saved after {saved_times} s, used after {time.monotonic() - start:.0f} s")
        time.sleep(20)
        is_finished.set()
        print("backlog:", *timeline)
        misses = [sum(sample["slots"][outcome] for outcome in MISSED_OUTCOMES) for sample in self.read_samples()[0]]
        print("misses by second:", {second: count for second, count in enumerate(misses[first_sample_index:]) if count})
        seconds = {
            name: round(sum(totals[key] - threads[name][key] for key in ("user", "kernel")))
            for name, totals in sorted(read_thread_times(self.roles_by_pid).items())
        }
        workers = [node for name, node in self.nodes.items() if "worker" in name]
        print("expired at the workers:", [fetch_status(node)["details"]["keys"]["expired"] for node in workers])
        print("CPU seconds:", {name: value for name, value in seconds.items() if value})
        return self.report_share("during the updates", before)


def main() -> None:
    options = parse_options()
    os.sched_setaffinity(0, options.other_cpus)
    with tempfile.TemporaryDirectory() as scratch:
        experiment = Experiment(options, Path(scratch, "cluster"))
        estimate = options.capacity or experiment.estimate_capacity()
        try:
            experiment.start_cluster(1.35 * estimate)
            paths = [experiment.write_update(index, options.changes) for index in range(UPDATE_COUNT)]
            capacity = options.capacity or experiment.measure_capacity(estimate)
            print(f"capacity: {capacity:.0f} slots/s")
            if not options.load:
                return
            experiment.add_load(options.load * capacity)
            experiment.measure_share(f"{options.load:.0%} of {capacity:.0f} slots/s")
            pids = ",".join(map(str, experiment.roles_by_pid))
            perf = options.perf and subprocess.Popen(["perf", "record", "-qF199", "-o", options.perf, "-p", pids])
            share = experiment.run_updates(paths)
            if perf:
                perf.terminate()
                perf.wait()
        finally:
            run_program(options.binary, "cluster", "down", "--dir", experiment.directory)
            while experiment.loads:
                experiment.stop_load()
    raise SystemExit(share < 0.999)


if __name__ == "__main__":
    main()
