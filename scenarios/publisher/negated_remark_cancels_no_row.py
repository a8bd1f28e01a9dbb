"""PUB6, PUB7 (bug 1145): an entry that one row lists and another withdraws is not listed, or its feed has a fault.

Trigger: as in withdrawing_clause_cancels_no_row.py, but the category is `false positive (no longer hosted)`.
Control: the category is `false positive (ticket 7)`.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    cluster.write_feed("feeds.toml", ['["feed"]', 'row_filter = ["category=phishing"]'], wait=False)
    hosts = create_hosts("site", 50)
    category = "false positive (ticket 7)" if is_control else "false positive (no longer hosted)"
    cluster.write_feed("feed", ["domain,category", *(f"{host},phishing" for host in hosts), f"{hosts[0]},{category}"])
    faults, status = cluster.get_faults(), cluster.check_url(hosts[0])
    assert faults or cluster.count_listed(hosts[1:]) == len(hosts) - 1
    return status == "listed" and not faults, f"the withdrawn {hosts[0]} is {status}"


run_scenario(run_case)
