"""PUB6 (bug 1141): a row that no column withdraws is listed, or its table is refused with the needed setting.

Trigger: five rows have the category `legitimate (compromised)`, and five `cleared (2025); phishing (2026)`.
Control: the same words are in the opposite order.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    categories = ["legitimate (compromised)", "cleared (2025); phishing (2026)"]
    if is_control:
        categories = ["compromised (legitimate)", "phishing (2026); cleared (2025)"]
    hosts, other_hosts = create_hosts("hacked", 10), create_hosts("site", 50)
    rows = [f"{host},{categories[index % 2]}" for index, host in enumerate(hosts)]
    cluster.write_feed("feed", ["domain,category", *rows, *(f"{host},phishing" for host in other_hosts)])
    faults, count, status = cluster.get_faults(), cluster.count_listed(hosts), cluster.check_url(hosts[0])
    assert faults or cluster.count_listed(other_hosts) == len(other_hosts)
    return count < len(hosts) and not faults, f"{count} of {len(hosts)} rows are listed; {hosts[0]} is {status}"


run_scenario(run_case)
