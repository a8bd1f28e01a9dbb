#!/usr/bin/env python3
"""Prints the rates between two times from the output of sample.py: one row for each machine, and their mean."""

import argparse
import json
from pathlib import Path


def compute_rates(path: Path, start: float, end: float) -> dict[str, float]:
    samples = [sample for sample in map(json.loads, path.read_text().splitlines()) if start <= sample["time"] <= end]
    samples = [sample for sample in samples if not sample.get("gauge_unreachable")]
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    return {
        name: sum(sample.get(name, 0) for sample in samples) / len(samples)
        if name.startswith("gauge_")
        else (last[name] - first.get(name, 0)) / (last["time"] - first["time"])
        for name in last
        if name != "time"
    }


def format_rates(rates: dict[str, float]) -> str:
    return " ".join(f"{name.split('_', 1)[1]}={value:.4g}" for name, value in sorted(rates.items()) if value)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start-unix", type=float, required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("samples", type=Path, nargs="+")
    options = parser.parse_args()
    rows = [compute_rates(path, options.start_unix, options.start_unix + options.seconds) for path in options.samples]
    print("\n".join(map(format_rates, rows)))
    if len(rows) > 1:
        names = {name for row in rows for name in row}
        print("mean:", format_rates({name: sum(row.get(name, 0) for row in rows) / len(rows) for name in names}))


if __name__ == "__main__":
    main()
