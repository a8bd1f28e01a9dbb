"""PUB6 (bug 1221): a row that is not plainly withdrawn stays listed, or its feed has a fault.

Trigger: the category of three listed hosts changes to a withdrawal that its remark denies, such as `whitelisted (no)`.
Control: the same words follow a colon, as in `whitelisted: no`.
"""

from common import create_hosts, run_scenario

CATEGORIES = [("whitelisted", "no"), ("withdrawn", "false"), ("false positive", "not accepted")]


def run_case(cluster, is_control):
    cluster.start_cluster()
    hosts = create_hosts("site", 50)
    rows = [f"{host},phishing" for host in hosts]
    cluster.write_feed("feed", ["domain,category", *rows])
    assert cluster.count_listed(hosts) == len(hosts)
    for index, (words, remark) in enumerate(CATEGORIES):
        rows[index] = f"{hosts[index]},{words}: {remark}" if is_control else f"{hosts[index]},{words} ({remark})"
    cluster.write_feed("feed", ["domain,category", *rows])
    faults, count = cluster.get_faults(), len(hosts) - cluster.count_listed(hosts)
    return count > 0 and not faults, f"{count} entries are unlisted; the first is {cluster.check_url(hosts[0])}"


run_scenario(run_case)
