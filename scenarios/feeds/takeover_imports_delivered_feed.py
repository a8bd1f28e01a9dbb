"""PUB12: a feed file reaches both hosts after the leader's last poll, and `allow` at the standby causes a takeover. The
successor reports the file as `outdated`, and the former leader imports it once it runs again.

Control: the leader restarts instead, and so polls.
"""

import subprocess

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail


def test_scenario():
    cluster = FeedCluster()
    base, delivered = create_hosts("base", 100), create_hosts("delivered", 10)

    def deliver_feed(hosts):
        for publisher_index in (0, 1):
            cluster.write_feed("a.txt", hosts, wait=False, publisher_index=publisher_index)

    def run_at_standby(*arguments, check=True):
        command = ["blindlist", *arguments, "--config", cluster.get_config_path("publisher-1")]
        return subprocess.run(command, capture_output=True, text=True, check=check, timeout=120)

    def count_imports():
        return cluster.read_log("publisher-0").count("published the feed directory")

    deliver_feed(base)
    # Only a start or a takeover causes a poll.
    cluster.start_cluster(poll_interval_seconds=300)
    wait_or_fail(lambda: cluster.count_listed(base) == len(base) and count_imports() > 0)
    if not IS_CONTROL:
        cluster.run_command("cluster start", "--wait", "publisher-1")
    deliver_feed(base + delivered)
    if not IS_CONTROL:
        run_at_standby("allow", "https://unlisted.example/")
    cluster.stop_publisher()
    # The command waits for the first poll of the term.
    is_reported = IS_CONTROL or "outdated" in run_at_standby("feeds", "status", "--json", check=False).stdout
    import_count = count_imports()
    cluster.start_publisher()
    # A write before that import could move the leadership again.
    wait_or_fail(lambda: count_imports() > import_count, 120, "publisher-0 does not import the file")
    listed_count = cluster.count_listed(delivered)
    has_bug = not is_reported or listed_count != len(delivered)
    return has_bug, f"{listed_count} of {len(delivered)} delivered entries are listed; is_reported={is_reported}"


run_scenario(test_scenario)
