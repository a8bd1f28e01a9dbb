"""PUB11, PUB12: after one file with a future mtime, a restart makes every later download of that feed `outdated`.

Control: that file has the current time.
"""

import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base = create_hosts("base", 200)
    # `curl -R` and `wget` take the mtime from the server's Last-Modified header.
    cluster.write_feed("a.txt", base, wait=False, modification_time=None if IS_CONTROL else time.time() + 8 * 3600)
    wait_or_fail(lambda: cluster.count_listed(base) == len(base))
    cluster.stop_publisher()
    cluster.write_feed("a.txt", base + ["new-1.example"], wait=False)
    cluster.start_publisher()
    cluster.wait_for_poll()
    for count in (2, 3):
        cluster.write_feed("a.txt", base + create_hosts("new", count, start=1))
    faults = cluster.get_faults()
    status = cluster.check_url("new-3.example")
    return status != "listed", f"after three good downloads new-3.example is {status}; faults: {faults}"


run_scenario(test_scenario)
