"""PUB5: the exception `@@|host^`, AdGuard's DNS syntax for exactly that host, does not cancel `||host^`.

Control: the exception is `@@||host^`.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster(has_feed_directory=False)
    exception = "@@||innocent.example^" if is_control else "@@|innocent.example^"
    rules = [f"||{host}^" for host in create_hosts("base", 20) + ["innocent.example"]]
    cluster.publish_lines(rules + [exception], check=False)
    status = cluster.check_url("https://innocent.example/")
    return status == "listed", f"the host of the exception is {status}"


run_scenario(run_case)
