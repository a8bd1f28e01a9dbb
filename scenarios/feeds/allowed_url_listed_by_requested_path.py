"""PUB13, PUB15: a new entry is not held if it covers an allowlisted URL only through its path before decoding.

Control: the URL has no encoded dot segment.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    url = "https://shop.example/go/cart" if IS_CONTROL else "https://shop.example/go/..%2Fcart"
    if cluster.log_command("allow", url, check=False).returncode:
        return False, "`allow` is refused"
    cluster.write_feed("a.txt", create_hosts("base", 10) + ["https://shop.example/go/"])
    cluster.log_command("feeds which", url)
    status = cluster.check_url(url)
    return status == "listed", f"the allowlisted URL is {status}"


run_scenario(test_scenario)
