#!/usr/bin/env python3
"""Finds the highest load with 99.9% of the due slots on time through three large updates, on one machine.

Each of the eight servers has CPUs of its own, and the table and the updates per CPU of the full size. The tick is
shortened, and the lanes are widened by the same factor. The load rises after each burst of updates that it passes.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from generate import SERVER_HOSTS, count_listed_records, generate_cluster
from publish import BURST, publish_updates
from report import Run

RECORDS_PER_CPU, CHANGES_PER_CPU, FULL_TICK_SECONDS = 2_000_000, 37_500, 30
# More slots in a request need fewer sessions.
SLOTS_PER_REQUEST = 8
DOWNLOAD_TICK_COUNT = 3
SAMPLE_SCRIPT = Path(__file__).parent.parent / "fleet_run" / "sample.py"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", help="of the servers")
    parser.add_argument("--load-binary", required=True, help="one whose `load` has --max-download-ms")
    parser.add_argument("--loads", type=int, nargs="+", required=True, help="in slots/s, ascending")
    parser.add_argument("--machine-cpus", type=int, default=2)
    parser.add_argument("--records", type=int, help="max_records [default: 2M for each CPU of a server]")
    parser.add_argument("--tick-seconds", type=int, default=10, choices=[5, 6, 10, 15, 30])
    return parser.parse_args()


class Deployment:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory, self.cluster = options, directory, directory / "cluster"
        self.max_records = options.records or RECORDS_PER_CPU * options.machine_cpus
        self.samplers: list[subprocess.Popen[bytes]] = []
        self.loads: list[subprocess.Popen[bytes]] = []

    def count_clients(self, slot_rate: int) -> int:
        return int(slot_rate * self.options.tick_seconds // SLOTS_PER_REQUEST)

    def start_servers(self) -> None:
        """Leaves this process, and so the publisher and the load, on the CPUs that no server has."""
        options, cpus = self.options, sorted(os.sched_getaffinity(0))
        plan_options = (
            f"--machine-cpus {options.machine_cpus} --publishers 1 --tick-ms {1000 * options.tick_seconds} "
            f"--slots-per-client {SLOTS_PER_REQUEST} --clients {self.count_clients(options.loads[-1]) * 21 // 20}"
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
                self.samplers.append(subprocess.Popen(command, stdout=output))
        if any([start.wait() for start in starts]):
            raise SystemExit("a host did not become ready")

    def add_load(self, slot_rate: int) -> None:
        """Returns once the sessions of another process of `load` are sending."""
        options, series = self.options, self.directory / f"load-{len(self.loads)}.series"
        command = (
            f"load --client-config {self.cluster}/public/client.toml --filter-source {self.cluster}/filters "
            f"--records {count_listed_records(self.max_records)} --details full --seed {len(self.loads)} "
            f"--clients {self.count_clients(slot_rate)} --admission-rate 4000 --ready-share 0.99 --link-threads 4 "
            f"--max-download-ms {DOWNLOAD_TICK_COUNT * 1000 * options.tick_seconds} --duration-ms 3600000 "
            f"--rate {slot_rate / 20} --listed-share 0.05 --updated-share 0 --submit-threads 1 --series {series}"
        )
        with series.with_suffix(".log").open("w") as log:
            self.loads.append(
                subprocess.Popen([options.load_binary, *command.split()], stdout=subprocess.PIPE, stderr=log)
            )
        while not (series.exists() and series.stat().st_size):
            if self.loads[-1].poll() is not None:
                raise SystemExit(series.with_suffix(".log").read_text()[-500:])
            time.sleep(0.2)

    def read_run(self) -> Run:
        return Run(self.directory, SLOTS_PER_REQUEST / self.options.tick_seconds)

    def measure_burst(self) -> float:
        """Returns the share of the due slots on time, until 99% of the clients use the last version."""
        node_file, start = self.cluster / "nodes/publisher-0/config.toml", time.time()
        change_count = self.max_records * CHANGES_PER_CPU // RECORDS_PER_CPU
        output = self.directory / "run.publications"
        version = publish_updates(self.options.binary, node_file, BURST, change_count, 0, output)
        timeout = time.time() + 40 * self.options.tick_seconds
        while self.read_run().get_client_share(version, time.time()) < 0.99:
            if time.time() > timeout:
                raise SystemExit(f"the clients have not reached version {version}")
            time.sleep(2)
        counts = self.read_run().count_slots(start, time.time())
        return counts["on_time"] / counts["due"]

    def stop(self) -> int:
        """Returns the number of answers that `load` has verified, and fails if one was wrong."""
        for process in self.samplers:
            process.terminate()
        for process in self.loads:
            process.send_signal(signal.SIGINT)
        outputs = [process.communicate()[0] for process in self.loads]
        subprocess.run([self.options.binary, "cluster", "down", "--dir", self.cluster], stdout=subprocess.DEVNULL)
        summaries = list(map(json.loads, outputs))
        for summary in summaries:
            if summary["wrong_answers"] or summary["stale_versions"] or summary["slots"]["invalid"]:
                raise SystemExit(f"load reported {summary}")
        return sum(summary["lookups"] - summary["refused"] for summary in summaries)


def main() -> None:
    options, capacity = parse_options(), 0
    with tempfile.TemporaryDirectory() as directory:
        deployment = Deployment(options, Path(directory))
        try:
            deployment.start_servers()
            for slot_rate in options.loads:
                deployment.add_load(slot_rate - capacity)
                time.sleep(options.tick_seconds)
                if deployment.measure_burst() < 0.999:
                    break
                capacity = slot_rate
            time.sleep(3)
            deployment.read_run().print_bursts()
        finally:
            answer_count = deployment.stop()
    print(f"{answer_count} answers verified, capacity {capacity} slots/s")


if __name__ == "__main__":
    main()
