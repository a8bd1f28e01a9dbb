# variant: --publisher
"""OPS8, AVA2, docs/versions.md "Limits": a restore continues without a silent store, and that store may return.

b-store-2 keeps its disk and is down while the others are restored from a backup. The operators lose their connection
when operator a has signed its receipts for the first new version. b-store-2 then returns, and so does the connection.
With --publisher only the publisher hears b-store-2. With --control b-store-2 returns after the connection.
"""

import fcntl
import os
import subprocess
import sys
import time
from pathlib import Path

from harness.network import set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import REPLICAS, STORES, StoreCluster

SURVIVOR_NAME = "b-store-2"
A_STORES, B_STORES = STORES[:3], STORES[3:5]
RESTORED_STORES = A_STORES + B_STORES


def list_ports(cluster: StoreCluster, name: str) -> list[str]:
    sockets = subprocess.run(["ss", "-Hulpn"], capture_output=True, text=True, check=True).stdout.splitlines()
    return [line.split()[3].rsplit(":", 1)[1] for line in sockets if f"pid={cluster.processes[name].pid}," in line]


def drop_datagrams(ports: dict[str, list[str]], *links: tuple[list[str], list[str]]) -> None:
    """Replaces the firewall rules. Each of links has the names of the senders and of the receivers."""
    rules = ""
    for link in links:
        sources, destinations = (",".join(port for name in names for port in ports[name]) for names in link)
        rules += f"udp sport {{{sources}}} udp dport {{{destinations}}} drop\n"
    set_firewall_rules(rules)


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"], ["--prefilter"])
    cluster.start_with_list(REPLICAS)
    ports = {name: list_ports(cluster, name) for name in REPLICAS}
    cluster.publish_records({"backup.example": "backup"})
    cluster.export_backup("backup")
    last_version = cluster.publish_records({"later.example": "later"})
    wait_or_fail(lambda: cluster.get_version(SURVIVOR_NAME) >= last_version, 20, f"{SURVIVOR_NAME} lags")
    cluster.kill_nodes(*REPLICAS)
    cluster.declare_restore(Path("backup"), [*RESTORED_STORES, "publisher-0"])
    cluster.start_nodes(*RESTORED_STORES)
    wait_or_fail(
        lambda: all(cluster.get_details(name).get("is_voter") for name in RESTORED_STORES),
        60,
        "the stores do not continue from the seed file",
    )

    # Operator b votes first. Operator a then sees both quorums of votes, and operator b only its own.
    # The leader would relay them, but needs both for its election. It proposes once it can lock its prefilter directory.
    filter_directory = os.open(cluster.directory / "filters", os.O_RDONLY)
    fcntl.flock(filter_directory, fcntl.LOCK_EX)
    cluster.start_node("publisher-0")
    wait_or_fail(lambda: cluster.get_details("publisher-0").get("is_leader"), 20, "publisher-0 does not lead")

    def have_staged(names: list[str]) -> bool:
        return all(cluster.get_details(name)["replica"]["staged_version"] for name in names)

    def hears_operator_b() -> bool:
        peers = cluster.get_details("publisher-0")["replica"]["peers"]
        return any(peer["node"]["party"] == "b" and peer["saved_version"] for peer in peers)

    link_to_a, link_to_publisher = ([*B_STORES, "publisher-0"], A_STORES), (B_STORES, ["publisher-0"])
    drop_datagrams(ports, link_to_a)
    os.close(filter_directory)
    wait_or_fail(lambda: have_staged(B_STORES), 20, "operator b has staged no version")
    drop_datagrams(ports, link_to_a, link_to_publisher)
    wait_or_fail(lambda: not hears_operator_b(), 20, "publisher-0 still hears operator b")
    time.sleep(1)
    drop_datagrams(ports, (B_STORES, A_STORES), link_to_publisher)
    wait_or_fail(lambda: have_staged(A_STORES), 20, "operator a has staged no version")
    time.sleep(2)
    survivor_links = [([SURVIVOR_NAME, "publisher-0"], RESTORED_STORES)] if "--publisher" in sys.argv else []
    drop_datagrams(ports, ([*A_STORES, "publisher-0"], B_STORES), *survivor_links)
    wait_or_fail(
        lambda: all(cluster.get_details(name)["receipt_version"] for name in A_STORES),
        20,
        "operator a has signed no receipts",
    )
    if not IS_CONTROL:
        cluster.start_node(SURVIVOR_NAME)
    time.sleep(3)
    drop_datagrams(ports, *survivor_links)
    time.sleep(3)
    drop_datagrams(ports)
    if IS_CONTROL:
        cluster.start_node(SURVIVOR_NAME)

    def are_replicas_ready() -> bool:
        return all(map(cluster.is_ready, REPLICAS))

    if wait_until(are_replicas_ready, 15):
        cluster.publish_records({"new.example": "new"})
        return None
    if cluster.processes["publisher-0"].poll() is not None:
        return f"publisher-0 has exited: {cluster.read_log('publisher-0').splitlines()[-1]}"
    cluster.kill_nodes(*REPLICAS)
    cluster.start_nodes(*REPLICAS)
    is_ready = wait_until(are_replicas_ready, 15)
    for name in STORES:
        details = cluster.get_details(name)
        print_log(f"{name}: {[(key, details[key]) for key in ('saved_version', 'receipt_version', 'is_vouching')]}")
    exit_code = cluster.run_record_update({"new.example": "new"}, timeout_seconds=5).returncode
    return f"no version is saved; after a restart of all nodes is_ready={is_ready}, and publish exits with {exit_code}"


run_scenario(test_scenario)
