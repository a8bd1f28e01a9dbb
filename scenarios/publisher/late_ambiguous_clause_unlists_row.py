"""PUB11 (bug 1106): a row whose text withdraws nothing is listed, or its feed has a fault.

Trigger: the category `phishing; whitelisted: never` first occurs after 1,000 rows.
Control: those rows have another text.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    hosts, category = create_hosts("site", 200), "phishing; kit" if is_control else "phishing; whitelisted: never"
    rows = [*(f"{host},kit" for host in create_hosts("other", 1100)), *(f"{host},{category}" for host in hosts)]
    cluster.write_feed("feed", ["domain,category", *rows])
    faults, count, status = cluster.get_faults(), cluster.count_listed(hosts), cluster.check_url(hosts[0])
    return count < len(hosts) and not faults, f"{count} of {len(hosts)} are listed; {hosts[0]} is {status}"


run_scenario(run_case)
