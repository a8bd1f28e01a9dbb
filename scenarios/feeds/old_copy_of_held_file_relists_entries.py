"""PUB11, PUB12 (bug 1081): an old copy that has been imported before does not undo a later withdrawal.

Trigger: five entries are appended without a final newline, a later file withdraws them, and the old copy returns.
Control: the appended entries end with a newline.
"""

import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    now, hosts, withdrawn_hosts = time.time(), create_hosts("a", 100), create_hosts("withdrawn", 5)
    old_copy = encode_lines(hosts + withdrawn_hosts)[: None if IS_CONTROL else -1]
    cluster.write_feed("feed", hosts, modification_time=now - 900)
    cluster.write_feed("feed", old_copy, modification_time=now - 600)
    cluster.write_feed("feed", hosts, modification_time=now - 300)
    assert cluster.count_listed(withdrawn_hosts) == 0
    cluster.write_feed("feed", old_copy, modification_time=now - 600)
    cluster.get_faults()
    count, status = cluster.count_listed(withdrawn_hosts), cluster.check_url(withdrawn_hosts[0])
    return count > 0, f"{count} withdrawn entries are listed; {withdrawn_hosts[0]} is {status}"


run_scenario(test_scenario)
