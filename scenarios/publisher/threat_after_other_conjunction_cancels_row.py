"""PUB6, PUB7 (bug 1522): a rejected row whose remark still names a threat cancels no listing, or its feed has a fault.

Trigger: the threat follows a negated word in the same clause, as in `cleared (no malware except phishing)`.
Control: a comma precedes the threat.
"""

from common import create_hosts, run_scenario

CATEGORIES = [
    "cleared (no malware{} except phishing)",
    "false positive (not malware{} \N{EN DASH} phishing confirmed)",
    "removed (no payload{} however phishing is active)",
    "delisted (no longer offline{} now phishing again)",
    "cleared (not malware{} rather phishing)",
]


def run_case(cluster, is_control):
    cluster.start_cluster()
    cluster.write_feed("feeds.toml", ['["feed"]', 'row_filter = ["category=phishing"]'], wait=False)
    hosts = create_hosts("site", 50)
    rows = [f"{host},phishing" for host in hosts]
    separator = "," if is_control else ""
    rows += [f'{host},"{category.format(separator)}"' for host, category in zip(hosts, CATEGORIES, strict=False)]
    cluster.write_feed("feed", ["domain,category", *rows])
    faults, missing_count = cluster.get_faults(), len(hosts) - cluster.count_listed(hosts)
    assert faults or cluster.count_listed(hosts[len(CATEGORIES) :]) == len(hosts) - len(CATEGORIES)
    description = f"{missing_count} listings are cancelled; the first is {cluster.check_url(hosts[0])}"
    return missing_count > 0 and not faults, description


run_scenario(run_case)
