# variant: --late-row
"""PUB6, PUB7 (bug 1105): an entry that one row lists and another withdraws is not listed, or its feed has a fault.

Trigger: the category of the second row is `false positive (ticket 7)`, and the feed has the row_filter that the refusal
of such a table asks for. With --late-row it has no filter, and that row follows the first 1,000.
Control: the category is `false positive`.
"""

import sys

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    is_late_row = "--late-row" in sys.argv
    if not is_late_row:
        cluster.write_feed("feeds.toml", ['["feed"]', 'row_filter = ["category=phishing"]'], wait=False)
    hosts = create_hosts("site", 1100 if is_late_row else 50)
    category = "false positive" if is_control else "false positive (ticket 7)"
    cluster.write_feed("feed", ["domain,category", *(f"{host},phishing" for host in hosts), f"{hosts[0]},{category}"])
    faults, status = cluster.get_faults(), cluster.check_url(hosts[0])
    assert faults or cluster.count_listed(hosts[1:]) == len(hosts) - 1
    return status == "listed" and not faults, f"the withdrawn {hosts[0]} is {status}"


run_scenario(run_case)
