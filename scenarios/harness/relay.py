"""A UDP relay that delays, loses and duplicates the datagrams of a cluster."""

import contextlib
import heapq
import itertools
import multiprocessing
import random
import selectors
import socket
import time
from collections.abc import Set
from multiprocessing.connection import Connection

from harness.capture import Address
from harness.cluster import Cluster
from harness.network import JsonObject


def run_relay(ports: Set[int], rule_connection: Connection) -> None:
    """Forwards UDP between the published addresses on 127.0.0.1 and the nodes on 127.0.0.2, under the newest rules."""
    selector, counter = selectors.DefaultSelector(), itertools.count()
    sockets: dict[Address, socket.socket] = {}
    bursts: dict[tuple[int, int], tuple[float, float]] = {}
    queue: list[tuple[float, int, socket.socket, bytes, Address]] = []
    rules: list[JsonObject] = []

    def get_socket(address: Address) -> socket.socket:
        if address not in sockets:
            sockets[address] = socket.socket(type=socket.SOCK_DGRAM)
            sockets[address].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
            sockets[address].bind(address)
            sockets[address].setblocking(False)
            selector.register(sockets[address], selectors.EVENT_READ, address)
        return sockets[address]

    for port in ports:
        get_socket(("127.0.0.1", port))
    selector.register(rule_connection, selectors.EVENT_READ)
    while True:
        for key, _ in selector.select(max(0, queue[0][0] - time.monotonic()) if queue else None):
            if key.data is None:
                rules = rule_connection.recv()
                continue
            with contextlib.suppress(OSError):
                while True:
                    datagram, (_, source_port) = sockets[key.data].recvfrom(65536)
                    port = key.data[1]
                    output = get_socket(("127.0.0.1" if source_port in ports else "127.0.0.3", source_port))
                    destination = ("127.0.0.2" if port in ports else "127.0.0.1", port)
                    rule = next(
                        (
                            rule
                            for rule in rules
                            if source_port in rule.get("sources", [source_port])
                            and port in rule.get("destinations", [port])
                        ),
                        {},
                    )
                    burst_time, burst_share = bursts.get((source_port, port), (0, 0))
                    if time.monotonic() - burst_time > 0.05:
                        burst_time, burst_share = bursts[source_port, port] = time.monotonic(), random.random()
                    delay = (
                        rule.get("delay", 0)
                        + random.random() * rule.get("jitter", 0)
                        + burst_share * rule.get("burst_jitter", 0)
                    )
                    if random.random() >= rule.get("loss", 0):
                        heapq.heappush(queue, (time.monotonic() + delay, next(counter), output, datagram, destination))
                    if random.random() < rule.get("duplicate", 0):
                        heapq.heappush(
                            queue,
                            (
                                time.monotonic() + random.random() * rule.get("duplicate_delay", 0),
                                next(counter),
                                output,
                                datagram,
                                destination,
                            ),
                        )
        while queue and queue[0][0] <= time.monotonic():
            _, _, output, datagram, destination = heapq.heappop(queue)
            with contextlib.suppress(OSError):
                output.sendto(datagram, destination)


class Relay:
    """Without has_server_links, only the clients' links pass through the relay."""

    def __init__(self, has_server_links: bool = True) -> None:
        self.has_server_links = has_server_links
        self.receiver, self.sender = multiprocessing.Pipe(False)

    def insert_into(self, cluster: Cluster) -> None:
        """It must precede the start of the nodes."""
        fields = ["bind_ip", "public_bind_ip"] if self.has_server_links else ["public_bind_ip"]
        ports = cluster.get_ports("") if self.has_server_links else cluster.get_ports("frontend", 0)
        for name in cluster.nodes:
            cluster.edit_config(name, lambda text: "".join(f'{field} = "127.0.0.2"\n' for field in fields) + text)
        context = multiprocessing.get_context("fork")
        context.Process(target=run_relay, args=(set(ports), self.receiver), daemon=True).start()

    def set_rules(self, *rules: JsonObject) -> None:
        """The first matching rule applies. Its optional keys are sources and destinations (ports), delay, jitter,
        burst_jitter and duplicate_delay (seconds), and loss and duplicate (shares). jitter is drawn for each datagram,
        and burst_jitter once for the datagrams of 50 ms."""
        self.sender.send(rules)
