"""HTTP requests, firewall rules and the networks of clients."""

import contextlib
import http.client
import json
import urllib.parse
from collections.abc import Iterable, Sequence
from typing import Any

from harness.processes import run_command, run_shell

JsonObject = dict[str, Any]


def fetch_text(url: str, timeout_seconds: float = 5) -> str:
    """Returns the body of the response, whatever its status, and uses no proxy."""
    parts = urllib.parse.urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=timeout_seconds)) as connection:
        connection.request("GET", parts._replace(scheme="", netloc="").geturl())
        return connection.getresponse().read().decode()


def fetch_json(url: str, timeout_seconds: float = 5) -> JsonObject:
    """Returns an empty object if the server does not respond with JSON."""
    try:
        return dict(json.loads(fetch_text(url, timeout_seconds)))
    except (OSError, ValueError, http.client.HTTPException):
        return {}


def fetch_status(management_address: str, timeout_seconds: float = 2) -> JsonObject:
    return fetch_json(f"http://{management_address}/status", timeout_seconds)


def disable_segmentation_offload() -> None:
    """Makes firewall rules and captures on the loopback interface see each datagram."""
    run_shell("ip link set lo gso_max_segs 1")


def set_firewall_rules(*rules: str, prefix: Sequence[str] = ()) -> None:
    """Replaces the input rules of the network namespace that prefix enters. Captures still show the dropped packets."""
    lines = ["flush ruleset", "table ip faults {", "chain input {", "type filter hook input priority 0;", *rules]
    run_command(*prefix, "nft", "-f", "-", input_text="\n".join([*lines, "}", "}\n"]))


def format_ports(ports: Iterable[int]) -> str:
    return "{ " + ", ".join(map(str, ports)) + " }"


def get_cut_rules(source_ports: Sequence[int], destination_ports: Sequence[int], is_two_way: bool = True) -> list[str]:
    pairs = [(source_ports, destination_ports)] + [(destination_ports, source_ports)] * is_two_way
    return [
        f"udp sport {format_ports(source)} udp dport {format_ports(destination)} drop" for source, destination in pairs
    ]


def create_client_network(name: str, index: int, families: Sequence[int] = (4,)) -> None:
    """Creates the namespace `name` at 10.9.INDEX.2 and fd00:INDEX::2, with a default route for each of `families`."""
    run_shell(f"""ip netns add {name}
        for prefix in "" "ip netns exec {name}"; do $prefix sysctl -qw net.ipv6.conf.default.accept_dad=0; done
        ip link add {name} up type veth peer eth0 netns {name}
        ip address add 10.9.{index}.1/24 dev {name}; ip address add fd00:{index}::1/64 dev {name}
        ip -n {name} address add 10.9.{index}.2/24 dev eth0; ip -n {name} address add fd00:{index}::2/64 dev eth0
        ip -n {name} link set lo up; ip -n {name} link set eth0 up""")
    for family in families:
        run_shell(f"ip -n {name} route add default via " + (f"10.9.{index}.1" if family == 4 else f"fd00:{index}::1"))
