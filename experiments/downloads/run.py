#!/usr/bin/env python3
"""Measures a real agent's prefilter downloads through nginx, with TLS and a round trip of 100 ms.

Needs root, nginx, openssl and iproute2:

    cargo build --release --workspace --bin blindlist --example measure_client
    unshare -n experiments/downloads/run.py SCENARIO
"""

import argparse
import collections
import json
import shutil
import tempfile
import time
from pathlib import Path

from testbed import CDN_PORT, FAULTY_PORT, GZIP_PORT, NO_RANGE_PORT, REPOSITORY, Request, Testbed, run_command

VERSION_INTERVAL = 300


def describe_requests(requests: list[Request]) -> str:
    kinds = collections.Counter(Path(request.path).suffix[1:] for request in requests)
    ranges = [request.range_header for request in requests if request.range_header != "-"]
    size, error_count = sum(request.size for request in requests), sum(request.status >= 400 for request in requests)
    return f"{size / 1e6:.2f} MB in {len(requests)} requests {dict(kinds)}, {error_count} errors, ranges {ranges[:3]}"


def create_state(testbed: Testbed, change_count: int, missed_count: int) -> int:
    """Leaves the state directory `stored` behind by `missed_count` versions, and returns the newest version.

    It has version 65, which is the furthest from the next aligned range.
    """
    testbed.start_service((65 + missed_count) * change_count)
    version = testbed.publish_versions(65, change_count, missed_count * VERSION_INTERVAL)
    testbed.start_nginx()
    agent = testbed.start_agent("stored", has_delay=False)
    agent.wait_for_version(version)
    agent.stop_process()
    version = testbed.publish_versions(missed_count, change_count)
    time.sleep(4)
    testbed.take_requests()
    return version


def measure_catch_up(testbed: Testbed, change_count: int, missed_count: int) -> None:
    """Times a start of the process, which does all that a wake does and loads the stored prefilter too."""
    version = create_state(testbed, change_count, missed_count)
    for name in ("first", "second", "third", "fourth", "fifth"):
        shutil.copytree(testbed.root / "stored", testbed.root / name)
        agent = testbed.start_agent(name)
        seconds = agent.wait_for_version(version)
        time.sleep(3)
        print(
            f"not listed after {seconds:.2f} s, CPU {agent.read_cpu_seconds():.2f} s,"
            f" written {agent.read_counter('io', 'write_bytes:') / 1e6:.1f} MB,"
            f" private {agent.read_counter('status', 'RssAnon:') * 1024e-6:.1f} MB"
            f" (sampled peak {agent.peak_private_kib * 1024e-6:.1f}),"
            f" {describe_requests(testbed.take_requests())}"
        )
        agent.stop_process()


def measure_updates(testbed: Testbed) -> None:
    """Publishes twelve updates that are too large for the lanes."""
    testbed.start_service(130_000)
    version = testbed.publish_versions(1, 10_000)
    testbed.start_nginx()
    agent = testbed.start_agent("agent")
    agent.wait_for_version(version)
    testbed.take_requests()
    for _ in range(12):
        agent.wait_for_version(testbed.publish_versions(1, 10_000))
    print(describe_requests(testbed.take_requests()))


def copy_faulty_mirror(testbed: Testbed) -> Path:
    """Publishes one version, and returns the faulty mirror's copy of its snapshot."""
    testbed.start_service(0)
    testbed.publish_versions(1, 0)
    return next(shutil.copytree(testbed.root / "files", testbed.root / "faulty").glob("*.snapshot"))


def measure_first_download(testbed: Testbed, fault: str) -> None:
    """Compares a first start at 20 Mbit/s with one that has `fault` halfway through the snapshot."""
    snapshot = copy_faulty_mirror(testbed)
    contents = bytearray(snapshot.read_bytes())
    if fault == "corrupt":
        contents[len(contents) // 2] ^= 1
        snapshot.write_bytes(contents)
    if fault == "compressed":
        run_command(f"gzip -r {snapshot.parent}")
    testbed.start_nginx(f"limit_rate_after {len(contents) // 2}; limit_rate 1;" if fault == "stall" else "")
    testbed.limit_rate(20_000)
    agent = testbed.start_agent("baseline")
    baseline = agent.wait_for_version(1)
    agent.stop_process()
    testbed.take_requests()
    agent = testbed.start_agent("agent", (FAULTY_PORT, CDN_PORT) if fault in ("stall", "corrupt") else (CDN_PORT,))
    time.sleep(baseline / 2)
    if fault == "address":
        testbed.change_address()
    if fault == "compressed":
        print(f"stopped within the download in {agent.stop_process():.2f} s")
        agent = testbed.start_agent("agent", (GZIP_PORT,))
    seconds = agent.wait_for_version(1)
    print(f"{seconds:.1f} s, {baseline:.1f} s without the fault, {describe_requests(testbed.take_requests())}")


def measure_slow_start(testbed: Testbed) -> None:
    """Starts at 100 kbit/s. A version is published every five minutes, and the sixth of them has a new snapshot."""
    testbed.start_service(300 * 300)
    version = testbed.publish_versions(250, 300)
    testbed.start_nginx()
    testbed.limit_rate(100)
    agent = testbed.start_agent("agent")
    for _ in range(24):
        try:
            seconds = agent.wait_for_version(version, VERSION_INTERVAL)
            return print(f"version {version} after {seconds:.0f} s, {describe_requests(testbed.take_requests())}")
        except TimeoutError:
            version = testbed.publish_versions(1, 300)
    raise TimeoutError("the download has not finished in two hours")


def measure_late_failures(testbed: Testbed) -> None:
    """Serves a snapshot that is 10 bytes short, with and without ranges. The agent restarts every minute."""
    snapshot = copy_faulty_mirror(testbed)
    snapshot.write_bytes(snapshot.read_bytes()[:-10])
    testbed.start_nginx()
    for port in (NO_RANGE_PORT, FAULTY_PORT):
        for minute in range(3 if port == NO_RANGE_PORT else 12):
            agent = testbed.start_agent(f"agent-{port}", (port,), has_delay=False)
            time.sleep(60)
            agent.stop_process()
            print(f"port {port}, minute {minute}: {describe_requests(testbed.take_requests())}")


def measure_simultaneous_wake(testbed: Testbed, client_count: int = 1000) -> None:
    """Compares `plan` with agents that start together in their own state directories. Use a smaller list.

    Each of four wakes follows 149 versions, which vary the offset within every aligned range.
    """
    change_count, missed_count, wake_count = 100, 149, 4
    # A stored version must look expired at the next start.
    age_seconds = 3 * VERSION_INTERVAL
    testbed.start_service((256 + wake_count * missed_count) * change_count)
    version = testbed.publish_versions(256, change_count, age_seconds)
    testbed.start_nginx()
    for remaining_count in reversed(range(wake_count + 1)):
        agents = [testbed.start_agent(f"agent-{index}", has_delay=False) for index in range(client_count)]
        for agent in agents:
            agent.wait_for_version(version)
        seconds = time.monotonic() - agents[0].start_time
        for agent in agents:
            agent.stop_process()
        print(f"{client_count} agents current within {seconds:.1f} s, {describe_requests(testbed.take_requests())}")
        if remaining_count > 0:
            version = testbed.publish_versions(missed_count, change_count, age_seconds)
    command = (
        f"{testbed.build_directory}/blindlist plan --json --scan-rate 1 --records {testbed.max_records}"
        f" --changes-per-version {change_count} --sleep-hours {missed_count * VERSION_INTERVAL / 3600}"
    )
    print(json.loads(run_command(command))["mirrors"])


SCENARIOS = {
    "stall": lambda testbed: measure_first_download(testbed, "stall"),
    "corrupt": lambda testbed: measure_first_download(testbed, "corrupt"),
    "address": lambda testbed: measure_first_download(testbed, "address"),
    "compressed": lambda testbed: measure_first_download(testbed, "compressed"),
    "updates": measure_updates,
    "wake": lambda testbed: measure_catch_up(testbed, 300, 144),
    "wake-large": lambda testbed: measure_catch_up(testbed, 10_000, 144),
    "week": lambda testbed: measure_catch_up(testbed, 300, 2016),
    "slow": measure_slow_start,
    "late": measure_late_failures,
    "simultaneous": measure_simultaneous_wake,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--records", type=int, default=16_000_000)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "target/release")
    options = parser.parse_args()
    if "/32" in Path("/proc/net/fib_trie").read_text():
        parser.error("the network namespace has addresses; run this under `unshare -n`")
    with (
        tempfile.TemporaryDirectory() as root,
        Testbed(Path(root), options.build_directory, options.records) as testbed,
    ):
        SCENARIOS[options.scenario](testbed)


if __name__ == "__main__":
    main()
