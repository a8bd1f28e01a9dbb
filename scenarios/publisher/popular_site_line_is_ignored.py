"""PUB15: a line of popular_sites_file with a rank or a trailing comment is accepted silently and protects no host.

Control: the lines have only the hosts.
"""

import signal
import time

from common import create_hosts, run_scenario

HOSTS = ["bank.example", "shop.example"]


def run_case(cluster, is_control):
    cluster.generate_cluster()
    path = cluster.write_file("popular.txt", ["news.example"])
    cluster.edit_config("publisher-0", lambda text: f'{text}popular_sites_file = "{path}"\n')
    cluster.start_cluster()
    cluster.write_file("popular.txt", HOSTS if is_control else ["1,bank.example", "shop.example # a partner"])
    cluster.signal_process("publisher-0", signal.SIGHUP)
    time.sleep(3)
    if "kept the previous configuration" in cluster.read_log("publisher-0"):
        return False, "the reload is refused"
    cluster.write_feed("a.txt", HOSTS + create_hosts("base", 10))
    listed_count = sum(cluster.check_url(host) == "listed" for host in HOSTS)
    return listed_count > 0, f"{listed_count} of {len(HOSTS)} popular hosts are listed"


run_scenario(run_case)
