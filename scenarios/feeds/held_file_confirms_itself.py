"""PUB12 (bug 2221): a held file removes nothing until a later file confirms it; its second import is no later file.

Trigger: the `row_filter` gets a further value while a cut download is held. Control: the publisher only restarts.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario() -> tuple[bool, str]:
    cluster = FeedCluster()
    hosts = create_hosts("site", 1000)
    lines = ["domain,status", "extra.example,open"] + [f"{host},new" for host in hosts]
    cluster.write_feed("feeds.toml", ["[feed]", "row_filter = ['status=new']"], wait=False)
    cluster.write_feed("feed", lines, wait=False)
    cluster.start_cluster()
    cluster.wait_for_poll()
    cluster.write_feed("feed", [*lines[:5], "added.example,new", *lines[5:-150]])
    assert "feed" in cluster.get_faults() and cluster.count_listed(hosts) == len(hosts)
    cluster.stop_publisher()
    if not IS_CONTROL:
        cluster.write_feed("feeds.toml", ["[feed]", "row_filter = ['status=new,open']"], wait=False)
    cluster.start_publisher()
    cluster.wait_for_poll()
    faults, missing_count = cluster.get_faults(), len(hosts) - cluster.count_listed(hosts)
    status = cluster.check_url(hosts[-1])
    return missing_count > 0, f"{missing_count} entries are removed; the last is {status}; faults={faults}"


run_scenario(test_scenario)
