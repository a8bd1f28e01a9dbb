"""PUB9, PUB10: `publish --allow-growth` also overrides the guard against a fall.

Control: the same file without the option.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster(has_feed_directory=False)
    hosts = create_hosts("base", 3000)
    cluster.publish_lines(hosts, "--allow-growth")
    cluster.publish_lines(hosts[:3], *([] if IS_CONTROL else ["--allow-growth"]), check=False)
    cluster.check_url(hosts[-1])
    listed_count = cluster.count_listed(hosts)
    return listed_count < len(hosts), f"{listed_count} of {len(hosts)} entries are listed without --allow-shrink"


run_scenario(test_scenario)
