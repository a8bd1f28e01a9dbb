"""DUR10, PUB12: a standby applies its older feeds.toml without a fault, and lists the rows that the newer one excludes.

Control: the standby has the newer feeds.toml.
"""

import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail


def test_scenario():
    cluster = FeedCluster()
    innocent, download_time = create_hosts("innocent", 50), time.time() - 3600
    rows = (
        ["url,group"] + [f"{host},blue" for host in innocent] + [f"{host},green" for host in create_hosts("base", 1000)]
    )
    settings = ['["a.csv"]', 'url_column = "url"']
    for publisher_index in (0, 1):
        for name, lines in (("a.csv", rows), ("feeds.toml", settings)):
            cluster.write_feed(
                name, lines, wait=False, publisher_index=publisher_index, modification_time=download_time
            )
    cluster.start_cluster()
    wait_or_fail(lambda: cluster.count_listed(innocent) == len(innocent))
    for publisher_index in (0, 1) if IS_CONTROL else (0,):
        cluster.write_feed(
            "feeds.toml", settings + ['row_filter = ["group!=blue"]'], wait=False, publisher_index=publisher_index
        )
    wait_or_fail(lambda: cluster.count_listed(innocent) == 0)
    cluster.stop_publisher()
    cluster.start_publisher(1)
    cluster.wait_for_poll()
    faults = cluster.get_faults()
    listed_count = cluster.count_listed(innocent)
    return listed_count > 0, f"{listed_count} of {len(innocent)} excluded rows are listed again; faults: {faults}"


run_scenario(test_scenario)
