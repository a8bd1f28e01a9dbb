# variant: --unreachable
"""PUB13, PUB8: `feeds accept` applies the download that its publisher has kept from an earlier term.

Trigger: the leader changes once, and the downloaded feed then adds 30 entries and withdraws 10. Later the feed shrinks by design, and
the maintainer runs `feeds accept` with the node file of the former leader, which is a standby.
With --unreachable, the feed's server fails instead, the former leader leads again, and the command runs at the leader.

Expected: the list has the newest download, or the command is refused.
The bug: the command succeeds, and the feed returns to the download from before the change of the leader.
Control: the command runs at the publisher that has the newest download.
"""

import sys

from harness.maintained_cluster import FeedServer, MaintainedCluster, format_download
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail


def test_scenario() -> tuple[bool, str]:
    is_unreachable = "--unreachable" in sys.argv
    server, cluster = FeedServer(), MaintainedCluster()
    kept, dropped = create_hosts("kept", 10), create_hosts("dropped", 100)
    withdrawn, added = create_hosts("withdrawn", 10), create_hosts("added", 30)
    server.set_feed("partner", kept + dropped + withdrawn)
    cluster.deliver_feed("feeds.toml", format_download("partner"))
    cluster.start_cluster()
    cluster.wait_for_count(withdrawn, 10)
    former_leader = cluster.restart_leader()
    cluster.wait_for_polls()
    server.set_feed("partner", kept + dropped + added)
    cluster.wait_for_count(withdrawn + added, 30)
    if is_unreachable:
        server.remove_feed("partner")
        if not IS_CONTROL:
            cluster.run_at(former_leader, "allow", "https://unrelated.example/page")
    else:
        server.set_feed("partner", kept + added)
    fault = "unreachable" if is_unreachable else "shrunk"
    wait_or_fail(lambda: cluster.get_faults().get("partner", "").startswith(fault), 60, f"the feed is not {fault}")
    print_log(cluster.get_faults())
    cluster.run_at(None if IS_CONTROL else former_leader, "feeds accept", "partner", check=False)
    cluster.wait_for_polls(5)
    counts = {"withdrawn": cluster.count_listed(withdrawn), "added": cluster.count_listed(added)}
    cluster.check_url(f"http://{withdrawn[0]}/")
    cluster.check_url(f"http://{added[0]}/")
    return counts != {"withdrawn": 0, "added": 30}, f"listed: {counts}; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
