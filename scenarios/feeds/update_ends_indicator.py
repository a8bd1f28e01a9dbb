"""PUB3, PUB10: `publish --update` ends the STIX indicators of earlier publications, and nothing of another source.

Trigger: after a restart of the publisher, an update revokes three indicators and corrects the pattern of a fourth.
Expected: the two hosts that only those listed leave. Those of a feed and of another indicator stay.
With --case=release, the publisher in BLINDLIST_OLD_BIN leads in between, and ends an expiring delete. CI does not run that.
Control: the update has other IDs, and every host stays.
"""

import os

from harness.feed_cluster import FeedCluster
from harness.records import hash_entry
from harness.scenario import IS_CONTROL, get_option, require, run_scenario, wait_or_fail


def create_indicator(name: str, host: str, day: int, is_revoked: bool = False) -> dict[str, object]:
    return {
        "type": "indicator",
        "id": f"indicator--{name}",
        "modified": f"2026-01-0{day}T00:00:00Z",
        "pattern": f"[domain-name:value = '{host}.example']",
        "revoked": is_revoked,
    }


def test_scenario() -> tuple[bool, str]:
    cluster, hosts = FeedCluster(), {"a": "revoked", "b": "feed", "c": "twice", "d": "twice", "e": "typo", "f": "kept"}
    cluster.start_cluster()
    cluster.import_feed("feed.txt", [create_indicator("b", "feed", 1)])
    cluster.publish_lines([create_indicator(name, host, 1) for name, host in hosts.items()], "--update")
    if get_option("case", "restart") == "release":
        cluster.publish_lines(["op,url", "delete,kept.example"], "--update", "--expires-in", "10s")
        cluster.stop_publisher()
        cluster.environments["publisher-0"] = {"PATH": os.environ["BLINDLIST_OLD_BIN"]}
        cluster.start_node("publisher-0")
        cluster.wait_until_ready()
        program = os.readlink(f"/proc/{cluster.pids['publisher-0']}/exe")
        require(program.startswith(os.environ["BLINDLIST_OLD_BIN"]), program)
        wait_or_fail(lambda: len(cluster.export_records()) == 5, 60, "the release has other entries")
        for host in ("feed.example", "twice.example"):
            require(host in cluster.log_command("search", host).stdout, f"the release does not find {host}")
        cluster.kill_nodes("publisher-0")
    else:
        cluster.stop_publisher()
    cluster.start_publisher()
    prefix = "other-" * IS_CONTROL
    revocations = [create_indicator(prefix + name, hosts[name], 2, is_revoked=True) for name in "abc"]
    cluster.publish_lines([*revocations, create_indicator(prefix + "e", "fixed", 2)], "--update")
    records = cluster.export_records()
    listed = {host for host in [*hosts.values(), "fixed"] if hash_entry(f"{host}.example") in records}
    expected = {"feed", "twice", "kept", "fixed"} | ({"revoked", "typo"} if IS_CONTROL else set())
    return listed != expected, f"listed: {sorted(listed)}"


run_scenario(test_scenario)
