# expected-failure: 2143
"""PUB6 (bug 2143): a category that names one threat and negates another unlists nothing, or its feed has a fault.

Trigger: hosts that are listed as `phishing` get a second row with such a category.
Control: the second rows are `phishing` too.
"""

from common import create_hosts, run_scenario

CATEGORIES = ["phishing (not malware)", "not malware but phishing", "safe: no, phishing", "whitelisted: no; phishing"]


def run_case(cluster, is_control):
    cluster.start_cluster()
    hosts = create_hosts("site", 50)
    rows = ["domain,category"] + [f"{host},phishing" for host in hosts]
    cluster.write_feed("feed", rows)
    categories = ["phishing"] * len(CATEGORIES) if is_control else CATEGORIES
    cluster.write_feed("feed", rows + [f'{host},"{text}"' for host, text in zip(hosts, categories, strict=False)])
    faults, missing_count = cluster.get_faults(), len(hosts) - cluster.count_listed(hosts)
    description = f"{missing_count} listings are cancelled; the first is {cluster.check_url(hosts[0])}; faults={faults}"
    return missing_count > 0, description


run_scenario(run_case)
