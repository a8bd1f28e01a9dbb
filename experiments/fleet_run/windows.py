#!/usr/bin/env python3
"""Prints the slots and sessions of `load --series` files, summed over the files and over windows of time."""

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path

OUTCOMES = ["on_time", "late", "refused", "lost", "invalid"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start", type=int, default=0, help="seconds from time 0")
    parser.add_argument("--seconds", type=int, default=30, help="the length of a window")
    parser.add_argument("--stride", type=int, help="the seconds between the starts of two windows [default: --seconds]")
    parser.add_argument("--tick-seconds", type=float, default=30)
    parser.add_argument("series", type=Path, nargs="+")
    options = parser.parse_args()
    stride = options.stride or options.seconds
    totals = defaultdict[int, Counter[str]](Counter)
    lateness = defaultdict[int, float](float)
    for path in options.series:
        session_counts = {}
        previous = {"time_ms": 0}
        for line in map(json.loads, path.read_text().splitlines()):
            # A new session sends its first slot up to a tick after its start, so a ramp lowers the share of the due slots.
            due_count = line["started_clients"] * (line["time_ms"] - previous["time_ms"]) / 1000 / options.tick_seconds
            previous = line
            # A line has the counts of the interval that ends at its time.
            window_index, offset = divmod(round(line["time_ms"] / 1000) - 1 - options.start, stride)
            if window_index >= 0 and offset < options.seconds:
                totals[window_index].update({outcome: line["slots"][outcome] for outcome in OUTCOMES})
                totals[window_index]["due"] += round(due_count)
                totals[window_index]["socket_drops"] += line["socket_drops"]
                lateness[window_index] = max(lateness[window_index], line["max_link_lateness_ms"])
                session_counts[window_index] = line["connected_clients"]
        for window_index, session_count in session_counts.items():
            totals[window_index]["sessions"] += session_count
    for window_index, counts in sorted(totals.items()):
        slot_count = sum(counts[outcome] for outcome in OUTCOMES)
        # Slots that a lagging generator or a rejoining session never sent are due, but do not end.
        ended_share, due_share = (counts["on_time"] / max(count, 1) for count in [slot_count, counts.pop("due")])
        shares = f"{ended_share:8.3%} of the ended, {due_share:8.3%} of the due"
        details = " ".join(f"{name}={count}" for name, count in counts.items() if count and name != "on_time")
        start = options.start + window_index * stride
        rate = slot_count / options.seconds
        print(f"{start:5} s {rate:7.0f} slots/s {shares} {details} lateness_ms={lateness[window_index]:.0f}")


if __name__ == "__main__":
    main()
