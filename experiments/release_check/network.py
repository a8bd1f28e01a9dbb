"""Cuts, loss and delay on loopback. The third byte of an address is 0 or 9 for clients, and 1 to 3 for the parties."""

import heapq
import multiprocessing
import random
import select
import socket
import struct
import subprocess
import time

from processes import log_event

NETLINK_NETFILTER, SO_RCVBUFFORCE = 12, 33
PACKET_MESSAGE, VERDICT_MESSAGE, CONFIG_MESSAGE = 0x300, 0x301, 0x302
CLIENT_QUEUE, PARTY_QUEUE = 0, 1


def set_drop_rules(*rules: str) -> None:
    """Drops the packets that match any of these nftables expressions, after the capture has seen them."""
    script = "add table ip check\nadd chain ip check input { type filter hook input priority -10; }\n"
    script += "flush chain ip check input\n" + "".join(f"add rule ip check input {rule} drop\n" for rule in rules)
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class WideAreaNetwork:
    """Delays and drops packets between clients and parties, and between parties. It needs NFQUEUE, and no netem."""

    def __init__(self, management_ports: set[int]) -> None:
        # The delay and the jitter in seconds, and the share of lost packets.
        self.conditions = multiprocessing.RawArray("d", 3)
        self.socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        for queue in (CLIENT_QUEUE, PARTY_QUEUE):
            self.send_message(CONFIG_MESSAGE, queue, {1: struct.pack(">BxH", 1, socket.AF_INET)})
            # Only metadata is copied. Between parties, the datagrams of one system call stay together.
            flags = struct.pack(">I", 4 * (queue == PARTY_QUEUE))
            options = {2: struct.pack(">IB", 0, 1), 3: struct.pack(">I", 1 << 16), 4: flags, 5: flags}
            self.send_message(CONFIG_MESSAGE, queue, options)
        multiprocessing.get_context("fork").Process(target=self.forward_packets, daemon=True).start()
        rules = [f"-s 127.0.{party}.0/24 -d 127.0.{party}.0/24 -j ACCEPT" for party in (1, 2, 3)]
        rules += [f"-p tcp --{side} {port} -j ACCEPT" for side in ("sport", "dport") for port in management_ports]
        rules += [f"{side} 127.0.{byte}.0/24 -j NFQUEUE" for side in ("-s", "-d") for byte in (0, 9)]
        for rule in [*rules, f"-j NFQUEUE --queue-num {PARTY_QUEUE}"]:
            subprocess.run(f"iptables -A INPUT {rule}".split(), check=True)

    def set_conditions(self, round_trip_ms: int, jitter_ms: int, loss_share: float) -> None:
        """Also drops `loss_share` of the packets within each party."""
        self.conditions[:] = [round_trip_ms / 2000, jitter_ms / 1000, loss_share]
        condition = f"meta l4proto udp numgen random mod 1000 < {round(1000 * loss_share)}"
        networks = [f"127.0.{party}.0/24" for party in (1, 2, 3) if loss_share]
        set_drop_rules(*(f"ip saddr {network} ip daddr {network} {condition}" for network in networks))
        log_event("network", round_trip_ms=round_trip_ms, jitter_ms=jitter_ms, loss_share=loss_share)

    def send_message(self, kind: int, queue: int, attributes: dict[int, bytes]) -> None:
        body = struct.pack(">BBH", 0, 0, queue)
        for key, value in attributes.items():
            body += struct.pack("HH", 4 + len(value), key) + value + bytes(-len(value) % 4)
        self.socket.send(struct.pack("IHHII", 16 + len(body), kind, 1, 0, 0) + body)

    def forward_packets(self) -> None:
        pending: list[tuple[float, int, int]] = []
        previous_time = time.monotonic()
        while True:
            if (stall_seconds := time.monotonic() - previous_time) > 0.15:
                log_event("relay_stall", seconds=stall_seconds)
            previous_time, (delay_seconds, jitter_seconds, loss_share) = time.monotonic(), self.conditions[:]
            while pending and pending[0][0] <= time.monotonic():
                _, queue, packet_id = heapq.heappop(pending)
                is_accepted = random.random() >= loss_share
                self.send_message(VERDICT_MESSAGE, queue, {2: struct.pack(">II", is_accepted, packet_id)})
            if select.select(
                [self.socket], [], [], min(0.05, max(0, pending[0][0] - time.monotonic())) if pending else 0.05
            )[0]:
                message = self.socket.recv(4096)
                if struct.unpack_from("H", message, 4)[0] == PACKET_MESSAGE:
                    queue, packet_id = struct.unpack_from(">H4xI", message, 18)
                    delay = delay_seconds + random.uniform(0, jitter_seconds)
                    heapq.heappush(pending, (time.monotonic() + delay, queue, packet_id))
