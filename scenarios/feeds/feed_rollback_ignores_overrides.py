# variant: --removal
"""PUB2, PUB10: `rollback --feed` does not restore the statements that the feed's bad update has ended.

Trigger: a new feed overlaps the first list and turns out to be bad, and `rollback --feed` returns to the version before it.
With --removal: a `rollback` has removed a false positive of a feed, a later bad update of that feed drops it with other entries,
and `rollback --feed` returns to the version just before that update.

Expected: the list equals that version, since no other source has changed.
Broken: the 50 entries that the first list shares with the feed are removed. With --removal, the false positive is listed again.
Control: the bad update touches no such entry.
"""

import sys

from harness.feed_cluster import write_file
from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    first, base = create_hosts("first", 200), create_hosts("base", 100)
    cluster = MaintainedCluster("--list", write_file("first.txt", first))
    cluster.deliver_feed("a.txt", base)
    cluster.start_cluster()
    clean_version = cluster.wait_for_count(base, 100)
    if "--removal" in sys.argv:
        feed, checked_host = "a.txt", "shop.example"
        cluster.deliver_feed(feed, [checked_host] + base)
        cluster.wait_for_count([checked_host], 1)
        cluster.run_at(None, "rollback", "--to", clean_version)
        target_version, expected = cluster.read_list()
        cluster.deliver_feed(feed, [checked_host] * IS_CONTROL + base[15:])
        cluster.wait_for_count(base, 85)
    else:
        feed, checked_host, wrong = "new.txt", first[0], create_hosts("wrong", 20)
        target_version, expected = cluster.read_list()
        cluster.deliver_feed(feed, first[:50] * (not IS_CONTROL) + wrong)
        cluster.wait_for_count(wrong, 20)
    cluster.run_at(None, "rollback", "--feed", feed, "--to", target_version)
    cluster.wait_for_polls()
    actual = cluster.read_list()[1]
    cluster.check_url(f"http://{checked_host}/")
    lost, extra = sorted(expected.keys() - actual.keys()), sorted(actual.keys() - expected.keys())
    return bool(lost or extra), f"against version {target_version}: {len(lost)} lost {lost[:2]}, extra {extra}"


run_scenario(test_scenario)
