"""PRE2, OPS8: small prefilter deltas arrive in the link, and frontends and clients follow a restore without a restart.

The stores and the publisher fail after the frontends have a grant for a new version, and before they have its manifest.
A firewall rule widens that interval of two control ticks. After the restore, one record is published.
With --control the frontends have fetched the manifest.
"""

import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, log_message, run_checked, run_test, wait_until

REPLICAS = [*STORES, "publisher-0"]
ADOPTION_TIMEOUT_SECONDS = 15


def format_ports(cluster: Cluster, role: str) -> str:
    sockets = subprocess.run(["ss", "-Hulpn"], capture_output=True, text=True, check=True).stdout.splitlines()
    owners = [f"pid={cluster.processes[name].pid}," for name in cluster.names if role in name]
    return ",".join(line.split()[3].rsplit(":", 1)[1] for line in sockets if any(owner in line for owner in owners))


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, ["generation.min_version_interval_ms=100"], ["--prefilter"])
    cluster.start_with_list()
    run_checked("export", "--config", cluster.get_config("publisher-0"), "--seed-file", root / "backup")
    rule = f"udp sport {{{format_ports(cluster, 'frontend')}}} udp dport {{{format_ports(cluster, 'store')}}} drop"
    text = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    cluster.publish_update({"lost.example": "lost"})
    time.sleep(1.5)
    for name in REPLICAS:
        cluster.stop_node(name)
    cluster.declare_restore(root / "backup")
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    cluster.start_nodes(REPLICAS)
    cluster.wait_until_ready()
    first_version = cluster.wait_for_common_version()
    wait_until(
        lambda: (cluster.get_status("agent")["details"]["filter_version"] or 0) >= first_version,
        30,
        "the agent has not followed the restore",
    )

    version = cluster.publish_update({"new.example": "new"})
    if wait_until(lambda: cluster.check_hosts("new.example")[0]["status"] == "listed", ADOPTION_TIMEOUT_SECONDS):
        return None
    log_message(f"operator_versions={cluster.get_status('agent')['details']['operator_versions']}")
    return (
        f"{ADOPTION_TIMEOUT_SECONDS} s after version {version}, the agent answers {cluster.check_hosts('new.example')}"
    )


run_test(run_scenario)
