#!/usr/bin/env python3
"""Shows where the time goes when profile `fleet` serves the full list on one machine. See journal/time-breakdown.md.

Usage: experiments/time_breakdown.py BINARY [--records N] [--stripes N] [--load-percent N]

Each operator has a pool of two workers, which together get 7/16 of the CPUs. The load is a share of their rate in
`bench scan`. At 16M records a run takes four minutes and 60 GB of memory.
"""

import argparse
import collections
import json
import os
import re
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

TICK_SECONDS, RUN_SECONDS, UPDATE_SECONDS, WORKER_COUNT = 10, 70, 25, 2
REPLY_TIMEOUT_SECONDS = 2.4
Json = dict[str, Any]
ThreadTimes = dict[tuple[str, str], collections.Counter[str]]


def run_program(binary: str, *arguments: object) -> str:
    return subprocess.run([binary, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=True).stdout


def fetch_status(address: str) -> Json:
    with urllib.request.urlopen(f"http://{address}/status", timeout=5) as response:
        return json.load(response)


def read_thread_times(roles_by_pid: dict[int, str]) -> ThreadTimes:
    """Returns, by role and thread name, the seconds in user mode, in the kernel and in the run queue."""
    times: ThreadTimes = collections.defaultdict(collections.Counter)
    for pid, role in roles_by_pid.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                (name, fields), queue_ns = (
                    (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1),
                    (task / "schedstat").read_text().split()[1],
                )
            except OSError:
                continue
            user, kernel = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields.split()[11:13])
            name = "link" if task.name == str(pid) else re.sub(r"-?\d+$", "", name)
            times[role, name].update(user=user, kernel=kernel, queue=int(queue_ns) / 1e9, count=1)
        written_bytes = int(re.findall(r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text(), re.MULTILINE)[0])
        times[role, "link"].update(written_mb=written_bytes / 1e6)
    return times


def format_quantiles(values: list[float]) -> str:
    ordered = sorted(values)
    return "/".join(f"{ordered[min(len(ordered) - 1, int(share * len(ordered)))]:.1f}" for share in (0.5, 0.9, 1))


def print_thread_times(before: ThreadTimes, after: ThreadTimes, seconds: float) -> None:
    print("threads: vCPUs in user mode, in the kernel, in the run queue; MB/s written")
    for key, totals in sorted(after.items()):
        user, kernel, queue, written = (
            (totals[field] - before[key][field]) / seconds for field in ("user", "kernel", "queue", "written_mb")
        )
        if user + kernel >= 0.03 or written >= 0.1:
            print(f" {' '.join(key)} x{totals['count']}: {user:.2f} {kernel:.2f} {queue:.2f}; {written:.1f}")


def print_rollouts(arrivals: dict[tuple[int, str], float], nodes: Json, adoption_ms: Json) -> None:
    print("seconds from a version's first holder to 50%/90%/all:")
    for version in sorted(map(int, adoption_ms))[:1]:
        times = {name: seen for (number, name), seen in arrivals.items() if number == version}
        delays = {
            role: [seen - min(times.values()) for name, seen in times.items() if role in name]
            for role in ("store", "worker", "frontend")
        }
        phases = ", ".join(f"{role} {format_quantiles(values)}" for role, values in delays.items() if values)
        last = max(times, key=times.__getitem__)
        print(f" {phases}, 99% of clients {adoption_ms[str(version)]} ms; {len(times)}/{len(nodes)} seen, last {last}")


def measure_load(binary: str, directory: Path, record_count: int, session_count: int) -> None:
    nodes = {node["name"]: node for node in tomllib.loads((directory / "cluster.toml").read_text())["processes"]}
    status = json.loads(run_program(binary, "cluster", "status", "--dir", directory, "--json"))
    series = directory / "series.jsonl"
    options = (
        f"load --client-config {directory}/public/client.toml --filter-source {directory}/filters "
        f"--publisher-socket {directory}/run/publisher-0.sock --update-interval-ms {UPDATE_SECONDS * 1000} "
        f"--changes-per-update 300 --records {record_count} --clients {session_count} --admission-rate 5000 "
        "--rate 2000 --listed-share 0.01 --updated-share 0.002 --link-threads 4 --submit-threads 1 "
        f"--duration-ms {RUN_SECONDS * 1000} --series {series}"
    )
    load = subprocess.Popen([binary, *options.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    roles_by_pid = {node["pid"]: node["role"] for node in status["nodes"]} | {load.pid: "load"}
    while load.poll() is None and not (series.exists() and series.stat().st_size):
        time.sleep(0.2)
    frontends = [node["management_address"] for name, node in nodes.items() if "frontend" in name]

    def read_margins() -> list[int]:
        histograms = [fetch_status(address)["details"]["deadline_margin"]["counts"] for address in frontends]
        return [sum(counts) for counts in zip(*histograms, strict=True)]

    start, before, margins_before = time.monotonic(), read_thread_times(roles_by_pid), read_margins()
    arrivals: dict[tuple[int, str], float] = {}
    while time.monotonic() < start + RUN_SECONDS - 5:
        for name, node in nodes.items():
            arrivals.setdefault((fetch_status(node["management_address"])["version"], name), time.monotonic())
        time.sleep(0.1)
    seconds, after = time.monotonic() - start, read_thread_times(roles_by_pid)
    margins = [count - earlier for count, earlier in zip(read_margins(), margins_before, strict=True)]
    summary = json.loads(load.communicate()[0])
    print_thread_times(before, after, seconds)
    print_rollouts(arrivals, nodes, summary["adoption_ms"])
    shares = " ".join(f"{count / sum(margins):.3f}" for count in reversed(margins))
    print(f"share of slots decodable in each {REPLY_TIMEOUT_SECONDS / 10:.2f} s: {shares}")
    print({key: value for key, value in summary.items() if re.search("^(wait|listed_wait|record_wait|wrong|refused|harmless_refused|bytes_per)", key)})
    print(summary["slots"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--records", type=int, default=16_000_000)
    parser.add_argument("--stripes", type=int)
    parser.add_argument("--load-percent", type=int, default=85)
    options = parser.parse_args()
    binary, layout = options.binary, ["--stripes", options.stripes] if options.stripes else []
    thread_count = max(1, len(os.sched_getaffinity(0)) * 7 // 16 // WORKER_COUNT)
    bench = f"bench scan --records {options.records} --batch 12288 --changes 0 --json".split()
    report = json.loads(run_program(binary, *bench, "--threads", 2 * WORKER_COUNT * thread_count, *layout))
    scan_rate = report["slots_per_second"] / 2
    session_count, record_count = int(scan_rate * TICK_SECONDS * options.load_percent / 100), options.records - 1000
    with tempfile.TemporaryDirectory() as scratch:
        directory = Path(scratch, "cluster")
        cluster = (
            f"cluster up --dir {directory} --profile fleet --no-agent --synthetic {record_count} "
            f"--max-records {options.records} --tick-ms {TICK_SECONDS * 1000} --clients {session_count + 1000} "
            f"--pool-workers {WORKER_COUNT} --parity-shards 0 --worker-threads {thread_count}"
        )
        try:
            run_program(binary, *cluster.split(), *layout)
            print(f"{report['backend']}: {scan_rate:.0f} slots/s for each operator; {session_count} sessions")
            measure_load(binary, directory, record_count, session_count)
        finally:
            run_program(binary, "cluster", "down", "--dir", directory)


if __name__ == "__main__":
    main()
