"""The promises about what an observer or an operator sees."""

import bisect
import itertools
import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime

from record import Finding, Packets, Record

MAX_SILENCE_SECONDS, MAX_MISSING_SHARE, MAX_JITTER_SECONDS = 1, 0.01, 0.3
SLOT_FRAME_KIND, SLOT_HEADER_SIZE = "17", 15


def list_running_intervals(record: Record, node: str) -> list[tuple[float, float]]:
    """A node runs from the time at which it logs its start, which a stalled disk can delay."""
    starts = re.findall(r"(\S+Z) +INFO \S+ started", record.logs.get(f"{node}.log", ""))
    changes = [(datetime.fromisoformat(text).timestamp(), "start") for text in starts]
    changes += [(event["time"], "SIGKILL") for event in record.events["exit"] if event["node"] == node]
    changes += [(event["time"], event["signal"]) for event in record.events["signal"] if node in event["nodes"]]
    intervals, start, is_paused = [], None, False
    for time, change in [*sorted(changes), (record.end, "SIGKILL")]:
        if change == "start" or change == "SIGCONT" and is_paused:
            start, is_paused = time + 0.5, False
        elif change != "SIGCONT":
            intervals += [(max(start, record.start), time - 1)] if start else []
            start, is_paused = None, change == "SIGSTOP" and (start is not None or is_paused)
    return intervals


def verify_server_links(record: Record) -> Iterator[Finding]:
    """While its sender runs, a link has one size and one packet per tick, unless a phase changes the configuration."""
    nodes = {
        (row["address"], int(row["port"])): row["node"]
        for sample in record.events["sample"]
        for row in sample["sockets"]
    }
    changes = [(phase["time"], phase["end"]) for phase in record.phases if phase.get("changes_links")]
    bounds = [0, *itertools.chain(*changes), math.inf]
    failures, tick_count, missing_count = list[object](), 0, 0
    for (protocol, source, destination), packets in record.flows.items():
        if protocol != "udp" or source not in nodes or destination not in nodes:
            continue
        label = f"{nodes[source]} > {nodes[destination]}"
        for first, last in zip(bounds[::2], bounds[1::2], strict=True):
            stable = [packet for packet in packets if first < packet[0] < last]
            if len(stable) < 20:
                continue
            if len(sizes := Counter(size for _, size in stable)) > 1:
                failures.append((label, dict(sizes)))
            times = [time for time, _ in stable]
            tick_seconds = round(statistics.median(late - early for early, late in itertools.pairwise(times)), 2)
            for start, end in list_running_intervals(record, nodes[source]):
                start, end = max(start, first), min(end, last)
                window = [start, *times[bisect.bisect(times, start) : bisect.bisect(times, end)], end]
                silence, time = max((late - early, early) for early, late in itertools.pairwise(window))
                # After a stall within a send, that packet and the current tick's leave together, just before the next.
                is_surplus = any(
                    late - early < 17.9 * tick_seconds for early, late in zip(window[1:-1], window[21:-1], strict=False)
                )
                if silence > MAX_SILENCE_SECONDS or is_surplus:
                    failures.append(
                        (label, f"surplus={is_surplus}, silence of {silence:.2f} s at {record.describe_time(time)}")
                    )
                tick_count += len(window) - 2
                missing_count += max(0, int((end - start) / tick_seconds) - (len(window) - 2))
    note = f"{missing_count} of {tick_count} ticks skipped"
    yield Finding(
        "server traffic", tick_count, failures + [note] * (missing_count > MAX_MISSING_SHARE * tick_count), note
    )


def group_agent_packets(record: Record, protocol: str, is_request: bool) -> dict[int, list[Packets]]:
    """Returns each agent's links, by the agent's index."""
    ports = {event["port"]: int(event["client"].split("-")[1]) for event in record.events["stream"]}
    sockets = record.events["sample"][0]["sockets"]
    public_addresses = {(row["address"], int(row["port"])) for row in sockets if row["source"] == "any"}
    links = defaultdict[int, list[Packets]](list)
    for (flow_protocol, source, destination), packets in record.flows.items():
        address, port = source if is_request else destination
        if flow_protocol == protocol == "udp" and address.startswith("127.0.9."):
            links[int(address.split(".")[3]) - 100].append(packets)
        elif flow_protocol == protocol == "tcp" and port in ports and {source, destination} & public_addresses:
            links[ports[port]].append(packets)
    return {index: flows for index, flows in links.items() if index < 8}


def list_request_failures(record: Record, index: int, packets: Packets, ticks: list[float]) -> list[object]:
    """Each request must be followed by the fourth next one after one tick, and with the same size."""
    return [
        f"agent-{index} at {record.describe_time(time)}: {size} bytes, and {next_size} bytes after {next_time - time:.2f} s"
        for (time, size), (next_time, next_size) in zip(packets, packets[4:], strict=False)
        if time > record.start
        and not any(record.find_phase(instant).get("has_joins") for instant in (time, next_time))
        and (size != next_size or all(abs(next_time - time - tick) > MAX_JITTER_SECONDS for tick in ticks))
    ]


def verify_client_links(record: Record) -> Iterator[Finding]:
    ticks = [
        record.settings["tick_seconds"],
        *{use["tick_ms"] / 1000 for row in record.series for use in row.get("link_profiles", {}).values()},
    ]
    for index, links in group_agent_packets(record, "udp", True).items():
        packets = sorted(itertools.chain(*links))
        failures = list_request_failures(record, index, packets, ticks)
        failures += [f"agent-{index} has stopped sending"] * (packets[-1][0] < record.end - 2 * max(ticks))
        yield Finding("client traffic", len(packets), failures)
    responses = group_agent_packets(record, "udp", False)
    sizes = [Counter[int](), Counter[int]()]
    for index, links in responses.items():
        links = [
            [
                packet
                for packet in link
                if packet[0] > record.start and not record.find_phase(packet[0]).get("has_joins")
            ]
            for link in links
        ]
        sizes[index % 2].update(size for link in links for _, size in link)
        failures = [
            f"agent-{index} at {record.describe_time(first[0])}: three responses in {third[0] - first[0]:.2f} s"
            for link in links
            for first, third in zip(link, link[2:], strict=False)
            if third[0] - first[0] < 0.9 * min(ticks)
        ]
        yield Finding("client traffic", sum(map(len, links)), failures)
    note = f"responses by size: busy {dict(sizes[0])}, idle {dict(sizes[1])}"
    usual_sizes = [max(counts, key=lambda size: counts[size]) for counts in sizes]
    yield Finding(
        "client traffic",
        1,
        [note] * (usual_sizes[0] != usual_sizes[1] or max(sizes[0] + sizes[1]) > usual_sizes[0]),
        note,
    )


def verify_streams(record: Record) -> Iterator[Finding]:
    for phase, is_request in itertools.product(
        (phase for phase in record.phases if phase.get("has_streams")), (True, False)
    ):
        links, sizes = group_agent_packets(record, "tcp", is_request), Counter[int]()
        for index in range(8):
            packets = sorted(
                packet for link in links.get(index, []) for packet in link if phase["time"] < packet[0] < phase["end"]
            )
            sizes.update(size for _, size in packets)
            failures = list_request_failures(record, index, packets, [record.settings["tick_seconds"]])
            yield Finding("streams", len(packets), failures + [f"agent-{index} has no stream"] * (not packets))
        note = f"segments by size: {dict(sizes)}"
        yield Finding("streams", 1, [note] * (len(sizes) > 1), note)


def verify_send_times(record: Record) -> Iterator[Finding]:
    """A Kolmogorov-Smirnov test of the intervals between requests, for busy against idle agents, at p = 0.00001."""
    samples: list[list[float]] = [[], []]
    for index, links in group_agent_packets(record, "udp", True).items():
        for link in links:
            times = [time for time, _ in link if time > record.start]
            errors = (
                late - early - record.settings["tick_seconds"]
                for early, late in zip(times[::2], times[1::2], strict=False)
            )
            samples[index % 2] += [error for error in errors if abs(error) < MAX_JITTER_SECONDS]
    busy, idle = map(sorted, samples)
    distance = max(
        abs(bisect.bisect(busy, value) / len(busy) - bisect.bisect(idle, value) / len(idle)) for value in busy + idle
    )
    limit = 2.47 * math.sqrt(1 / len(busy) + 1 / len(idle))
    note = f"send times: distance {distance:.3f}, limit {limit:.3f}"
    yield Finding("activity hidden", len(busy) + len(idle), [note] * (distance > limit), note)


def verify_plaintext(record: Record) -> Iterator[Finding]:
    """In the slots that the malicious frontends have decrypted, no key repeats and no bit tells busy agents from idle ones."""
    slots = {(address, text) for address, kind, text in record.frames if kind == SLOT_FRAME_KIND}
    if slots:
        failures: list[object] = [
            key for key, count in Counter(text[2 * SLOT_HEADER_SIZE :] for _, text in slots).items() if count > 1
        ]
        # The sequence number and the version are the first 14 bytes.
        busy, idle = (
            [int(text[28:], 16) for address, text in slots if int(address[-1]) % 2 == parity] for parity in (0, 1)
        )
        limit = 5.5 * math.sqrt(0.25 / len(busy) + 0.25 / len(idle))
        for bit_index in range(max(busy + idle).bit_length()):
            shares = [statistics.fmean(value >> bit_index & 1 for value in values) for values in (busy, idle)]
            failures += [f"bit {bit_index}: {shares}"] * (abs(shares[0] - shares[1]) > limit)
        yield Finding("lookups hidden", len(slots), failures)
    failures = [
        name for name, text in record.logs.items() if re.search(r"harmless-\d|listed-\d|(long|changing)\.test", text)
    ]
    yield Finding("lookups hidden", len(record.logs), failures)


VERIFIERS = [verify_server_links, verify_client_links, verify_streams, verify_send_times, verify_plaintext]
