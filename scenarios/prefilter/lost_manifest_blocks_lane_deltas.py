"""PRE2, OPS8: small prefilter deltas arrive in the link, and frontends and clients follow a restore without a restart.

The stores and the publisher fail after the frontends have a grant for a new version, and before they have its manifest.
A firewall rule widens that interval of two control ticks. After the restore, one record is published.
With --control the frontends have fetched the manifest.
"""

import subprocess
import time
from pathlib import Path

from harness.network import set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import REPLICAS, StoreCluster

ADOPTION_TIMEOUT_SECONDS = 15


def format_ports(cluster: StoreCluster, role: str) -> str:
    sockets = subprocess.run(["ss", "-Hulpn"], capture_output=True, text=True, check=True).stdout.splitlines()
    owners = [f"pid={cluster.processes[name].pid}," for name in cluster.nodes if role in name]
    return ",".join(line.split()[3].rsplit(":", 1)[1] for line in sockets if any(owner in line for owner in owners))


def test_scenario() -> str | None:
    cluster = StoreCluster(["generation.min_version_interval_ms=100"], ["--prefilter"])
    cluster.start_with_list()
    cluster.export_backup("backup")
    rule = f"udp sport {{{format_ports(cluster, 'frontend')}}} udp dport {{{format_ports(cluster, 'store')}}} drop"
    if not IS_CONTROL:
        set_firewall_rules(rule)
    cluster.publish_records({"lost.example": "lost"})
    time.sleep(1.5)
    cluster.kill_nodes(*REPLICAS)
    cluster.declare_restore(Path("backup"))
    set_firewall_rules()
    cluster.start_nodes(*REPLICAS)
    cluster.wait_until_ready()
    first_version = cluster.wait_for_common_version()
    wait_or_fail(
        lambda: (cluster.get_status("agent")["details"]["filter_version"] or 0) >= first_version,
        30,
        "the agent has not followed the restore",
    )

    version = cluster.publish_records({"new.example": "new"})
    if wait_until(lambda: cluster.check_hosts("new.example")[0]["status"] == "listed", ADOPTION_TIMEOUT_SECONDS):
        return None
    print_log(f"operator_versions={cluster.get_status('agent')['details']['operator_versions']}")
    return (
        f"{ADOPTION_TIMEOUT_SECONDS} s after version {version}, the agent answers {cluster.check_hosts('new.example')}"
    )


run_scenario(test_scenario)
