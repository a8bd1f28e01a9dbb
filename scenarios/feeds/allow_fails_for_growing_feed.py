"""PUB13 (bug 2223): `allow HOST` succeeds while a healthy feed without narrower entries grows by appended lines.

Trigger: a line is appended every 3 s, and versions are at least 2 s apart. Control: the file does not change.
"""

import threading

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario() -> tuple[bool, str]:
    cluster = FeedCluster()
    hosts, stop_event = create_hosts("site", 300), threading.Event()
    cluster.write_feed("feed", hosts, wait=False)
    cluster.start_cluster("--set", "generation.min_version_interval_ms=2000", poll_interval_seconds=280)
    assert not cluster.get_faults()

    def append_lines() -> None:
        for host in create_hosts("added", 0 if IS_CONTROL else 100):
            with open(cluster.get_feed_path("feed"), "a") as file:
                file.write(host + "\n")
            if stop_event.wait(3):
                return

    threading.Thread(target=append_lines, daemon=True).start()
    results = [cluster.log_command("allow", host, check=False) for host in hosts[:5]]
    stop_event.set()
    failure_count = sum(result.returncode != 0 for result in results)
    return failure_count > 0, f"{failure_count} of 5 commands have failed; faults={cluster.get_faults()}"


run_scenario(test_scenario)
