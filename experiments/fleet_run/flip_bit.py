#!/usr/bin/env python3
"""Flips one bit of a running worker's table, and prints when its machine's frontend excludes it. See README.md."""

import argparse
import json
import time
import urllib.request
from pathlib import Path
from typing import Any


def read_status(address: str) -> Any:
    with urllib.request.urlopen(f"http://{address}/status", timeout=5) as response:
        return json.load(response)


def flip_table_bit(pid: int) -> None:
    """Flips a bit in the largest writable mapping, which holds slices."""
    mappings = [line.split() for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
    ranges = [range(*(int(bound, 16) for bound in fields[0].split("-"))) for fields in mappings if "w" in fields[1]]
    table = max(ranges, key=len)
    address = table[len(table) // 7]
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(address)
        value = memory.read(1)[0]
        memory.seek(address)
        memory.write(bytes([value ^ 1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker", required=True, help="its management address")
    parser.add_argument("--frontend", required=True, help="its management address")
    parser.add_argument("--seconds", type=int, default=330)
    options = parser.parse_args()
    flip_table_bit(read_status(options.worker)["pid"])
    start_time, previous_state = time.monotonic(), None
    while (elapsed := time.monotonic() - start_time) < options.seconds:
        excluded = read_status(options.frontend)["details"]["excluded_workers"]
        worker = read_status(options.worker)
        state = f"excluded={excluded} mismatches={worker['details']['table_mismatch_count']} ready={worker['is_ready']}"
        if state != previous_state:
            print(f"{elapsed:.1f} s: {state}", flush=True)
        previous_state = state
        time.sleep(0.2)


if __name__ == "__main__":
    main()
