"""PUB13, PUB14: `allow` overrides `publish` only until `allow --remove`, but it erases the published entry.

Control: the entry comes from a feed.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    entry = {"url": "lure.example", "threat_type": "phishing", "detail": "ticket 17"}
    cluster.write_feed("a.txt", create_hosts("base", 10) + ["lure.example"] * IS_CONTROL)
    if not IS_CONTROL:
        cluster.publish_lines([entry], "--update")
    assert cluster.check_url("lure.example") == "listed"
    if cluster.log_command("allow", "lure.example", check=False).returncode:
        return False, "`allow` is refused"
    result = cluster.log_command("allow", "--remove", "lure.example", check=False)
    cluster.log_command("feeds which", "lure.example")
    status = cluster.check_url("lure.example")
    return result.returncode == 0 and status != "listed", f"after `allow --remove` the entry is {status}"


run_scenario(test_scenario)
