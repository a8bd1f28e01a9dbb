#!/usr/bin/env python3
"""Overloads a `fleet` cluster whose two workers have different switches, and compares the keys that they evaluate.

Both workers get the same slots and versions at the same time, so a change of the machine's speed affects both alike.
The rate of an overloaded worker is an upper bound of its capacity. `load` verifies every answer that it gets.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

TICK_SECONDS, MAX_RAMP_SECONDS, SAMPLE_SECONDS = 10, 80, 10
# Several slots for each client keep the handshakes from taking the CPUs.
CLIENT_SLOT_COUNT = 8
Json = dict[str, Any]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--records", type=int, default=16_000_000)
    parser.add_argument("--rate", type=int, required=True, help="slots per second; more than either worker evaluates")
    parser.add_argument("--deadline-ms", type=int, default=3000)
    parser.add_argument("--samples", type=int, default=3, help=f"of {SAMPLE_SECONDS} s each")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)) * 7 // 16, help="of each worker")
    parser.add_argument("--first", nargs="*", default=["LEVELS=0"], metavar="NAME=VALUE", help="the first's switches")
    parser.add_argument("--second", nargs="*", default=[], metavar="NAME=VALUE", help="the second's switches")
    return parser.parse_args()


def run_program(binary: str, command: str, switches: list[str]) -> str:
    environment = os.environ | dict(switch.split("=") for switch in switches)
    return subprocess.run(
        [binary, *command.split()], env=environment, stdout=subprocess.PIPE, text=True, check=True
    ).stdout


def count_clients(options: argparse.Namespace) -> int:
    return int(options.rate * TICK_SECONDS // CLIENT_SLOT_COUNT)


def list_workers(binary: str, directory: Path) -> list[Json]:
    nodes = json.loads(run_program(binary, f"cluster status --dir {directory} --json", []))["nodes"]
    return [node for node in nodes if node["role"] == "worker"]


def fetch_key_counts(worker: Json) -> Json:
    with urllib.request.urlopen(f"http://{worker['management_address']}/status", timeout=10) as response:
        return dict(json.load(response)["details"]["keys"])


def describe_steps(log: str) -> str:
    """Summarizes the lines that the experiment's worker logs for each scan of a slice."""
    steps = re.findall(r"step key_count=(\d+) uses_sums=(\w+)", log)
    key_counts = [int(count) for count, _ in steps]
    low, *_, high = deciles = statistics.quantiles(key_counts, n=10)
    share = sum(int(count) for count, uses_sums in steps if uses_sums == "true") / sum(key_counts)
    return f"{deciles[4]:.0f} keys in a step ({low:.0f}-{high:.0f}), {share:.0%} of the keys with sums"


def start_cluster(options: argparse.Namespace, directory: Path) -> list[Json]:
    """Returns both workers, after restarting the second with its own switches."""
    timeout_ms, lease_count = options.deadline_ms - 600, count_clients(options) + 100
    command = (
        f"cluster up --dir {directory} --profile fleet --stripes 1 --no-agent --max-records {options.records} "
        f"--synthetic {options.records - 2000} --tick-ms {TICK_SECONDS * 1000} --pool-workers 1 --parity-shards 0 "
        f"--clients {lease_count} --slots-per-tick {lease_count * CLIENT_SLOT_COUNT} "
        f"--worker-threads {options.threads} "
        f"--set generation.deadline_ms={options.deadline_ms} --set settings.reply_timeout_ms={timeout_ms} "
        f"--set settings.reply_delay_ms={timeout_ms}"
    )
    run_program(options.binary, command, options.first)
    pid = list_workers(options.binary, directory)[1]["pid"]
    os.kill(pid, signal.SIGTERM)
    while Path(f"/proc/{pid}/exe").exists():
        time.sleep(0.1)
    run_program(options.binary, f"cluster up --dir {directory}", options.second)
    return list_workers(options.binary, directory)


def compare_workers(options: argparse.Namespace, directory: Path) -> None:
    workers = start_cluster(options, directory)
    duration_ms = (MAX_RAMP_SECONDS + (options.samples + 1) * SAMPLE_SECONDS) * 1000
    command = (
        f"load --client-config {directory}/public/client.toml --filter-source {directory}/filters "
        f"--publisher-socket {directory}/run/publisher-0.sock --update-interval-ms 20000 --changes-per-update 300 "
        f"--records {options.records - 2000} --clients 1000 --add-clients=1000:{count_clients(options) - 1000} "
        f"--admission-rate 10000 --rate 2000 --listed-share 0.01 --updated-share 0.002 --link-threads 2 "
        f"--submit-threads 1 --duration-ms {duration_ms}"
    )
    arguments = [options.binary, *command.split()]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as load:
        # The ramp starts once the first clients have their prefilter, and ends with the first overloaded sample.
        deadline = time.monotonic() + MAX_RAMP_SECONDS
        while min(fetch_key_counts(worker)["expired"] for worker in workers) < 1000:
            if time.monotonic() > deadline:
                load.kill()
                raise SystemExit(f"--rate {options.rate} does not overload both workers")
            time.sleep(0.5)
        time.sleep(SAMPLE_SECONDS / 2)
        logs = [directory / f"logs/{worker['name']}.log" for worker in workers]
        offsets = [log.stat().st_size for log in logs]
        counts = [[fetch_key_counts(worker)["evaluated"] for worker in workers]]
        for _ in range(options.samples):
            time.sleep(SAMPLE_SECONDS)
            counts.append([fetch_key_counts(worker)["evaluated"] for worker in workers])
        for log, offset in zip(logs, offsets, strict=True):
            print(f"{log.stem}: {describe_steps(log.read_bytes()[offset:].decode())}")
        sizes = [int(Path(f"/proc/{worker['pid']}/statm").read_text().split()[1]) * 4096 / 1e9 for worker in workers]
        load.send_signal(signal.SIGINT)
        summary = json.loads(load.communicate()[0])
    for start, end in [*zip(counts, counts[1:], strict=False), (counts[0], counts[-1])]:
        seconds = SAMPLE_SECONDS * (counts.index(end) - counts.index(start))
        first, second = ((end[index] - start[index]) / seconds for index in range(2))
        print(f"{seconds} s: {first:.0f} and {second:.0f} keys/s, ratio {second / first:.3f}", flush=True)
    errors = {key: summary[key] for key in ("wrong_answers", "stale_versions")}
    print(f"{sizes[0]:.1f} and {sizes[1]:.1f} GB resident, slots {summary['slots']}, {errors}")
    if any(errors.values()):
        raise SystemExit(1)


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as scratch:
        directory = Path(scratch, "cluster")
        try:
            compare_workers(options, directory)
        finally:
            run_program(options.binary, f"cluster down --dir {directory}", [])


if __name__ == "__main__":
    main()
