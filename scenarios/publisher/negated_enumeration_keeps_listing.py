# variant: --late-status
"""PUB6 (bug 2220): a row that negates a list of threats withdraws its entry, or its feed has a fault.

Trigger: with a row filter, or (--late-status) in a `status` column after 1,000 rows, the withdrawal is
`no malware, phishing or spam`. Control: it is `no malware or phishing or spam`.
"""

import sys

from common import Cluster, create_hosts, run_scenario


def run_case(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    is_late = "--late-status" in sys.argv
    hosts, column = create_hosts("site", 1100 if is_late else 50), "status" if is_late else "category"
    withdrawal = "no malware or phishing or spam" if is_control else "no malware, phishing or spam"
    if not is_late:
        cluster.write_feed("feeds.toml", ["[feed]", "row_filter = ['category=phishing']"], wait=False)
    rows = [f"domain,{column}"] + [f"{host},phishing" for host in hosts] + [f'{hosts[0]},"{withdrawal}"']
    cluster.write_feed("feed", rows, wait=False)
    cluster.start_cluster()
    cluster.wait_for_poll()
    faults, status = cluster.get_faults(), cluster.check_url(hosts[0])
    assert faults or cluster.check_url(hosts[1]) == "listed"
    return status == "listed" and not faults, f"the withdrawn host is {status}; faults={faults}"


run_scenario(run_case)
