#!/usr/bin/env python3
"""Checks a record of `run.py`, and prints the figures of each phase. Usage: verify.py OUTPUT_DIRECTORY"""

import csv
import hashlib
import itertools
import json
import os
import re
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import model

TICK_SECONDS, DEADLINE_SECONDS, FRESHNESS_SECONDS = 30, 3, 600
FIRST_AGENT_PORT, SERVER_TICK_SECONDS = 15000, 0.1
violations: dict[str, list[object]] = defaultdict(list)


def read_json_lines(path: str) -> list[dict[str, Any]]:
    text = Path(path).read_text() if Path(path).exists() else ""
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n")]


def read_replay_checks() -> list[dict[str, Any]]:
    rows = list(csv.reader(Path("w/lookups.csv").read_text().splitlines()))
    return [
        {"client": rows[result["lookup_index"]][1], "url": rows[result["lookup_index"]][2], "result": result}
        | {"start": start_time + result["start_ms"] / 1000, "time": start_time + result["end_ms"] / 1000}
        for result in read_json_lines("history.jsonl")
        if result["event"] == "lookup"
    ]


def list_steps(version: int) -> set[int]:
    """Returns the updates that `version` may be at. Only an update with a failed attempt can precede its confirmation."""
    confirmed = [event for event in events["saved"] if event["version"] <= version]
    step = confirmed[-1]["step"] if confirmed else 0
    has_failed = any(event["step"] == step + 1 for event in events["publish_error"])
    return {step, step + 1} if has_failed or step == events["saved"][-1]["step"] else {step}


def verify_answers(checks: list[dict[str, Any]]) -> None:
    saved_times = [(event["version"], event["time"]) for event in events["saved"]]
    for sample in events["sample"]:
        stores = [status for name, status in sample["statuses"].items() if "store" in name]
        saved_times.append((max(status.get("version") or 0 for status in stores), sample["time"]))
    steps: dict[int, set[int]] = {}
    newest, max_staleness = dict[str, tuple[int, float]](), 0.0
    for check in filter(lambda check: check["result"]["status"] != "refused", checks):
        result, version = check["result"], check["result"]["version"]
        actual = [(match["expression"], match["threat_type"], match["detail"]) for match in result.get("matches", [])]
        candidates = steps.setdefault(version, list_steps(version))
        matching = {step for step in candidates if model.find_matches(check["url"], step) == actual}
        if not matching or (result["status"] == "listed") != bool(actual):
            violations["P2: wrong answer"].append(check)
        steps[version] = matching or candidates
        staleness = check["time"] - min(
            (time for number, time in saved_times if number > version), default=check["time"]
        )
        max_staleness = max(max_staleness, staleness)
        if staleness > FRESHNESS_SECONDS:
            violations["P4: stale answer"].append(check)
        newest_version, newest_time = newest.get(check["client"], (0, 0))
        if version < newest_version and check["start"] > newest_time:
            violations["P2: version regression"].append(check)
        if version > newest_version:
            newest[check["client"]] = (version, check["time"])
    counts = Counter(check["result"]["status"] for check in checks)
    print(f"checks: {dict(counts)} in {len(steps)} versions; the oldest was superseded for {max_staleness:.0f} s")


def verify_exports() -> None:
    hosts = [f"feed-{index}.test" for index in range(model.FEED_ENTRY_COUNT)]
    feed_records = {f"{host}/": ("other", "") for host in hosts if host != model.ALLOWED_FEED_HOST}

    def hash_records(step: int) -> dict[str, str]:
        records = feed_records | model.get_step_records(step)
        return {hashlib.sha256(name.encode()).hexdigest(): detail for name, (_, detail) in records.items()}

    exports = [row for row in read_json_lines("exports.jsonl") if row["version"] >= events["saved"][0]["version"]]
    for export in exports:
        actual = {row["hash"]: row["detail"] for row in export["rows"]}
        is_expected = actual in map(hash_records, list_steps(export["version"]))
        if not is_expected or export["synthetic_count"] != events["start"][0]["record_count"]:
            violations["P3: lost or wrong version"].append((export["store"], export["version"], len(actual)))
    print(f"{len(exports)} exports")


def verify_agent_traffic() -> None:
    """Counts each agent's requests in each of its ticks, from time 0. Ticks are centered on the agent's first request."""
    text = subprocess.run("tcpdump -r agents.pcap -n -tt -q".split(), capture_output=True, text=True).stdout
    requests = defaultdict[int, list[tuple[float, int]]](list)
    for time, port, size in re.findall(r"(?m)^(\S+) IP [\d.]+\.(\d+) > \S+ UDP, length (\d+)", text):
        if int(port) >= FIRST_AGENT_PORT and float(time) > start_time + TICK_SECONDS:
            requests[int(port)].append((float(time), int(size)))
    for is_idle in (False, True):
        shapes = Counter[str]()
        for datagrams in (datagrams for port, datagrams in requests.items() if port % 2 == is_idle):
            ticks = defaultdict[int, list[int]](list)
            for time, size in datagrams:
                ticks[round((time - datagrams[0][0]) / TICK_SECONDS)].append(size)
            shapes.update(str(dict(Counter(ticks[index]))) for index in range(1, max(ticks)))
        print(f"{'idle' if is_idle else 'busy'} agents' ticks by {{size: requests}}: {dict(shapes)}")


def print_server_traffic(start: float, end: float) -> None:
    """Compares each link's bytes between two samples with its median rate in the phase, while its sender runs."""
    samples = [sample for sample in events["sample"] if start < sample["time"] < end]
    intervals = defaultdict[tuple[str, str], list[tuple[int, float, float]]](list)
    for first, second in itertools.pairwise(samples):
        names = {
            address.split(":")[1]: name for name, addresses in second["addresses"].items() for address in addresses
        }
        times = [second["counter_times"][index] - first["counter_times"][1 - index] for index in (0, 1)]
        for link, size in first["links"].items():
            sender, receiver = (names.get(port) for port in link.split(">"))
            pids = {sample["statuses"].get(sender, {}).get("pid") for sample in (first, second)}
            if sender and receiver and None not in pids and len(pids) == 1:
                intervals[sender, receiver].append((second["links"][link] - size, *times))
    deviations = []
    for (sender, receiver), values in intervals.items():
        rate = sorted(2 * size / (shortest + longest) for size, shortest, longest in values)[len(values) // 2]
        usual_rates.setdefault((sender, receiver), rate)
        if abs(rate - usual_rates[sender, receiver]) > 0.03 * rate:
            deviations.append(f"{sender}>{receiver} now {rate / (usual_rates[sender, receiver] or 1):.2f}x")
            usual_rates[sender, receiver] = rate
        for size, shortest, longest in values:
            if not (shortest - 3 * SERVER_TICK_SECONDS) * rate <= size <= (longest + 3 * SERVER_TICK_SECONDS) * rate:
                deviations.append(f"{sender}>{receiver} {2 * size / (rate or 1) / (shortest + longest):.2f}")
    print(
        f"    server links: {len(deviations)} of {sum(map(len, intervals.values()))} intervals deviate {deviations[:4]}"
    )
    if len(samples) > 1:
        loads = {}
        for name, status in samples[-1]["statuses"].items():
            first = samples[0]["statuses"].get(name, {})
            if status and status["pid"] == first.get("pid"):
                pairs = zip(status["thread_seconds"], first["thread_seconds"], strict=True)
                loads[name] = [
                    round((late - early) / (samples[-1]["time"] - samples[0]["time"]), 2) for late, early in pairs
                ]
        busiest = sorted(loads.items(), key=lambda item: -sum(item[1]))[:4]
        print(f"    CPUs: {sum(load[0] for load in loads.values()):.2f}; [running, waiting] {dict(busiest)}")


def count_due_slots(start: float, end: float) -> float:
    """Each row of the series covers a second. It names the sessions of every link profile but the first."""
    due_count = 0.0
    for row in filter(lambda row: start < start_time + row["time_ms"] / 1000 <= end, series):
        profiles = row.get("link_profiles", {}).values()
        due_count += (events["start"][0]["session_count"] - sum(use["clients"] for use in profiles)) / TICK_SECONDS
        due_count += sum(1000 * use["clients"] / use["tick_ms"] for use in profiles)
    return due_count


def sum_slots(start: float, end: float) -> Counter[str]:
    rows = (row["slots"] for row in series if start < start_time + row["time_ms"] / 1000 <= end)
    outcomes = ("sent", "on_time", "late", "refused", "lost", "invalid")
    return sum((Counter({outcome: row[outcome] for outcome in outcomes}) for row in rows), Counter())


def print_phase(label: str, start: float, end: float, checks: list[dict[str, Any]]) -> None:
    """A slot's response leaves 2.4 s after its request, so a tick's responses are counted a deadline later."""
    print(f"== {start - start_time:.0f} s: {label}")
    starts = [start + DEADLINE_SECONDS + index * TICK_SECONDS for index in range(round((end - start) / TICK_SECONDS))]
    ticks = [sum_slots(time, time + TICK_SECONDS) for time in starts]
    due_counts = [count_due_slots(time, time + TICK_SECONDS) or 1 for time in starts]
    shares = [f"{100 * tick['on_time'] / due_count:.1f}" for tick, due_count in zip(ticks, due_counts, strict=True)]
    missed = [tick.total() - tick["sent"] - tick["on_time"] for tick in ticks]
    print(
        f"    on time, % of {sum(due_counts):.0f} due: {' '.join(shares)}; missed {missed}; {dict(sum(ticks, Counter()))}"
    )
    ended = [check for check in checks if start < check["time"] <= end]
    refusals = Counter(
        f"{re.split('[-.]', check['url'][8:])[0]}:{check['result']['code']}"
        for check in ended
        if check["result"]["status"] == "refused"
    )
    rows = [row for row in series if start < start_time + row["time_ms"] / 1000 <= end]
    lateness = max((row["max_link_lateness_ms"] for row in rows), default=0)
    print(
        f"    {len(ended)} checks, refused {dict(refusals)}; generator lateness {lateness:.0f} ms, drops {sum(row['socket_drops'] for row in rows)}"
    )
    print_server_traffic(start, end)
    for event in all_events:
        if start <= event["time"] < end and event["event"] not in ("check", "sample", "phase", "started", "signal"):
            fields = {key: value for key, value in event.items() if key not in ("event", "time")}
            print(f"    +{event['time'] - start:.0f} s {event['event']} {str(fields)[:330]}")


os.chdir(sys.argv[1])
all_events, series = read_json_lines("events.jsonl"), read_json_lines("series.jsonl")
events: dict[str, list[dict[str, Any]]] = defaultdict(list)
for logged in all_events:
    events[logged["event"]].append(logged)
start_time, usual_rates = events["start"][0]["replay_start"], dict[tuple[str, str], float]()
all_checks = sorted(events["check"] + read_replay_checks(), key=lambda check: check["time"])
for phase, following in itertools.pairwise([*events["phase"], (events["end"] or all_events)[-1]]):
    print_phase(phase["label"], phase["time"], following["time"], all_checks)
verify_answers(all_checks)
verify_exports()
verify_agent_traffic()
for kind, cases in violations.items():
    print(f"VIOLATION, {kind}: {len(cases)}, first {cases[:3]}")
sys.exit(bool(violations))
