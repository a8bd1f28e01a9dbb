# variant: --row-filter
"""PUB6 (bug 1082): a row whose text withdraws nothing is listed, or its file is refused with a fault.

Trigger: a category, or with --row-filter a column with a negated filter, has one of REMARKS.
Control: those rows have another text.
"""

import sys

from common import create_hosts, run_scenario

REMARKS = [
    "phishing; false positive: unlikely",
    "phishing; false_positive: unknown",
    "phishing; whitelisted: never",
    "phishing; remove on 2098-01-01",
    "phishing; delisted 2025-03-01; relisted 2026-01-01",
    "clean 2025-11-01; compromised 2026-01-02",
]


def run_case(cluster, is_control):
    cluster.start_cluster()
    column = "notes" if "--row-filter" in sys.argv else "category"
    if column == "notes":
        cluster.write_feed("feeds.toml", ['["feed"]', 'row_filter = ["notes!=test"]'], wait=False)
    hosts = create_hosts("site", len(REMARKS))
    rows = [f"{host},{'phishing; kit' if is_control else remark}" for host, remark in zip(hosts, REMARKS, strict=True)]
    cluster.write_feed("feed", [f"domain,{column}", *rows, *(f"{host},kit" for host in create_hosts("other", 50))])
    faults, count, status = cluster.get_faults(), cluster.count_listed(hosts), cluster.check_url(hosts[0])
    return count < len(hosts) and not faults, f"{count} of {len(hosts)} are listed; {hosts[0]} is {status}"


run_scenario(run_case)
