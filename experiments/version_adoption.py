#!/usr/bin/env python3
"""Measures how long a version with additions takes to be in use by the clients of profile `fleet`, at the 30 s tick.

Each version is published once all clients use the previous one. See journal/gains-0.3.0.md.
"""

import argparse
import json
import time
from pathlib import Path

from capacity import Load, run_program, start_cluster

SHARES = (0.5, 0.9, 0.99, 1)
TIMEOUT_SECONDS = 300


def publish_additions(binary: str, directory: Path, label: int, count: int) -> None:
    update = directory / "update.jsonl"
    rows = (
        {"op": "upsert", "url": f"new-{label}-{index}.example/", "threat_type": "malware", "detail": "x" * 200}
        for index in range(count)
    )
    update.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    run_program(binary, "publish", "--dir", directory, "--update", update)


def wait_for_adoption(load: Load, previous_version: int) -> tuple[int, dict[float, float]]:
    """Returns the clients' newest version, and the seconds until each of SHARES of them had one after `previous_version`."""
    start, seconds_by_share, version = time.monotonic(), dict[float, float](), previous_version
    while 1 not in seconds_by_share:
        if time.monotonic() - start > TIMEOUT_SECONDS:
            raise SystemExit(f"some clients still use version {previous_version} after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)
        for sample in load.read_new_samples():
            counts = {int(number): count for number, count in sample["clients_by_version"].items()}
            version = max(version, *counts)
            new_count = sum(count for number, count in counts.items() if number > previous_version)
            for share in SHARES:
                if new_count >= share * sample["started_clients"]:
                    seconds_by_share.setdefault(share, time.monotonic() - start)
    return version, seconds_by_share


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--records", type=int, default=16_000_000)
    parser.add_argument("--stripes", type=int, default=4)
    parser.add_argument("--clients", type=int, default=2000)
    parser.add_argument("--additions", type=int, nargs="+", default=(300, 300, 300), help="of each version")
    options = parser.parse_args()
    binary, record_count = options.binary, options.records - sum(options.additions)
    with (
        start_cluster(
            binary, profile="fleet", stripes=options.stripes, max_records=options.records, synthetic=record_count,
            clients=2 * options.clients, pool_workers=1, parity_shards=0, worker_threads=1, set="publisher_count=1",
        ) as directory,
        Load(
            binary, directory, filter_source=directory / "filters", records=record_count, clients=options.clients,
            rate=20, listed_share=0.01, updated_share=0, link_threads=1, submit_threads=1, duration_ms=86_400_000,
        ) as load,
    ):  # fmt: skip
        version, _ = wait_for_adoption(load, 0)
        for count in options.additions:
            publish_additions(binary, directory, version, count)
            version, seconds_by_share = wait_for_adoption(load, version)
            times = ", ".join(f"{share:.0%} {seconds:.0f} s" for share, seconds in seconds_by_share.items())
            print(f"version {version}, {count} additions: {times}", flush=True)
        load.interrupt()
        print(f"slots: {load.wait_for_summary()['slots']}")


if __name__ == "__main__":
    main()
