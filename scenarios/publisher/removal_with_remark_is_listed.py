"""PUB6, PUB7 (bug 1220): a row whose category withdraws it is not listed, or its feed has a fault.

Trigger: the category is `removed (ticket 7)`, `benign (ticket 7)` or `FP (ticket 7)`. The feed has no settings.
Control: the categories have no remark.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    hosts, withdrawn_hosts, remark = create_hosts("site", 50), create_hosts("withdrawn", 3), " (ticket 7)"
    rows = [f"{host},phishing" for host in hosts]
    for host, word in zip(withdrawn_hosts, ["removed", "benign", "FP"], strict=True):
        rows.append(f"{host},{word}{'' if is_control else remark}")
    cluster.write_feed("feed", ["domain,category", *rows])
    faults, count = cluster.get_faults(), cluster.count_listed(withdrawn_hosts)
    assert faults or cluster.count_listed(hosts) == len(hosts)
    return count > 0, f"{count} withdrawn entries are listed; the first is {cluster.check_url(withdrawn_hosts[0])}"


run_scenario(run_case)
