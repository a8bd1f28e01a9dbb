# variant: --host-listed

"""PUB13 (CHANGELOG: "`allow` fails if the site would stay listed"): `allow HOST` exits with 0 and leaves HOST/kit listed.

With --host-listed the feed also has HOST, and `allow` does not even warn. Control: the argument is the blocked URL.
"""

import sys

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    host, url = "shop.example", "https://shop.example/kit"
    cluster.write_feed(
        "a.txt", create_hosts("base", 10) + [url] + [host] * ("--host-listed" in sys.argv and not IS_CONTROL)
    )
    result = cluster.log_command("allow", url if IS_CONTROL else host, check=False)
    status = cluster.check_url(url)
    return (
        result.returncode == 0 and status == "listed",
        f"`allow` has exited with {result.returncode}, and {url} is {status}",
    )


run_scenario(test_scenario)
