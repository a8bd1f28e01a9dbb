"""OPS6, PUB15: SIGHUP logs "reloaded the configuration" but does not read popular_sites_file, so a feed lists a host in it.

Control: a restart instead of the reload.
"""

import re

from harness.feed_cluster import FeedCluster, write_file
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.generate_cluster()
    path = write_file("popular.txt", ["shop.example"])
    cluster.edit_config("publisher-0", lambda text: f'{text}popular_sites_file = "{path}"\n')
    cluster.start_cluster()
    write_file("popular.txt", ["shop.example", "bank.example"])
    if IS_CONTROL:
        cluster.stop_publisher()
        cluster.start_publisher()
    else:
        log = cluster.reload_node("publisher-0")
        print("log:", [line for line in log.splitlines() if "configuration" in line])
        if re.search("kept the previous configuration|needs a restart", log):
            return False, "the reload is refused"
    cluster.write_feed("a.txt", create_hosts("base", 10) + ["shop.example", "bank.example"])
    cluster.log_command("feeds status", check=False)
    assert cluster.check_url("shop.example") == "not_listed"
    status = cluster.check_url("bank.example")
    return status == "listed", f"the host that was added to popular_sites_file is {status}"


run_scenario(test_scenario)
