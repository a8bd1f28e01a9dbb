#!/usr/bin/env python3
"""Runs the frontends of one machine of deploy/plan-40-million at their planned load, and kills and restarts them.

The machine has all of operator A's frontends, so each client has two of its sessions. Operator B, the workers and `load`,
which verifies every answer, run on the remaining CPUs. The first restart leaves each group one member, as the loss of a
planned machine does. The list has 1,000 records, the tick is 30 s, and the MTU is 1,500. The defaults need about 30 CPUs.
Build BINARY with link_depth.patch, for the message sizes of 16M records. Requires root, for a network namespace.
See journal/link-throughput.md.

    planned_machine.py BINARY
    planned_machine.py BINARY --groups 1 --sessions-per-frontend 50000 --restart-counts 1 --own-cpus 2
"""

import argparse
import itertools
import os
import signal
import subprocess
import time

from link_throughput import (
    CPUS,
    MISSED_OUTCOMES,
    RECORD_COUNT,
    enter_namespaces,
    read_cpu_seconds,
    read_pid,
    read_resident_mb,
    run_program,
    stop_load,
    wait_for_samples,
)

TICK_SECONDS = 30
SAMPLE_SECONDS = 5
# What deploy/systemd sets.
HUGE_PAGE_TUNABLE = "glibc.malloc.hugetlb=1"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--load-binary", type=os.path.abspath, help="for the generator, if it is not BINARY")
    parser.add_argument("--groups", type=int, default=2, help="the machine has both members of each")
    parser.add_argument("--sessions-per-frontend", type=int, default=675_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--own-cpus", type=int, default=7, help="for the machine's frontends")
    parser.add_argument("--admission-rate", type=int, default=12_000)
    parser.add_argument("--restart-counts", type=int, nargs="+", default=[2, 4], help="the frontends of each restart")
    parser.add_argument("--recovery-ticks", type=int, default=3, help="the ticks to measure after each restart")
    return parser.parse_args()


def start_cluster(options: argparse.Namespace) -> None:
    # The plan's groups have 2.5% more leases than clients.
    run_program(
        f"{options.binary} cluster up --dir c --profile fleet --no-agent --synthetic {RECORD_COUNT} --stripes 4 "
        f"--max-records {2 * RECORD_COUNT} --pool-workers {options.workers} --parity-shards {min(2, options.workers - 1)} "
        f"--worker-threads 1 --datagram-size 1400 --set publisher_count=1 --set settings.groups_per_cell={options.groups} "
        f"--set settings.leases_per_group={options.sessions_per_frontend * 41 // 40}",
        CPUS[options.own_cpus :],
    )


def start_load(options: argparse.Namespace) -> subprocess.Popen[str]:
    cpus = CPUS[options.own_cpus :]
    command = (
        f"taskset -c {','.join(map(str, cpus))} nice -n -10 {options.load_binary or options.binary} load "
        f"--client-config c/public/client.toml --filter-source c/filters --records {RECORD_COUNT} "
        f"--clients {options.groups * options.sessions_per_frontend} --rate 2000 --listed-share 0.02 --updated-share 0 "
        f"--admission-rate {options.admission_rate} --link-threads {len(cpus) * 3 // 4} --submit-threads 1 "
        f"--duration-ms 3600000 --sample-interval-ms {SAMPLE_SECONDS * 1000} --series series.jsonl --timeout-seconds 100 "
        "--ready-share 0.999"
    )
    with open("load.log", "w") as log:
        return subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=log, text=True)


def start_frontends(options: argparse.Namespace, names: list[str]) -> None:
    run_program(f"{options.binary} cluster start --dir c --no-wait {' '.join(names)}", CPUS[: options.own_cpus])


def kill_frontends(names: list[str]) -> None:
    for pid in map(read_pid, names):
        os.kill(pid, signal.SIGKILL)
        # The first process of a PID namespace is the parent of every daemon.
        os.waitpid(pid, 0)


def measure_tick(label: str, load: subprocess.Popen[str], names: list[str], end_index: int) -> None:
    """Prints the tick that ends with the sample `end_index`, which starts now."""
    pids = list(map(read_pid, names))
    start_time, start_seconds = time.monotonic(), [read_cpu_seconds(pid) for pid in pids]
    samples = wait_for_samples(load, end_index)[-TICK_SECONDS // SAMPLE_SECONDS :]
    duration = time.monotonic() - start_time
    loads = [
        [(new - old) / duration for old, new in zip(start, read_cpu_seconds(pid), strict=True)]
        for pid, start in zip(pids, start_seconds, strict=True)
    ]
    on_time_count = sum(sample["slots"]["on_time"] for sample in samples)
    missed_count = sum(sample["slots"][name] for sample in samples for name in MISSED_OUTCOMES)
    print(
        f"{label}: {on_time_count} on time, {missed_count} missed, {samples[-1]['connected_clients']} connected; "
        f"{sum(map(sum, loads)):.2f} CPUs, busiest link thread {max(link for link, _, _ in loads):.0%}, "
        f"{sum(map(read_resident_mb, pids))} MB; generator {max(sample['generator_vcpus'] for sample in samples):.1f} CPUs, "
        f"{max(sample['max_link_lateness_ms'] for sample in samples):.0f} ms late",
        flush=True,
    )


def main() -> None:
    options = parse_options()
    enter_namespaces()
    os.environ["GLIBC_TUNABLES"] = HUGE_PAGE_TUNABLE
    names = [f"a-frontend-{2 * index + member}" for member in (0, 1) for index in range(options.groups)]
    start_cluster(options)
    kill_frontends(names)
    start_frontends(options, names)
    load, start_time = start_load(options), time.monotonic()
    samples_per_tick = TICK_SECONDS // SAMPLE_SECONDS
    wait_for_samples(load, 1)
    print(
        f"ready after {time.monotonic() - start_time:.0f} s; the generator has {read_resident_mb(load.pid)} MB",
        flush=True,
    )
    end_indices = itertools.count(1 + samples_per_tick, samples_per_tick)
    measure_tick("steady", load, names, next(end_indices))
    for restart_count in options.restart_counts:
        kill_frontends(names[:restart_count])
        start_frontends(options, names[:restart_count])
        for tick in range(1, options.recovery_ticks + 1):
            measure_tick(f"{restart_count} restarted, tick {tick}", load, names, next(end_indices))
    stop_load(load)


if __name__ == "__main__":
    main()
