# variant: --allow
"""PUB2, PUB10: a confirmed `rollback` does not cover the changes of the bad file that are pending or masked, and they apply later.

Trigger: a bad file adds 20 false positives and lacks its last 100 entries, whose removal waits for `removal_delay` (15 s here).
The maintainer runs `rollback` to the previous version. No source changes afterwards.
With --allow, the file only adds the false positives, and the first is allowed for 15 s before the rollback.

Expected: the list stays equal to that version until a feed changes an entry.
Broken: the 100 entries are removed when the delay ends. With --allow, the false positive is listed when its `allow` expires.
Control: the rollback runs after the delay, or without the `allow`.
"""

import sys
import time

from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, require, run_scenario


def test_scenario():
    has_allow = "--allow" in sys.argv
    cluster = MaintainedCluster()
    base, wrong = create_hosts("base", 1000), create_hosts("wrong", 20)
    cluster.deliver_feed("feeds.toml", ['["a.txt"]', 'removal_delay = "15s"'])
    cluster.deliver_feed("a.txt", base)
    cluster.start_cluster()
    cluster.wait_for_count(base, 1000)
    target_version, expected = cluster.read_list()
    cluster.deliver_feed("a.txt", wrong + (base if has_allow else base[:900]))
    cluster.wait_for_count(wrong, 20)
    if has_allow and not IS_CONTROL:
        cluster.run_at(None, "allow", "--expires-in", "15s", wrong[0])
    elif IS_CONTROL and not has_allow:
        cluster.wait_for_count(base, 900)
    cluster.run_at(None, "rollback", "--to", target_version)
    require(cluster.read_list()[1].keys() == expected.keys(), "the rollback has not restored the list")
    time.sleep(15)
    cluster.wait_for_polls()
    actual = cluster.read_list()[1]
    cluster.check_url(f"http://{wrong[0] if has_allow else base[-1]}/")
    lost, extra = sorted(expected.keys() - actual.keys()), sorted(actual.keys() - expected.keys())
    return bool(
        lost or extra
    ), f"against version {target_version}: {len(lost)} lost, extra {extra}; {cluster.get_faults()}"


run_scenario(test_scenario)
