"""PUB12: a lower `interval` in feeds.toml has no effect until the former one has passed.

Trigger: a feed has `interval = "24h"`. Its provider announces a correction, and the maintainer sets `interval = "1s"`.
Expected: the next poll downloads the feed. The bug: nothing is downloaded, and the feed is `ok`.
Control: the interval is 1 s from the start.
"""

from harness.maintained_cluster import FeedServer, MaintainedCluster, format_download
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario, wait_until


def test_scenario() -> tuple[bool, str]:
    server, cluster, base = FeedServer(), MaintainedCluster(has_agent=False), create_hosts("base", 100)
    server.set_feed("partner", ["shop.example"] + base)
    cluster.deliver_feed(
        "feeds.toml", format_download("partner")[:2] + [f'interval = "{"1s" if IS_CONTROL else "24h"}"']
    )
    cluster.start_cluster()
    cluster.wait_for_count(base, 100)
    cluster.wait_for_polls(1)
    server.set_feed("partner", base)
    cluster.deliver_feed("feeds.toml", format_download("partner"))
    wait_until(lambda: not cluster.count_listed(["shop.example"]), 60)
    is_listed = cluster.count_listed(["shop.example"]) > 0
    return is_listed, f"the withdrawn entry: {is_listed=}; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
