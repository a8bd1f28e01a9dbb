"""PUB11, PUB12 (bug 1083): the complete download after an interrupted one is imported.

Trigger: the download of an unchanged feed stops before the rows that give 20 hosts a more specific threat type.
With --comment it stops after the comment line before appended entries, and with --same-size twice after the same line.
Control: the interrupted downloads are left out.
"""

import sys
import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, hash_entry
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    now, hosts, new_hosts = time.time(), create_hosts("a", 100), create_hosts("new", 20)
    first_rows, rows, threat_type = hosts, [*hosts, "# second batch", *new_hosts], "other"
    if "--comment" in sys.argv:
        row_counts = [101]
    elif "--same-size" in sys.argv:
        row_counts = [105, 105]
    else:
        rows = ["url,threat_type", *(f"{host},other" for host in new_hosts + hosts)]
        rows += [f"{host},malware" for host in new_hosts]
        first_rows, row_counts, threat_type = rows, [60], "malware"
    cluster.write_feed("feed", first_rows, modification_time=now - 900)
    for index, row_count in enumerate([] if IS_CONTROL else row_counts):
        cluster.write_feed("feed", rows[:row_count], modification_time=now - 20 + index)
    cluster.write_feed("feed", rows, modification_time=now - 300)
    faults, records = cluster.get_faults(), cluster.export_records()
    count = sum(records.get(hash_entry(host)) == (threat_type, "") for host in new_hosts)
    return count < len(new_hosts), f"{count} of {len(new_hosts)} are listed as {threat_type}; faults={faults}"


run_scenario(test_scenario)
