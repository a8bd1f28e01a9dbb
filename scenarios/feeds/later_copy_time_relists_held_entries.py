"""PUB11, PUB12 (bug 1146): an old copy that has been imported before does not undo a later withdrawal.

Trigger: as in old_copy_of_held_file_relists_entries.py, but the copy comes from a backup that was made a minute after
the download, without its modification time. That time is still four minutes before the withdrawal.
Control: the backup keeps the time.
"""

import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    now, hosts, withdrawn_hosts = time.time(), create_hosts("a", 100), create_hosts("withdrawn", 5)
    held_contents = encode_lines(hosts + withdrawn_hosts)[:-1]
    cluster.write_feed("feed", hosts, modification_time=now - 900)
    cluster.write_feed("feed", held_contents, modification_time=now - 600)
    cluster.write_feed("feed", hosts, modification_time=now - 300)
    assert cluster.count_listed(withdrawn_hosts) == 0
    cluster.write_feed("feed", held_contents, modification_time=now - (600 if IS_CONTROL else 540))
    cluster.get_faults()
    count, status = cluster.count_listed(withdrawn_hosts), cluster.check_url(withdrawn_hosts[0])
    return count > 0, f"{count} withdrawn entries are listed; {withdrawn_hosts[0]} is {status}"


run_scenario(test_scenario)
