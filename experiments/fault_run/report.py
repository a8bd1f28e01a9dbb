#!/usr/bin/env python3
"""Summarizes one fault run, from a directory that holds each machine's output under its host name."""

import argparse
import json
import math
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median
from typing import Any

from schedule import AUDITED_CLIENT_COUNT, Phase, get_phases

TICK_SECONDS = 30
RESPONSE_SECONDS = 3
HEADER_BYTES = 28
SLOT_RESULTS = ("on_time", "late", "refused", "lost", "invalid")
SERIES_FILES = ("clients/replay.series", "clients/harmless.series", "audited-clients/audited.series")


def read_json(path: Path) -> Any:
    return json.loads(path.read_text())


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def count_slots_by_second(directory: Path, lost_delay: int) -> dict[int, Counter[str]]:
    """Attributes each slot result to the second of its request. A loss is counted `lost_delay` seconds after that."""
    slots: dict[int, Counter[str]] = defaultdict(Counter)
    for name in SERIES_FILES:
        for line in read_json_lines(directory / name):
            second = round(line["time_ms"] / 1000) - 1
            slots[second]["sent"] += line["slots"]["sent"]
            for result in SLOT_RESULTS:
                slots[second - (lost_delay if result == "lost" else RESPONSE_SECONDS)][result] += line["slots"][result]
    return slots


def sum_slots(slots: dict[int, Counter[str]], start: float, end: float) -> Counter[str]:
    return sum((slots[second] for second in range(round(start), round(end))), Counter())


def get_on_time_percent(counts: Counter[str]) -> float:
    return 100 * counts["on_time"] / max(1, sum(counts[result] for result in SLOT_RESULTS))


def print_phases(slots: dict[int, Counter[str]], phases: dict[str, Phase], client_count: int) -> None:
    print("phase       on time  worst 30 s  on time of due  other results")
    for name, start, end in phases.values():
        counts = sum_slots(slots, start, end)
        starts = range(round(start), round(max(start, end - TICK_SECONDS)) + 1)
        worst = min(get_on_time_percent(sum_slots(slots, second, second + TICK_SECONDS)) for second in starts)
        # This share also counts slots that were never sent, but the phase's ends blur it by about 0.1%.
        due_percent = 100 * counts["on_time"] / (client_count * (round(end) - round(start)) / TICK_SECONDS)
        others = {result: counts[result] for result in SLOT_RESULTS[1:] if counts[result]}
        print(f"{name:10} {get_on_time_percent(counts):8.3f} {worst:11.3f} {due_percent:15.1f}  {others}")


def print_waits(label: str, records: list[dict[str, Any]]) -> None:
    """A refusal counts as an infinite wait."""
    waits = sorted(
        math.inf if row["status"] == "refused" else (row["end_ms"] - row["start_ms"]) / 1000 for row in records
    )
    p50, p99, p999 = (waits[math.ceil(quantile * len(waits)) - 1] for quantile in (0.5, 0.99, 0.999))
    print(
        f"wait, {label}: {len(waits)} checks, {waits.count(math.inf)} refused, p50 {p50:.1f}, p99 {p99:.1f}, p99.9 {p999:.1f} s"
    )


def print_adoption(directory: Path) -> None:
    saved, counts = read_json(directory / "publisher/saved.json"), read_json(directory / "clients/versions.json")
    version = saved["update_version"]
    saved_offset = saved["offsets"][str(version)]
    for second in sorted(map(int, counts)):
        by_version = counts[str(second)]
        if sum(count for used, count in by_version.items() if int(used) >= version) >= 0.99 * sum(by_version.values()):
            print(
                f"version {version}: saved at {saved_offset:.1f} s, in 99% of the checks {second + 0.5 - saved_offset:.0f} s later"
            )
            break
    print("versions saved at", {version: round(offset) for version, offset in saved["offsets"].items()})


def print_summaries(directory: Path) -> None:
    for name in ("clients/replay", "clients/harmless", "audited-clients/audited"):
        summary = read_json(directory / f"{name}.json")
        fields = ["lookups", "wrong_answers", "missing_results", "refusals", "suspected", "socket_drops"]
        fields += ["max_link_lateness_ms", "steps_by_version", "failures"]
        print(name, {field: summary[field] for field in fields if field in summary})
    print("verification", read_json(directory / "clients/verification.json"))


def print_audits(directory: Path, phase: Phase) -> None:
    """Prints the totals of all audits, and a client's bytes within `phase` with IPv4 and UDP headers."""
    totals, datagrams_per_tick = Counter[str](), []
    for path in sorted(directory.glob("*/audit.json")):
        for link in read_json(path)["links"]:
            kind = "client" if link["is_client_link"] else "server"
            totals[f"{kind} links, {link['verdict']}"] += 1
            totals.update(
                {f"{kind} {field}": link[field] for field in ("tick_count", "missing_tick_count", "violation_count")}
            )
            if link["violation_count"]:
                print("violation", link["source"], link["destination"], link["per_tick"], link["violations"][:3])
            if (
                link["is_client_link"]
                and link["runs"]
                and link["runs"][0]["start"] < 2 * TICK_SECONDS
                and link["per_tick"]
            ):
                datagrams_per_tick.append(link["per_tick"]["datagram_count"])
    print("audits", dict(sorted(totals.items())))
    lines = read_json_lines(directory / SERIES_FILES[0])[round(phase.start) : round(phase.end)]
    payload_bytes = sum(line["sent_bytes"] + line["received_bytes"] for line in lines) / sum(
        line["slots"]["sent"] for line in lines
    )
    datagram_count = round(sum(datagrams_per_tick) / AUDITED_CLIENT_COUNT)
    megabytes = (payload_bytes + HEADER_BYTES * datagram_count) * 3600 / TICK_SECONDS / 1e6
    print(f"a client's tick: {datagram_count} datagrams, {payload_bytes:.0f} payload bytes; {megabytes:.3f} MB/hour")


def print_resources(directory: Path, phase: Phase) -> None:
    """Prints each role's vCPUs per process within `phase`, and its peak memory in the run."""
    samples_by_role: dict[str, dict[str, list[dict[str, Any]]]] = defaultdict(lambda: defaultdict(list))
    for path in directory.glob("*/samples.jsonl"):
        for sample in read_json_lines(path):
            samples_by_role[sample["name"].split("-")[1]][sample["name"]].append(sample)
    for role, processes in sorted(samples_by_role.items()):
        cpu_counts = []
        for samples in processes.values():
            first, *_, last = (sample for sample in samples if phase.start <= sample["offset"] <= phase.end)
            cpu_counts.append((last["cpu_seconds"] - first["cpu_seconds"]) / (last["offset"] - first["offset"]))
        peak_bytes = max(sample["resident_bytes"] for samples in processes.values() for sample in samples)
        print(
            f"{role}: median {median(cpu_counts):.2f} vCPUs, most {max(cpu_counts):.2f}, peak {peak_bytes / 1e9:.2f} GB"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--clients", type=int, default=180_000)
    parser.add_argument("--lost-delay", type=int, default=30, help="seconds until a client counts a slot as lost")
    options = parser.parse_args()
    directory = options.directory
    events = {path.parent.name: read_json_lines(path) for path in sorted(directory.glob("*/events.jsonl"))}
    begin = events["clients"][0]
    phases = get_phases(begin["time_scale"], begin["duration"] - options.lost_delay)
    print("processor families", {host: host_events[0]["family"] for host, host_events in events.items()})
    all_events = [event for host_events in events.values() for event in host_events]
    for name in ("loss_1", "loss_3", "loss_5"):
        dropped, passed = (
            sum(event[field] for event in all_events if event["event"] == name) for field in ("dropped", "passed")
        )
        print(f"{name}: {100 * dropped / (dropped + passed):.3f}% of {dropped + passed} datagrams dropped")
    restarts = [event["offset"] for event in all_events if event["event"] == "restarted" and event["exit_status"] == 0]
    print("restarts finished at", sorted(restarts))
    restart_end = max(restarts, default=math.inf) + TICK_SECONDS
    phases["restart"] = phases["restart"]._replace(end=min(phases["restart"].end, restart_end))
    print_phases(count_slots_by_second(directory, options.lost_delay), phases, options.clients)

    records = read_json_lines(directory / "clients/records.jsonl")
    first_rows = [row for row in records if phases["loss_1"].start <= row["start_ms"] / 1000 < phases["cut_off"].end]
    print_waits("loss_1 to cut_off, one record", [row for row in first_rows if row["match_count"] < 2])
    print_waits("loss_1 to cut_off, all", first_rows)
    print_waits("whole run, all", records)
    print_adoption(directory)
    print_summaries(directory)
    print_audits(directory, phases["no_fault"])
    print_resources(directory, phases["loss_1"]._replace(end=phases["loss_3"].end))


if __name__ == "__main__":
    main()
