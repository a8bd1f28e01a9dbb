"""The leader's host loses its links to the stores, and `allow` runs there at that moment.

Expected: it exits with 2 long before its timeout, succeeds at a standby, and does not run again when the first host returns.
Observed: it blocks until the partition ends or for its timeout, which is 30 minutes by default. --control leaves out the partition.
"""

import time

from harness.network import get_cut_rules, set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import StoreCluster


def test_partition() -> str | None:
    cluster = StoreCluster(["publisher_count=3"], ["--no-agent"])
    cluster.start_with_list(list(cluster.nodes))
    if not IS_CONTROL:
        set_firewall_rules(*get_cut_rules(cluster.get_ports("publisher-0"), cluster.get_ports("store")))
    start_time = time.monotonic()
    result = cluster.run_node_command("publisher-0", "allow", "initial-1.example", "--timeout", 60, check=False)
    duration_seconds = time.monotonic() - start_time
    print_log(f"exit {result.returncode} after {duration_seconds:.0f} s: {result.stderr}")
    if result.returncode != (0 if IS_CONTROL else 2) or duration_seconds >= 60:
        return "the command has waited for its timeout"
    cluster.run_node_command("publisher-1", "allow", "initial-1.example")
    cluster.run_node_command("publisher-1", "allow", "--remove", "initial-1.example")
    set_firewall_rules()
    wait_or_fail(lambda: cluster.get_status("publisher-0")["is_ready"], 60, "publisher-0 is not ready")
    allowlist = cluster.run_node_command("publisher-0", "allow", "--list").stdout
    is_repeated = "initial-1.example" in allowlist or cluster.get_details("publisher-0")["epoch"] is not None
    return "the failed command has run after the partition" if is_repeated else None


run_scenario(test_partition)
