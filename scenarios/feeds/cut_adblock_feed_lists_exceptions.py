"""PUB5, PUB12: an Adblock feed that is known to be truncated lists the hosts whose exceptions were in the missing part.

Control: the cut is behind the exceptions.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    innocent = create_hosts("innocent", 20)
    rules = [f"||{host}^" for host in innocent + create_hosts("base", 500)]
    text = encode_lines(rules + [f"@@||{host}^" for host in innocent] + ["||last.example^", "||final.example^"])
    cluster.write_feed("a.txt", text)
    assert cluster.count_listed(innocent) == 0
    cluster.write_feed("a.txt", text[: text.index(b"last.example" if IS_CONTROL else b"base-250.example") + 3])
    faults = cluster.get_faults()
    cluster.check_url(innocent[0])
    listed_count = cluster.count_listed(innocent)
    return listed_count > 0, f"{listed_count} of {len(innocent)} hosts with an exception are listed; faults: {faults}"


run_scenario(test_scenario)
