#!/usr/bin/env python3
"""Plants one fault at a time in a clean record of `bad-shares`, and fails unless the verifier reports it.

Usage: plant.py DIRECTORY
"""

import pickle
import sys
from collections.abc import Callable
from pathlib import Path

from record import Event, Packets, Record
from verify import verify_record


def find_check(record: Record, url_part: str) -> Event:
    return next(
        check for check in reversed(record.checks) if url_part in check["url"] and check["result"]["status"] == "listed"
    )


def list_links(record: Record, source: str) -> list[Packets]:
    return [
        packets
        for key, packets in record.flows.items()
        if key[0] == "udp" and key[1][0] == source and len(packets) > 10
    ]


def get_server_link(record: Record) -> Packets:
    return max(list_links(record, "127.0.3.1"), key=len)


def repeat_packet(packets: Packets, count: int, added_size: int = 0, index: int = -5) -> None:
    """Replaces the packet at the negative `index` with `count` copies."""
    time, size = packets[index]
    packets[index : index + 1] = [(time, size + added_size)] * count


def repeat_answer(record: Record, delay_seconds: float) -> None:
    first = next(check for check in record.checks if check["result"]["status"] == "not_listed")
    record.checks.append(first | {"start": first["start"] + delay_seconds, "time": first["start"] + delay_seconds})
    record.checks.sort(key=lambda check: check["time"])


def delay_busy_requests(record: Record) -> None:
    for packets in (packets for index in range(100, 108, 2) for packets in list_links(record, f"127.0.9.{index}")):
        packets[1::2] = [(time + 0.01, size) for time, size in packets[1::2]]


def mark_busy_slots(record: Record) -> None:
    for frame in filter(lambda frame: int(frame[0][-1]) % 2 == 0 and len(frame[2]) > 100, record.frames):
        frame[2] = frame[2][:60] + f"{int(frame[2][60], 16) | 1:x}" + frame[2][61:]


def lose_slots(record: Record) -> None:
    """Removes a second of slots without a count, as if they had never been sent."""
    for row in record.series[20:24]:
        row["slots"]["on_time"] = 0


def lock_out_session(record: Record) -> None:
    record.phases[-1]["is_shared"] = True
    record.checks = [check for check in record.checks if check["client"] != "0"]


FAULTS: list[tuple[str, Callable[[Record], object]]] = [
    ("exact", lambda record: find_check(record, "long")["result"]["matches"][0].update(detail="mixed")),
    ("exact", lambda record: find_check(record, "listed")["result"].update(status="not_listed", matches=[])),
    ("exact", lambda record: find_check(record, "listed")["result"].update(version=9999)),
    ("monotonic", lambda record: repeat_answer(record, record.end - record.start)),
    ("fresh", lambda record: repeat_answer(record, 100)),
    ("durable", lambda record: record.events["export"][-1].update(step=None)),
    ("durable", lambda record: record.events["saved"][2].update(step=99)),
    ("results", lambda record: record.replay_results.pop(100)),
    ("client traffic", lambda record: repeat_packet(list_links(record, "127.0.9.100")[0], 2)),
    ("client traffic", lambda record: repeat_packet(list_links(record, "127.0.9.100")[0], 0)),
    ("client traffic", lambda record: repeat_packet(list_links(record, "127.0.9.100")[0], 1, added_size=1)),
    ("server traffic", lambda record: repeat_packet(get_server_link(record), 1, added_size=1)),
    ("server traffic", lambda record: get_server_link(record).__delitem__(slice(-200, -150))),
    ("server traffic", lambda record: repeat_packet(get_server_link(record), 4, index=-200)),
    ("activity hidden", delay_busy_requests),
    ("lookups hidden", mark_busy_slots),
    ("lookups hidden", lambda record: record.logs.update(log="checked harmless-1.test")),
    ("on time", lose_slots),
    ("fair", lock_out_session),
    ("no crash", lambda record: record.events["exit"].append({"node": "none", "code": 134, "time": 0})),
]


def count_failures(record: Record, promise: str) -> int:
    return sum(len(finding.failures) for finding in verify_record(record) if finding.promise == promise)


original = Record(Path(sys.argv[1]))
# Only the links of publishers and agents are needed.
original.flows = {
    key: packets for key, packets in original.flows.items() if key[1][0][6] in "39" or key[2][0][6] == "9"
}
serialized, missed_count = pickle.dumps(original), 0
for promise, plant_fault in FAULTS:
    planted = pickle.loads(serialized)
    plant_fault(planted)
    is_found = count_failures(planted, promise) > count_failures(original, promise)
    missed_count += not is_found
    print(f"{promise}: {'found' if is_found else 'MISSED'}", flush=True)
sys.exit(missed_count > 0)
