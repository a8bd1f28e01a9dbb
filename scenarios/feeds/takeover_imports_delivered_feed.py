"""PUB12: a feed file that reaches both hosts after the leader's last poll applies after a takeover.

`allow` at the running standby causes the first takeover. Before the second, the successor restarts and the leader dies.
Control: the leader restarts instead, and so polls.
"""

import subprocess

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail


def test_scenario():
    cluster = FeedCluster()
    hosts, counts = create_hosts("base", 100), []

    def deliver_feed():
        for publisher_index in (0, 1):
            cluster.write_feed("a.txt", hosts, wait=False, publisher_index=publisher_index)

    def run_at_publisher(publisher_index, *arguments, check=True):
        config = cluster.get_config_path(f"publisher-{publisher_index}")
        command = ["blindlist", *arguments, "--config", config]
        return subprocess.run(command, capture_output=True, check=check, timeout=120)

    def count_imported():
        # A write waits for the takeover, and `feeds status` for the first poll of the term.
        cluster.save_version()
        run_at_publisher(cluster.active_index, "feeds", "status", check=False)
        counts.append((cluster.count_listed(hosts), len(hosts)))

    deliver_feed()
    # Only a start or a takeover causes a poll.
    cluster.start_cluster(poll_interval_seconds=300)
    wait_or_fail(lambda: cluster.count_listed(hosts) == len(hosts))
    for successor_index in (1, 0):
        if not IS_CONTROL:
            cluster.run_command("cluster start", "--wait", f"publisher-{successor_index}")
            # A standby lists its directory for this command.
            run_at_publisher(successor_index, "feeds", "status")
        hosts += create_hosts(f"delivered-{successor_index}", 10)
        deliver_feed()
        if IS_CONTROL:
            cluster.stop_publisher()
            cluster.start_publisher()
        elif successor_index == 1:
            run_at_publisher(1, "allow", "https://unlisted.example/")
            cluster.stop_publisher()
            cluster.active_index = 1
        else:
            cluster.stop_launched_nodes("publisher-0")
            cluster.stop_publisher()
            cluster.start_publisher(0)
        count_imported()
    return any(actual != expected for actual, expected in counts), f"listed and delivered entries: {counts}"


run_scenario(test_scenario)
