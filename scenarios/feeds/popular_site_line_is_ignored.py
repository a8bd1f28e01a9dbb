"""PUB15: a line of popular_sites_file with a rank or a trailing comment is accepted silently and protects no host.

Control: the lines have only the hosts.
"""

from harness.feed_cluster import FeedCluster, write_file
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario

HOSTS = ["bank.example", "shop.example"]


def test_scenario():
    cluster = FeedCluster()
    cluster.generate_cluster()
    path = write_file("popular.txt", ["news.example"])
    cluster.edit_config("publisher-0", lambda text: f'{text}popular_sites_file = "{path}"\n')
    cluster.start_cluster()
    write_file("popular.txt", HOSTS if IS_CONTROL else ["1,bank.example", "shop.example # a partner"])
    if "kept the previous configuration" in cluster.reload_node("publisher-0"):
        return False, "the reload is refused"
    cluster.write_feed("a.txt", HOSTS + create_hosts("base", 10))
    listed_count = sum(cluster.check_url(host) == "listed" for host in HOSTS)
    return listed_count > 0, f"{listed_count} of {len(HOSTS)} popular hosts are listed"


run_scenario(test_scenario)
