"""PUB9, PUB12: one URL with a comma counts twice, so a correct trailer is reported as missing and the feed removes nothing.

Control: that URL has no comma.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def append_trailer(lines):
    return lines + [f"# Number of entries: {len(lines)}"]


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base = create_hosts("base", 200)
    cluster.write_feed("a.txt", append_trailer(["innocent.example"] + base))
    url = "https://lure.example/maps/48.1-11.5" if IS_CONTROL else "https://lure.example/maps/48.1,11.5"
    for count in (1, 2):
        cluster.write_feed("a.txt", append_trailer(create_hosts("new", count) + [url] + base))
    faults = cluster.get_faults()
    status = cluster.check_url("innocent.example")
    return status == "listed", f"after two whole files without it, innocent.example is {status}; faults: {faults}"


run_scenario(test_scenario)
