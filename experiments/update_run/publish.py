#!/usr/bin/env python3
"""Publishes updates one after the other, and prints a JSON line for each. See README.md."""

import argparse
import base64
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path

SMALL_CHANGE_COUNT = 300
# Three large updates that leave the size of the list unchanged, and a small one behind them.
BURST = ["add", "change", "delete", "small"]


def write_update(path: Path, kind: str, label: str, change_count: int) -> None:
    """The large updates with one `label` concern the same entries."""
    generator = random.Random(f"{kind} {label}")
    name, count = (f"{path.stem}-{label}", SMALL_CHANGE_COUNT) if kind == "small" else (label, change_count)
    with path.open("w") as file:
        for index in range(count):
            change = {"op": "delete", "url": f"e{index}.update-{name}.example/"}
            if kind != "delete":
                detail = base64.b64encode(generator.randbytes(150)).decode()
                change |= {"op": "upsert", "threat_type": "phishing", "detail": detail}
            print(json.dumps(change), file=file)


def publish_updates(
    binary: str, node_file: Path, kinds: list[str], change_count: int, interval_seconds: float, output: Path
) -> int:
    """Appends the lines to `output`, and returns the last version."""
    label, version = str(time.time_ns()), 0
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, f"{index}.jsonl") for index in range(len(kinds))]
        for path, kind in zip(paths, kinds, strict=True):
            write_update(path, kind, label, change_count)
        for path, kind in zip(paths, kinds, strict=True):
            start = time.time()
            command = [binary, "publish", "--config", str(node_file), "--update", str(path)]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if result.returncode:
                raise SystemExit(result.stderr)
            version = json.loads(result.stdout)["version"]
            with output.open("a") as file:
                print(json.dumps({"kind": kind, "start": start, "end": time.time(), "version": version}), file=file)
            time.sleep(max(0, start + interval_seconds - time.time()))
    return version


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("node_file", type=Path, help="of the leading publisher")
    parser.add_argument("output", type=Path, help="a file with the suffix .publications")
    parser.add_argument("--kinds", nargs="+", choices=BURST, default=BURST)
    parser.add_argument("--changes", type=int, default=300_000, help="of a large update")
    parser.add_argument("--interval-seconds", type=float, default=0, help="between the starts of two publications")
    parser.add_argument("--repeat", type=int, default=1, help="the number of times that --kinds is published")
    options = parser.parse_args()
    kinds = options.kinds * options.repeat
    publish_updates(options.binary, options.node_file, kinds, options.changes, options.interval_seconds, options.output)


if __name__ == "__main__":
    main()
