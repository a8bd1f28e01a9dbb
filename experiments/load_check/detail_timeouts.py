#!/usr/bin/env python3
"""Counts the timeouts of checks for records with 200-byte details, by what else their session is waiting for.

It has the conditions of `experiments/capacity.py`: four stripes, a 10 s tick, and a version with 300 changes every 60 s.
"""

import argparse
import json
import random
import subprocess
from collections import Counter
from pathlib import Path

KINDS = ["one match", "two matches in one URL", "two overlapping checks"]
SESSION_COUNT, RECORD_COUNT, TICK_MS, ROUND_COUNT = 2400, 5000, 10_000, 3
# A round outlasts its checks. The second of two overlapping checks starts within the median wait of the first.
ROUND_MS, MAX_GAP_MS = 180_000, 40_000


def write_records(path: Path, urls: list[str], label: str) -> None:
    records = [{"url": url, "threat_type": "malware", "detail": f"{label} {url}".ljust(200, "x")} for url in urls]
    path.write_text("".join(json.dumps(record) + "\n" for record in records))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("output_directory", type=Path)
parser.add_argument("--update-interval-ms", type=int, default=60_000)
options, generator = parser.parse_args(), random.Random(1)
directory, duration_ms = options.output_directory, (ROUND_COUNT + 1) * ROUND_MS
(directory / "updates").mkdir(parents=True)
urls = [
    f"{host}-{index}.test/{path}"
    for index in range(RECORD_COUNT)
    for host, path in [("one", ""), ("two", ""), ("two", "kit")]
]
write_records(directory / "list.jsonl", urls, "first")
for offset in range(options.update_interval_ms, duration_ms, options.update_interval_ms):
    write_records(directory / f"updates/{offset}.jsonl", [f"new-{offset}-{index}.test/" for index in range(180)], "new")
workload = {"client_count": SESSION_COUNT, "tick_ms": TICK_MS, "slots_per_tick": SESSION_COUNT, "max_refused_share": 1}
(directory / "workload.json").write_text(json.dumps(workload))
lookups = []
for session in range(SESSION_COUNT):
    phase_ms, kind = generator.randrange(ROUND_MS), KINDS[session % len(KINDS)]
    for offset in range(phase_ms, ROUND_COUNT * ROUND_MS, ROUND_MS):
        first, second = generator.sample(range(RECORD_COUNT), 2)
        lookups.append(
            (offset, session, f"https://two-{first}.test/kit" if kind == KINDS[1] else f"https://one-{first}.test/")
        )
        if kind == KINDS[2]:
            lookups.append((offset + generator.randrange(MAX_GAP_MS), session, f"https://one-{second}.test/"))
lookups.sort()
(directory / "lookups.csv").write_text("".join(f"{offset},{session},{url}\n" for offset, session, url in lookups))
command = f"blindlist replay {directory} --profile fleet --history {directory}/history.jsonl --link-threads 1"
subprocess.run(command.split())
outcomes = {kind: Counter[str]() for kind in KINDS}
for result in map(json.loads, (directory / "history.jsonl").read_text().splitlines()):
    if result["event"] == "lookup":
        outcome = result.get("code", result["status"]) + " after the decision" * ("verified_threat_type" in result)
        outcomes[KINDS[lookups[result["lookup_index"]][1] % len(KINDS)]][outcome] += 1
for kind, counts in outcomes.items():
    print(f"{kind}: {dict(counts)}")
