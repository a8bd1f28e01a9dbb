"""What one scenario has recorded."""

import json
import re
import socket
import struct
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]
Address = tuple[str, int]
# The time and payload size of each packet.
Packets = list[tuple[float, int]]


class Finding(NamedTuple):
    """`count` observations of `promise`, of which `failures` break it."""

    promise: str
    observation_count: int
    failures: list[object]
    note: str = ""


def read_json_lines(path: Path) -> list[Event]:
    text = path.read_text() if path.exists() else ""
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n")]


def read_capture(path: Path) -> dict[tuple[str, Address, Address], Packets]:
    """Returns the packets by protocol, source and destination. The datagrams of one system call are one packet.

    TCP's retransmissions are left out.
    """
    segments: set[bytes] = set()
    data, offset, flows = path.read_bytes(), 24, defaultdict[bytes, Packets](list)
    while offset + 16 + 96 <= len(data):
        seconds, microseconds, captured_size, size = struct.unpack_from("IIII", data, offset)
        header, offset = offset + 30, offset + 16 + captured_size
        header_size = 34 + (8 if data[header + 9] == socket.IPPROTO_UDP else data[header + 32] >> 4 << 2)
        key = data[header + 9 : header + 10] + data[header + 12 : header + 24]
        if key[0] == socket.IPPROTO_TCP:
            if (segment := key + data[header + 24 : header + 28]) in segments:
                continue
            segments.add(segment)
        flows[key].append((seconds + microseconds / 1e6, size - header_size))
    result = {}
    for key, packets in flows.items():
        protocol, source, destination, source_port, destination_port = struct.unpack(">B4s4sHH", key)
        addresses = (socket.inet_ntoa(source), source_port), (socket.inet_ntoa(destination), destination_port)
        result["udp" if protocol == socket.IPPROTO_UDP else "tcp", *addresses] = sorted(packets)
    return result


class Record:
    def __init__(self, directory: Path) -> None:
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in read_json_lines(directory / "events.jsonl"):
            self.events[event["event"]].append(event)
        self.settings, self.start = self.events["settings"][0], self.events["start"][0]["replay_start"]
        self.end, self.phases = self.events["end"][0]["time"], self.events["phase"]
        for phase, end in zip(self.phases, [phase["time"] for phase in self.phases[1:]] + [self.end], strict=True):
            phase["end"] = end
        self.series = read_json_lines(directory / "series.jsonl")
        self.lookups = [line.split(",") for line in (directory / "workload/lookups.csv").read_text().splitlines()]
        self.replay_results = [row for row in read_json_lines(directory / "history.jsonl") if row["event"] == "lookup"]
        replay_checks = [
            {"client": self.lookups[row["lookup_index"]][1], "url": self.lookups[row["lookup_index"]][2], "result": row}
            | {"start": self.start + row["start_ms"] / 1000, "time": self.start + row["end_ms"] / 1000}
            for row in self.replay_results
        ]
        # A later check can name a version that follows the exports.
        checks = [check for check in self.events["check"] + replay_checks if check["time"] <= self.end]
        self.checks: list[Event] = sorted(checks, key=lambda check: check["time"])
        self.flows = read_capture(directory / "all.pcap")
        self.capture_drops = re.findall(r"([1-9]\d*) packets dropped", (directory / "tcpdump.log").read_text())
        self.frames = [line.split() for path in directory.glob("attacks/*.frames") for line in path.open()]
        log_paths = [*directory.glob("*/run/g1/*.log"), *directory.glob("agent-*.log"), directory / "mirror.log"]
        self.logs = {path.name: path.read_text() for path in log_paths}

    def find_phase(self, time: float) -> Event:
        return next((phase for phase in reversed(self.phases) if phase["time"] <= time), {"label": "start"})

    def describe_time(self, time: float) -> str:
        return f"{time - self.start:.1f} s ({self.find_phase(time)['label']})"
