#!/usr/bin/env python3
"""Checks a record of `run.py` against a model of the list. Usage: verify.py BINARY OUTPUT_DIRECTORY"""

import bisect
import csv
import hashlib
import json
import os
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Contents = dict[str, tuple[str, str]]
STORES = [f"{operator}-store-{index}" for operator in "ab" for index in range(3)]
violations: dict[str, list[object]] = defaultdict(list)


def read_json_lines(path: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def hash_expression(expression: str) -> str:
    return hashlib.sha256(expression.encode()).hexdigest()


def export_version(store: str, number: int) -> Contents | None:
    result = subprocess.run(
        [binary, "export", "--config", f"c/nodes/{store}/config.toml", "--version", str(number)], capture_output=True
    )
    rows = json.loads(b"[" + b",".join(result.stdout.splitlines()) + b"]")
    return None if result.returncode else {row["hash"]: (row["threat_type"], row["detail"]) for row in rows}


def build_versions() -> dict[int, Contents]:
    """Derives each version from the submitted changes. Only for a repeated publication does an export select the version."""
    saved = {event["url"]: event for event in events["saved"]}
    contents = {
        hash_expression(row["url"]): (row["threat_type"], row["detail"]) for row in read_json_lines("w/list.jsonl")
    }
    versions, pending = dict[int, Contents](), [event["changes"] for event in events["submitted"]]
    while True:
        number = len(versions) + 1
        with ThreadPoolExecutor() as pool:
            exports = list(pool.map(export_version, STORES, [number] * len(STORES)))
        if not any(exports) and number > max(event["version"] for event in saved.values()):
            return versions
        for changes in list(pending):
            event = saved.get(changes[0]["url"], {"attempt": 1, "version": None})
            is_exported = (hash_expression(changes[0]["url"]) in next(filter(None, exports), {})) == (
                changes[0]["op"] == "upsert"
            )
            if event["version"] == number or event["attempt"] > 0 and is_exported:
                pending.remove(changes)
                for change in changes:
                    contents.pop(hash_expression(change["url"]), None)
                    if change["op"] == "upsert":
                        contents[hash_expression(change["url"])] = (change["threat_type"], change["detail"])
        versions[number] = dict(contents)
        violations["lost or wrong version"] += [
            (store, number, export is None)
            for store, export in zip(STORES, exports, strict=False)
            if export != contents
        ]


def read_replay_checks() -> list[dict[str, Any]]:
    rows, start = list(csv.reader(Path("w/lookups.csv").read_text().splitlines())), events["start"][0]["replay_start"]
    results = sorted(
        (row for row in read_json_lines("history.jsonl") if row["event"] == "lookup"),
        key=lambda row: row["lookup_index"],
    )
    assert [result["lookup_index"] for result in results] == list(range(len(rows))), (
        "expected one result for each row of lookups.csv"
    )
    return [
        {"client": f"replay/{client}", "url": url, "result": result, "is_suspected": "suspected_ms" in result}
        | {"start": start + result["start_ms"] / 1000, "time": start + result["end_ms"] / 1000}
        for (_, client, url), result in zip(rows, results, strict=False)
    ]


def find_matches(contents: Contents, url: str) -> list[tuple[str, ...]]:
    expressions = {url.removeprefix("https://"), url.removeprefix("https://").removesuffix("kit")}
    return sorted(
        (expression, *contents[hash_expression(expression)])
        for expression in expressions
        if hash_expression(expression) in contents
    )


def verify_answers(checks: list[dict[str, Any]], versions: dict[int, Contents]) -> None:
    expiry_starts = {
        number: min((event["time"] for event in events["saved"] if event["version"] > number), default=float("inf"))
        for number in versions
    }
    newest, max_staleness = dict[str, Any](), 0.0
    for check in checks:
        result, number = check["result"], check["result"].get("version")
        if result["status"] == "refused":
            continue
        if number not in versions or check["client"].startswith("no-links"):
            violations["answer without a saved version or links"].append(check)
            continue
        expected = find_matches(versions[number], check["url"])
        actual = sorted(
            (match["expression"], match["threat_type"], match["detail"]) for match in result.get("matches", [])
        )
        if actual != expected or (result["status"] == "listed") != bool(expected):
            violations["wrong answer"].append((check, expected))
        staleness = check["time"] - expiry_starts[number]
        max_staleness = max(max_staleness, staleness)
        if staleness > events["start"][0]["freshness_ms"] / 1000:
            violations["stale answer"].append((staleness, check))
        newest_number, newest_time = newest.get(check["client"], (0, 0))
        if number < newest_number and check["start"] > newest_time:
            violations["version regression"].append(check)
        if number > newest_number:
            newest[check["client"]] = (number, check["time"])
    print(f"oldest superseded version in an answer: {max_staleness:.1f} s")


def verify_provisional_results(checks: list[dict[str, Any]], versions: dict[int, Contents]) -> None:
    """From 10 s after its start, the agent without links must match a version that was the newest within 30 s."""
    starts = [events["start"][0]["time"]] + [event["time"] for event in events["agent_restart"]]
    # A publisher of the old release writes no pointer, and a failed download backs off for up to 90 s.
    first_time = max(
        (
            event["time"] + 90
            for event in events["fault"]
            if (event["action"], event["nodes"]) == ("upgrade", "publisher")
        ),
        default=0,
    )
    for check in checks:
        if (
            check["client"].startswith("no-links")
            and check["time"] > first_time
            and not any(0 <= check["time"] - start < 10 for start in starts)
        ):
            first = max(
                (event["version"] for event in events["saved"] if event["time"] < check["start"] - 30), default=1
            )
            last = min(
                (event["version"] for event in events["saved"] if event["time"] > check["time"] + 5),
                default=len(versions),
            )
            if not any(
                bool(find_matches(versions[number], check["url"])) == check["result"].get("suspected", False)
                for number in range(first, last + 1)
            ):
                violations["wrong provisional result"].append(check)


def print_phases(checks: list[dict[str, Any]]) -> None:
    phases = [{"time": events["start"][0]["time"], "action": "start", "nodes": ""}, *events["fault"]]
    phase_counts, client_counts = defaultdict[int, Counter[str]](Counter), defaultdict[str, Counter[str]](Counter)
    for check in checks:
        outcome = check["result"].get("reason", check["result"]["status"]).split(":")[0]
        client_counts[check["client"].split("/")[0]][outcome] += 1
        if outcome != "links_disabled":
            phase_counts[bisect.bisect(phases, check["time"], key=lambda phase: phase["time"]) - 1][outcome] += 1
    for index, phase in enumerate(phases):
        print(
            f"{phase['time'] - phases[0]['time']:4.0f} s {phase['action']} {phase['nodes']}: {dict(phase_counts[index])}"
        )
    for client, counts in client_counts.items():
        print(client, dict(counts))


binary = Path(sys.argv[1]).resolve()
os.chdir(sys.argv[2])
events: dict[str, list[dict[str, Any]]] = defaultdict(list)
for logged in read_json_lines("events.jsonl"):
    events[logged["event"]].append(logged)
all_versions, all_checks = (
    build_versions(),
    sorted(events["check"] + read_replay_checks(), key=lambda check: check["time"]),
)
print_phases(all_checks)
verify_answers(all_checks, all_versions)
verify_provisional_results(all_checks, all_versions)
digest_counts = Counter(name for name, _ in {(event["name"], event["digest"]) for event in events["filter_file"]})
violations["changed prefilter file"] = [name for name, count in digest_counts.items() if count > 1]
violations["no recovery"] = [event for event in events["recovery"] if event["failure"]]
violations["blocked caller or dead node"] = events["end"][0]["blocked_threads"] + events["end"][0]["dead_nodes"]
print("recovery seconds:", [event["seconds"] for event in events["recovery"]])
print("guarded commands:", dict(Counter((event["command"], event["exit_code"]) for event in events["guarded"])))
print(
    f"{sum('version' in check['result'] for check in all_checks)} answers, {len(all_versions)} versions, {len(digest_counts)} prefilter files"
)
print(f"{len(events['saved'])} publications in {len({event['version'] for event in events['saved']})} versions")
for kind, cases in violations.items():
    if cases:
        print(f"VIOLATION, {kind}: {len(cases)}, first {cases[:4]}")
sys.exit(any(violations.values()))
