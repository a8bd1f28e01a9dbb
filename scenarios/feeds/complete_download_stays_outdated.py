# variant: --appended
# variant: --earlier-hold
# variant: --withdrawn
"""PUB11, PUB12 (bug 1004): the complete download after an interrupted one is imported.

Trigger: as with wget, the interrupted file has the time of its last write, and the complete one that of the server.
Control: the interrupted download is left out.
"""

import sys
import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    now, hosts, new_hosts = time.time(), create_hosts("a", 500), create_hosts("new", 200)
    rows = expected = new_hosts + hosts
    cut_size = len(encode_lines(rows[:50])) + 4
    if "--appended" in sys.argv:
        cluster.write_feed("feed", hosts, modification_time=now - 900)
        rows = expected = hosts + new_hosts
        cut_size = len(encode_lines(rows[:550]))
    elif "--earlier-hold" in sys.argv:
        cluster.write_feed("feed", hosts, modification_time=now - 900)
        cluster.write_feed("feed", ["withdrawn.example"] + hosts[:300], modification_time=now - 600)
    elif "--withdrawn" in sys.argv:
        header = ["domain,status"]
        cluster.write_feed("feed", header + [f"{host},online" for host in hosts], modification_time=now - 900)
        rows = header + [f"{host},online" for host in ["withdrawn.example"] + expected] + ["withdrawn.example,removed"]
        cut_size = len(encode_lines(rows[:50]))
    if not IS_CONTROL:
        cluster.write_feed("feed", encode_lines(rows)[:cut_size], modification_time=now - 10)
    cluster.write_feed("feed", rows, modification_time=now - 300)
    cluster.get_faults()
    count, status = cluster.count_listed(expected), cluster.check_url("withdrawn.example")
    return count != len(
        expected
    ) or status == "listed", f"{count} of {len(expected)} are listed; withdrawn.example is {status}"


run_scenario(test_scenario)
