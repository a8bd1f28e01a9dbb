"""PUB9, PUB12: a multi-member gzip that lacks its later members counts as provably complete.

Trigger: the feed is `cat part-*.gz`, and only the first part arrives. Control: the same text without gzip is held.
"""

from harness.feed_cluster import FeedCluster, compress_lines
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    hosts, encode_part = create_hosts("a", 2000), encode_lines if IS_CONTROL else compress_lines
    parts = [encode_part(hosts[start : start + 20]) for start in range(0, len(hosts), 20)]
    cluster.write_feed("a", b"".join(parts))
    assert cluster.count_listed(hosts) == len(hosts)
    cluster.write_feed("a", parts[0])
    faults, listed_count = cluster.get_faults(), cluster.count_listed(hosts)
    return listed_count < len(hosts), f"{listed_count} of {len(hosts)} entries are listed; faults: {faults}"


run_scenario(test_scenario)
