"""Bug 2222: a category that negates no threat, after the first 1,000 rows, does not stop the whole feed.

Trigger: row 1,101 has the category `non-delivery scam`, or `phishing (no https)`. Control: `scam`.
"""

from common import Cluster, create_hosts, run_scenario


def run_case(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    hosts = create_hosts("site", 1100)
    categories = ["scam"] if is_control else ["non-delivery scam", "phishing (no https)"]
    rows = ["domain,category"] + [f"{host},phishing" for host in hosts]
    cluster.write_feed("feed", rows + [f"shop.example,{category}" for category in categories], wait=False)
    cluster.start_cluster()
    cluster.wait_for_poll()
    faults, count = cluster.get_faults(), cluster.count_listed(hosts)
    return count < len(hosts), f"{count} of {len(hosts)} other hosts are listed; faults={faults}"


run_scenario(run_case)
