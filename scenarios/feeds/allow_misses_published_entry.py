# variant: --update
# variant: --first-list
# variant: --rollback
# variant: --feed-rollback
"""PUB13 (bug 307): `allow HOST` exits with 0 only if no entry below HOST stays listed, also after a failover.

Trigger: HOST/kit comes from `publish`, the first list, or a rollback to a version in which `publish` or a feed had it.
Control: the argument is the blocked URL.
"""

import sys

from harness.feed_cluster import FeedCluster, write_file
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    host, url, hosts = "shop.example", "https://shop.example/kit", create_hosts("base", 10)
    if "--first-list" in sys.argv:
        cluster.start_cluster("--list", write_file("first.txt", [url, *hosts]))
    elif "--feed-rollback" in sys.argv:
        cluster.start_cluster()
        cluster.write_feed("feed", [url, *hosts])
        version = cluster.save_version()
        for index in range(2):
            cluster.write_feed("feed", hosts, publisher_index=index)
    else:
        cluster.start_cluster()
        cluster.publish_lines([url, *hosts], *(["--update"] if "--update" in sys.argv else []))
        version = cluster.save_version()
    if "--rollback" in sys.argv:
        cluster.publish_lines(hosts)
    if "--rollback" in sys.argv or "--feed-rollback" in sys.argv:
        cluster.log_command("rollback", "--to", version)
    cluster.save_version()
    cluster.stop_publisher()
    cluster.start_publisher(1)
    exit_status = cluster.log_command("allow", url if IS_CONTROL else host, check=False).returncode
    status = cluster.check_url(url)
    cluster.log_command("allow", host, url)
    return exit_status == 0 and status == "listed", f"`allow` has exited with {exit_status}, and {url} is {status}"


run_scenario(test_scenario)
