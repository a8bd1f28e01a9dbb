"""Packet captures."""

import collections
import ctypes
import socket
import struct
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from harness.processes import Process, start_process
from harness.scenario import wait_or_fail

Address = tuple[str, int]
# The protocol, the source and the destination.
Link = tuple[str, Address, Address]


class Packet(NamedTuple):
    time: float
    protocol: str
    source: Address
    destination: Address
    size: int
    # TCP's flags, or the first byte of a UDP payload.
    flags: int
    sequence: int


def start_capture(name: str, interface: str, snapshot_length: int, expression: str) -> Process:
    """Writes NAME.pcap and NAME.tcpdump.log."""
    log_path = Path(f"{name}.tcpdump.log")
    command = f"tcpdump -Z root -i {interface} -s {snapshot_length} -B 65536 -w {name}.pcap {expression}"
    process = start_process(command, log_path)
    wait_or_fail(lambda: "listening on" in log_path.read_text(), 20, "tcpdump has not started")
    return process


def read_client_packets(path: str) -> list[Packet]:
    data, offset, packets = Path(path).read_bytes(), 24, []
    while offset + 16 < len(data):
        seconds, microseconds, length, _ = struct.unpack_from("<IIII", data, offset)
        frame, offset = data[offset + 16 : offset + 16 + length], offset + 16 + length
        if len(frame) >= 43 and frame[12:14] == b"\x08\x00" and frame[23] in (6, 17):
            ports, total_size = struct.unpack_from(">HH", frame, 34), struct.unpack_from(">H", frame, 16)[0]
            source, destination = (
                (socket.inet_ntoa(frame[26 + 4 * index : 30 + 4 * index]), ports[index]) for index in (0, 1)
            )
            if frame[23] == 17:
                packets.append(
                    Packet(seconds + microseconds / 1e6, "udp", source, destination, total_size - 28, frame[42], 0)
                )
            else:
                packets.append(
                    Packet(
                        seconds + microseconds / 1e6,
                        "tcp",
                        source,
                        destination,
                        total_size - 20 - 4 * (frame[46] >> 4),
                        frame[47],
                        struct.unpack_from(">I", frame, 38)[0],
                    )
                )
    return packets


def group_client_ticks(packets: Iterable[Packet], tick: float) -> dict[Link, list[tuple[float, tuple[int, ...]]]]:
    """Returns {(protocol, source, destination): [(time, sizes)]}, without TCP's retransmissions. A TCP tick has one size, its sum."""
    links: dict[Link, list[tuple[float, list[int]]]] = collections.defaultdict(list)
    next_sequences: dict[Link, int] = {}
    for packet in packets:
        key, size = packet[1:4], packet.size
        if packet.protocol == "tcp" and size:
            size = min(
                size, (packet.sequence + size - next_sequences.get(key, packet.sequence) + 2**31) % 2**32 - 2**31
            )
            next_sequences[key] = packet.sequence + packet.size if size > 0 else next_sequences[key]
        if size > 0:
            ticks = links[key]
            if not ticks or packet.time - ticks[-1][0] > min(tick, 0.25) / 3:
                ticks.append((packet.time, []))
            ticks[-1][1].append(size)
    return {
        key: [(time, (sum(sizes),) if key[0] == "tcp" else tuple(sizes)) for time, sizes in ticks]
        for key, ticks in links.items()
    }


def capture_request_ports(port_range: range, duration_seconds: float) -> dict[int, int]:
    """Returns the number of UDP datagrams from each ephemeral source port to the loopback ports in port_range."""
    counts: collections.Counter[int] = collections.Counter()
    deadline = time.monotonic() + duration_seconds
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as capture:
        capture.settimeout(0.1)
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        # A socket filter (BPF) that accepts only source ports from 32768, so that the servers' traffic cannot overflow the buffer.
        program = ctypes.create_string_buffer(
            b"".join(
                struct.pack("HBBI", *instruction)
                for instruction in [(0x28, 0, 0, 20), (0x35, 0, 1, 32768), (0x06, 0, 0, 64), (0x06, 0, 0, 0)]
            )
        )
        capture.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HL", 4, ctypes.addressof(program)))
        while time.monotonic() < deadline:
            try:
                source_port, destination_port = struct.unpack_from("!HH", capture.recv(64), 20)
            except TimeoutError:
                continue
            if source_port >= 32768 and destination_port in port_range:
                counts[source_port] += 1
    return dict(counts)
