#!/usr/bin/env python3
"""Measures the slots per second that one frontend, or one worker's links, carry at an MTU of 1,500, and the CPU time per slot.

It runs profile `fleet` with 1,000 records, so that the scan costs little, and real sessions of `load`, which verifies every
answer. The measured process has the first CPUs of the affinity mask to itself. The links have room for the last step.
A step passes if 99.9% of its slots are on time. On loopback a sender also pays for the kernel's receive path.
Build BINARY with link_depth.patch, for the message sizes of 16M records. Requires root, for a network namespace.
See journal/link-throughput.md.

    link_throughput.py BINARY frontend --rates 40000 60000 80000
    link_throughput.py BINARY worker --rates 250000 --slots 16 --groups 6 --no-offload --own-cpus 6
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

RECORD_COUNT = 1000
ADMISSION_RATE = 6000
MISSED_OUTCOMES = ("late", "refused", "lost", "invalid")
SEND_THREAD_NAME = "send"
CPUS = sorted(os.sched_getaffinity(0))
Json = dict[str, Any]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--load-binary", type=os.path.abspath, help="for the generator, if it is not BINARY")
    parser.add_argument("role", choices=("frontend", "worker"))
    parser.add_argument("--rates", type=int, nargs="+", required=True, help="the steps in slots/s, ascending")
    parser.add_argument("--stripes", type=int, help="commit 384b76a lacks this option")
    parser.add_argument("--slots", type=int, default=1, help="per request; more make the sessions and frontends cheap")
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--tick-seconds", type=int, default=3)
    parser.add_argument("--window-seconds", type=int, default=6, help="the measured end of a step")
    parser.add_argument("--no-offload", action="store_true", help="make the kernel segment each message in software")
    parser.add_argument("--own-cpus", type=int, default=1, help="for the measured process")
    parser.add_argument("--cpu-share", type=float, default=1, help="of its first CPU; a busy loop takes the rest")
    parser.add_argument("--overload", action="append", default=[], help="the name of a further process for those CPUs")
    parser.add_argument("--perf-data", type=os.path.abspath, help="record the last step with `perf` to this file")
    return parser.parse_args()


def run_program(command: str, cpus: list[int] = CPUS) -> None:
    arguments = ["taskset", "-c", ",".join(map(str, cpus)), *command.split()]
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode:
        raise SystemExit(f"`{command}` exited with {result.returncode}: {result.stderr[-1000:]}")


def read_pid(name: str) -> int:
    return int(json.loads(Path(f"c/run/{name}.pid").read_text())["pid"])


def read_resident_mb(pid: int) -> int:
    return int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024


def stop_load(load: subprocess.Popen[str]) -> None:
    """Exits if any answer was wrong."""
    load.send_signal(signal.SIGINT)
    summary = json.loads(load.communicate()[0].splitlines()[-1])
    if summary["wrong_answers"] or summary["stale_versions"] or summary["slots"]["invalid"]:
        raise SystemExit(f"load reported {summary}")


def start_cluster(options: argparse.Namespace, session_count: int) -> int:
    """Returns the ID of the measured process."""
    lease_count = int(session_count / options.groups * (1.02 if options.groups == 1 else 1.05))
    name, cluster = f"a-{options.role}-0", f"{options.binary} cluster"
    run_program(
        f"{cluster} up --dir c --profile fleet --no-agent --synthetic {RECORD_COUNT} --max-records {2 * RECORD_COUNT} "
        f"--tick-ms {options.tick_seconds * 1000} --pool-workers {options.workers} --parity-shards 0 "
        f"--worker-threads {2 if options.role == 'worker' else 1} --datagram-size 1472 --set publisher_count=1 "
        f"--set settings.groups_per_cell={options.groups} --set settings.leases_per_group={lease_count} "
        f"--set generation.slots_per_request={options.slots} {f'--stripes {options.stripes}' if options.stripes else ''}",
        CPUS[options.own_cpus :],
    )
    pid = read_pid(name)
    for moved_pid in [pid, *map(read_pid, options.overload)]:
        run_program(f"taskset --all-tasks --pid --cpu-list {','.join(map(str, CPUS[: options.own_cpus]))} {moved_pid}")
    return pid


def limit_cpu_share(share: float) -> None:
    """Leaves `share` of each millisecond of the first CPU to other processes, until this one ends."""
    if share == 1 or os.fork():
        return
    os.sched_setaffinity(0, CPUS[:1])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    while True:
        end_time = time.monotonic() + 0.001 * (1 - share)
        while time.monotonic() < end_time:
            pass
        time.sleep(0.001 * share)


def start_load(options: argparse.Namespace, session_counts: list[int], end_seconds: list[int]) -> subprocess.Popen[str]:
    additions = " ".join(
        f"--add-clients={end_seconds[index - 1] * 1000}:{session_counts[index] - session_counts[index - 1]}"
        for index in range(1, len(session_counts))
    )
    cpus = CPUS[options.own_cpus :]
    command = (
        f"taskset -c {','.join(map(str, cpus))} nice -n -10 {options.load_binary or options.binary} load "
        f"--client-config c/public/client.toml "
        f"--filter-source c/filters --records {RECORD_COUNT} --clients {session_counts[0]} {additions} --rate 200 "
        f"--listed-share 0.02 --updated-share 0 --admission-rate {ADMISSION_RATE} --link-threads {len(cpus) * 3 // 4} "
        f"--submit-threads 1 --duration-ms {(end_seconds[-1] + 5) * 1000} --series series.jsonl --timeout-seconds 60 "
        "--ready-share 0.95"
    )
    with open("load.log", "w") as log:
        return subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=log, text=True)


def wait_for_samples(load: subprocess.Popen[str], sample_count: int) -> list[Json]:
    series = Path("series.jsonl")
    while len(lines := series.read_text().split("\n")[:-1] if series.exists() else []) < sample_count:
        if load.poll() is not None:
            raise SystemExit(f"load exited with {load.returncode}: {Path('load.log').read_text()[-500:]}")
        time.sleep(0.05)
    return [json.loads(line) for line in lines[:sample_count]]


def read_cpu_seconds(pid: int) -> tuple[float, float, float]:
    """Returns the CPU time of the link thread, of the send threads and of all others."""
    seconds = [0.0, 0.0, 0.0]
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            index = 0 if task.name == str(pid) else 1 if (task / "comm").read_text().strip() == SEND_THREAD_NAME else 2
            seconds[index] += int((task / "schedstat").read_text().split()[0]) / 1e9
        except OSError:  # The thread has ended.
            continue
    return seconds[0], seconds[1], seconds[2]


def measure_step(options: argparse.Namespace, load: subprocess.Popen[str], pid: int, rate: int, end: int) -> bool:
    wait_for_samples(load, end - options.window_seconds)
    start_time, start_seconds = time.monotonic(), read_cpu_seconds(pid)
    samples = wait_for_samples(load, end)[-options.window_seconds :]
    duration = time.monotonic() - start_time
    link, send, other = ((new - old) / duration for old, new in zip(start_seconds, read_cpu_seconds(pid), strict=True))
    on_time_count = sum(sample["slots"]["on_time"] for sample in samples)
    finished_count = on_time_count + sum(sample["slots"][name] for sample in samples for name in MISSED_OUTCOMES)
    due_count = rate * options.window_seconds
    # Sessions that send too few slots must not pass.
    share = on_time_count / (due_count if finished_count < 0.97 * due_count else finished_count)
    process_rate = rate / (options.groups if options.role == "frontend" else options.workers)
    print(
        f"{rate} slots/s: {share:.2%} on time, {1e6 * (link + send) / process_rate:.2f} us/slot, link {link:.0%}, "
        f"send {send:.0%}, other {other:.0%}, {read_resident_mb(pid)} MB; "
        f"generator {1e6 * sum(sample['generator_vcpus'] for sample in samples) / due_count:.0f} us/slot, "
        f"{max(sample['max_link_lateness_ms'] for sample in samples):.0f} ms late, "
        f"{sum(sample['socket_drops'] for sample in samples)} drops",
        flush=True,
    )
    return bool(share >= 0.999)


def run_steps(options: argparse.Namespace) -> None:
    session_counts = [rate * options.tick_seconds // options.slots for rate in options.rates]
    end_seconds = [2 * options.tick_seconds + 2 + options.window_seconds]
    for previous, count in zip(session_counts, session_counts[1:], strict=False):
        join_seconds = (count - previous) // ADMISSION_RATE + 2 * options.tick_seconds + 3
        end_seconds.append(end_seconds[-1] + join_seconds + options.window_seconds)
    pid = start_cluster(options, session_counts[-1])
    load = start_load(options, session_counts, end_seconds)
    wait_for_samples(load, 1)
    limit_cpu_share(options.cpu_share)
    steps = zip(options.rates, end_seconds, strict=True)
    passed_rates = [rate for rate, end in steps if measure_step(options, load, pid, rate, end)]
    if options.perf_data:
        run_program(f"perf record -e cpu-clock -F 4999 -p {pid} -o {options.perf_data} -- sleep 3")
    stop_load(load)
    print(f"capacity {max(passed_rates, default=0)} slots/s")


def enter_namespaces(has_offload: bool = True) -> None:
    """Runs this program again in new namespaces and a temporary directory, and returns only there."""
    if os.getpid() != 1:
        # The end of a PID namespace's first process ends the cluster too.
        with tempfile.TemporaryDirectory() as directory:
            namespaces = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()
            environment = os.environ | {"LINK_THROUGHPUT_DIRECTORY": directory}
            sys.exit(subprocess.call([*namespaces, sys.executable, *sys.argv], env=environment))
    os.chdir(os.environ["LINK_THROUGHPUT_DIRECTORY"])
    run_program(f"ip link set lo up mtu 1500 {'' if has_offload else 'gso_max_segs 1'}")
    print("CPU family", re.findall(r"cpu family\s*: (\d+)", Path("/proc/cpuinfo").read_text())[0])


def main() -> None:
    options = parse_options()
    enter_namespaces(has_offload=not options.no_offload)
    run_steps(options)


if __name__ == "__main__":
    main()
