# variant: --case=removal
"""PUB7: after a file with a modification time in whole seconds, complete files do not keep waiting as interrupted downloads.

The first file has such a time, as after `scp -p`, `tar x` or a container build. The next are renamed into place whole.
Each --case is one trigger:
  addition (default): the next file drops a row that `false positive` had cancelled, with that withdrawal, and adds
    10 hosts. It keeps its last entry. Broken: it is ignored, so the 10 hosts wait for `removal_delay` (an hour).
  removal: the next file lacks only the last entry, and applies after `removal_delay` (15 s here). A third file lacks
    one more. Broken: it is `incomplete` too, although the file before it had no time in whole seconds.
Control: the first file's time has a fraction.
"""

import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, get_option, require, run_scenario, wait_or_fail
from harness.scripted_server import write_settings


def test_scenario() -> tuple[bool, str]:
    cluster, base, added = FeedCluster(), create_hosts("base", 200), create_hosts("added", 10)
    cluster.start_cluster()
    first_time = int(time.time()) - 600 + 0.5 * IS_CONTROL
    if get_option("case", "addition") == "removal":
        cluster.write_feed("feed", base, wait=False, modification_time=first_time)
        write_settings(cluster, {"feed": {"removal_delay": "15s"}})
        cluster.import_feed("feed", base[:-1])
        wait_or_fail(lambda: cluster.count_listed(base) == 199, 30, "the second file has not applied")
        cluster.import_feed("feed", base[:-2])
        listed_count = cluster.count_listed(base)
        return listed_count != 198, f"{listed_count} are listed, expected 198; faults: {cluster.get_faults()}"
    rows = [f"{host},phishing" for host in base]
    cancelled = ["shop.example,phishing", "shop.example,false positive"]
    cluster.write_feed("feed", ["url,status", *cancelled, *rows], modification_time=first_time)
    require(cluster.count_listed(base) == 200, "the first file is not imported")
    cluster.write_feed("feed", ["url,status", *(f"{host},phishing" for host in added), *rows])
    listed_count = cluster.count_listed(added)
    return listed_count != 10, f"{listed_count} of 10 new hosts are listed; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
