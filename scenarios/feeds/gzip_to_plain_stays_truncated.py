"""PUB12 ("a good file ends the fault"): after a change from gzip to plain text, no good file can remove an entry.

Control: the feed stays gzipped.
"""

from harness.feed_cluster import FeedCluster, compress_lines
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    base = create_hosts("base", 200)
    cluster.write_feed("a.txt", compress_lines(["innocent.example"] + base))
    encode = compress_lines if IS_CONTROL else encode_lines
    for count in (1, 2, 3):
        cluster.write_feed("a.txt", encode(create_hosts("new", count) + base))
    faults = cluster.get_faults()
    status = cluster.check_url("innocent.example")
    return status == "listed", f"after three whole files without it, innocent.example is {status}; faults: {faults}"


run_scenario(test_scenario)
