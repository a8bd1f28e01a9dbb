# expected-failure: 1084
# release: 302496a
"""PUB11, PUB12 (bug 1084): the complete download follows an interrupted one that an earlier release has imported.

BLINDLIST_OLD_BIN is the directory of the programs of an earlier release.
Trigger: the cluster is upgraded between the interrupted download and the complete one.
Control: the present release imports both.
"""

import os
import time

from common import create_hosts, encode_lines, run_scenario


def run_case(cluster, is_control):
    present_binary = cluster.binary
    if not is_control:
        cluster.binary = os.path.join(os.environ["BLINDLIST_OLD_BIN"], "blindlist")
    cluster.start_cluster()
    now, hosts, new_hosts = time.time(), create_hosts("a", 100), create_hosts("new", 100)
    rows = new_hosts + hosts
    cluster.write_feed("feed", hosts, modification_time=now - 900)
    cluster.write_feed("feed", encode_lines(rows)[:300], modification_time=now - 10)
    cluster.run_command("cluster down")
    cluster.binary = present_binary
    cluster.start_cluster()
    cluster.wait_for_poll()
    cluster.write_feed("feed", rows, modification_time=now - 300)
    faults, count = cluster.get_faults(), cluster.count_listed(rows)
    return count < len(rows), f"{count} of {len(rows)} are listed; faults={faults}"


run_scenario(run_case)
