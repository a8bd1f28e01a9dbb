"""AVA2: a store that returns with a losing proposal does not catch up, if that number is its peers' oldest snapshot.

--control stops the store before the proposal instead of after it.
"""

import subprocess
import tomllib

from common import IS_CONTROL, STORES, Cluster, log_message, run_test, wait_until

STORE = "a-store-2"


def check_recovery(root):
    cluster = Cluster(root, ["generation.min_version_interval_ms=100", "retention_seconds=2"])
    cluster.start_with_list([*STORES, "publisher-0"])
    version = cluster.publish_update({"second.example": "second"})
    wait_until(lambda: cluster.get_version(STORE) >= version, 10, f"{STORE} is behind")
    if IS_CONTROL:
        cluster.stop_node(STORE)
    entries = tomllib.loads((cluster.directory / "cluster.toml").read_text())["processes"]
    ports = [
        entry["addresses"][-1].split(":")[1] for entry in entries if entry["name"] in STORES and entry["name"] != STORE
    ]
    rule = f"udp dport {{ {', '.join(ports)} }} drop"
    rules = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    cluster.run_update({"unconfirmed.example": "unconfirmed"}, timeout_seconds=2)
    for name in ["publisher-0"] + [STORE] * (not IS_CONTROL):
        cluster.stop_node(name)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    cluster.start_node("publisher-0")
    cluster.wait_until_ready()

    def publish_snapshot(letter):
        return cluster.publish_update({f"bulk-{index}.example": letter * 200 for index in range(700)})

    oldest_snapshot = publish_snapshot("a")
    for index in range(66):
        cluster.publish_update({f"small-{index}.example": "small"})
    publish_snapshot("b")
    version = cluster.publish_update({"last.example": "last"})
    cluster.start_node(STORE)
    has_caught_up = wait_until(lambda: cluster.get_version(STORE) >= version, 30)
    details = cluster.get_status(STORE)["details"]
    log_message(
        f"oldest_snapshot={oldest_snapshot} newest={version}; {STORE}: saved={details['saved_version']} staged={details['replica']['staged_version']} "
        f"download_count={details['replica']['download_count']}"
    )
    return None if has_caught_up else f"{STORE} has not caught up after 30 s"


run_test(check_recovery, 175)
