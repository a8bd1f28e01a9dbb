"""AVA2: a store that returns with a losing proposal does not catch up, if that number is its peers' oldest snapshot.

--control stops the store before the proposal instead of after it.
"""

from harness.network import format_ports, set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import STORES, StoreCluster

STORE = "a-store-2"


def check_recovery():
    cluster = StoreCluster(["generation.min_version_interval_ms=100", "retention_seconds=2"])
    cluster.start_with_list([*STORES, "publisher-0"])
    version = cluster.publish_records({"second.example": "second"})
    wait_or_fail(lambda: cluster.get_version(STORE) >= version, 10, f"{STORE} is behind")
    if IS_CONTROL:
        cluster.kill_nodes(STORE)
    ports = [cluster.get_ports(name)[-1] for name in STORES if name != STORE]
    set_firewall_rules(f"udp dport {format_ports(ports)} drop")
    cluster.run_record_update({"unconfirmed.example": "unconfirmed"}, timeout_seconds=2)
    cluster.kill_nodes("publisher-0", *[STORE] * (not IS_CONTROL))
    set_firewall_rules()
    cluster.start_node("publisher-0")
    cluster.wait_until_ready()

    def publish_snapshot(letter):
        return cluster.publish_records({f"bulk-{index}.example": letter * 200 for index in range(700)})

    oldest_snapshot = publish_snapshot("a")
    for index in range(66):
        cluster.publish_records({f"small-{index}.example": "small"})
    publish_snapshot("b")
    version = cluster.publish_records({"last.example": "last"})
    cluster.start_node(STORE)
    has_caught_up = wait_until(lambda: cluster.get_version(STORE) >= version, 30)
    details = cluster.get_status(STORE)["details"]
    print_log(
        f"oldest_snapshot={oldest_snapshot} newest={version}; {STORE}: saved={details['saved_version']} staged={details['replica']['staged_version']} "
        f"download_count={details['replica']['download_count']}"
    )
    return None if has_caught_up else f"{STORE} has not caught up after 30 s"


run_scenario(check_recovery, 175)
