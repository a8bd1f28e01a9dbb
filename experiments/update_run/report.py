#!/usr/bin/env python3
"""Prints the timeline of a run, and each version's way to the workers and the clients. See README.md."""

import argparse
import itertools
import json
import re
import time
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

OUTCOMES = ["on_time", "late", "refused", "lost", "invalid"]
Json = dict[str, Any]


def read_lines(path: Path) -> list[Json]:
    """Leaves out a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def find_log_times(path: Path, pattern: str) -> list[tuple[float, str]]:
    """Returns the time of each matching line, and the match of the group in `pattern`."""
    matches = re.findall(rf"(\S+Z) +INFO {pattern}", path.read_text())
    return [(datetime.fromisoformat(stamp).timestamp(), text) for stamp, text in matches]


def format_time(seconds: float) -> str:
    return time.strftime("%H:%M:%S", time.gmtime(seconds))


class Run:
    """The files of a run, anywhere below one directory."""

    def __init__(self, directory: Path, slots_per_session_second: float) -> None:
        self.slots_per_session_second = slots_per_session_second
        self.series: list[list[Json]] = []
        for path in directory.rglob("*.series"):
            for start, _ in find_log_times(path.with_suffix(".log"), "(time 0)")[:1]:
                self.series.append([line | {"time": start + line["time_ms"] / 1000} for line in read_lines(path)])
        self.samples = {path.stem: read_lines(path) for path in sorted(directory.rglob("*.samples"))}
        lines = (line for path in directory.rglob("*.publications") for line in read_lines(path))
        self.publications = sorted(lines, key=lambda line: line["start"])
        logs = directory.rglob("*-worker-*.log")
        self.hold_times = [find_log_times(path, r"holding the version version=(\d+)") for path in logs]

    def count_slots(self, start: float, end: float) -> Counter[str]:
        """The due slots include those that a lagging generator never sent."""
        counts = Counter[str]()
        for previous, line in (pair for series in self.series for pair in itertools.pairwise(series)):
            if start < line["time"] <= end:
                seconds = line["time"] - previous["time"]
                counts["due"] += round(line["started_clients"] * seconds * self.slots_per_session_second)
                counts.update({outcome: line["slots"][outcome] for outcome in OUTCOMES})
                counts["harmless_refused"] += line["refused"] - line["suspected_refused"]
                counts["lateness_ms"] = max(counts["lateness_ms"], round(line["max_link_lateness_ms"]))
        return counts

    def count_clients_by_version(self, end: float) -> Counter[int]:
        counts = Counter[int]()
        for series in self.series:
            for line in [line for line in series if end - 10 < line["time"] <= end][-1:]:
                counts.update({int(version): count for version, count in line["clients_by_version"].items()})
        return counts

    def get_client_share(self, version: int, end: float) -> float:
        """Returns the share of the clients that use `version` or a newer one."""
        counts = self.count_clients_by_version(end)
        return sum(count for number, count in counts.items() if number >= version) / max(counts.total(), 1)

    def describe_servers(self, start: float, end: float) -> str:
        speeds, largest = defaultdict[str, float](float), defaultdict[str, float](float)
        for host, samples in self.samples.items():
            if selected := [sample for sample in samples if start <= sample["time"] <= end]:
                speeds[host[0]] += sum(sample.get("gauge_speed", 0) for sample in selected) / len(selected)
                stolen, total = (selected[-1][name] - selected[0][name] for name in ["cpu_stolen", "cpu_total"])
                largest["steal"] = max(largest["steal"], stolen / max(total, 1))
                for name, value in (item for sample in selected for item in sample.items()):
                    largest[name] = max(largest[name], value)
        memory = "/".join(
            f"{largest[f'gauge_{role}_megabytes'] / 1000:.1f}" for role in ["worker", "store", "publisher"]
        )
        backlog, steal = largest["gauge_backlog_ms"], largest["steal"]
        return f"speed {speeds['a']:.0f}/{speeds['b']:.0f} backlog_ms {backlog:.0f} steal {steal:.0%} GB {memory}"

    def describe_window(self, start: float, end: float) -> str:
        counts = self.count_slots(start, end)
        sent_count = sum(counts[outcome] for outcome in OUTCOMES)
        on_time_count, due_count = counts.pop("on_time", 0), counts.pop("due", 0)
        shares = (
            f"{on_time_count / max(sent_count, 1):.3%} of the sent, {on_time_count / max(due_count, 1):.3%} of the due"
        )
        details = " ".join(f"{name}={count}" for name, count in counts.items() if count)
        rate = due_count / (end - start)
        return f"{format_time(start)} {rate:.0f}/s {shares} {self.describe_servers(start, end)} {details}"

    def find_adoption_time(self, publication: Json, share: float) -> float | None:
        times = (publication["end"] + seconds for seconds in range(0, 600, 2))
        return next((end for end in times if self.get_client_share(publication["version"], end) >= share), None)

    def describe_publication(self, publication: Json) -> str:
        """A worker that skips the version counts when it holds a newer one."""
        version, save_time = publication["version"], publication["end"]
        holds = ([stamp for stamp, number in times if int(number) >= version] for times in self.hold_times)
        delays = sorted(stamps[0] - save_time for stamps in holds if stamps)
        workers = f"{delays[(len(delays) - 1) // 2]:.1f}/{delays[-1]:.1f}" if delays else "-"
        adoption_times = (self.find_adoption_time(publication, share) for share in [0.5, 0.9, 0.99])
        clients = "/".join(f"{end - save_time:.0f}" if end else "-" for end in adoption_times)
        return (
            f"{format_time(publication['start'])} {publication['kind']} v{version}: saved {save_time - publication['start']:.1f} s, "
            f"then half/all of {len(delays)} workers {workers} s, 50/90/99% of the clients {clients} s"
        )

    def print_bursts(self) -> None:
        """A burst lasts from its first publication until 99% of the clients use its last."""
        for index, publication in enumerate(self.publications):
            print(self.describe_publication(publication))
            if index >= 3 and self.publications[index - 1]["kind"] == "delete":
                start, end = self.publications[index - 3]["start"], self.find_adoption_time(publication, 0.99)
                print("  before:", self.describe_window(start - 15, start))
                print("  burst: ", self.describe_window(start, end) if end else "incomplete")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--window-seconds", type=int, default=30)
    parser.add_argument("--tick-seconds", type=float, default=30)
    options = parser.parse_args()
    run = Run(options.directory, 1 / options.tick_seconds)
    times, step = (
        [line["time"] for lines in [*run.series, *run.samples.values()] for line in lines],
        options.window_seconds,
    )
    for start in range(int(min(times)) // step * step, int(max(times)), step):
        versions = sorted(run.count_clients_by_version(start + step).items())
        print(run.describe_window(start, start + step), *(f"v{number}={count}" for number, count in versions))
    run.print_bursts()


if __name__ == "__main__":
    main()
