"""PUB6, PUB7 (rest of bug 1522): a rejected row whose remark still names a threat cancels no listing, or its feed has a fault.

Trigger: only punctuation that ends no clause separates the threat from a negated one, as in `cleared (not malware -- phishing)`.
Control: a comma precedes that punctuation.
"""

from common import create_hosts, run_scenario

CATEGORIES = [
    "cleared (not malware{} -- phishing)",
    "false positive (not malware{} -> phishing)",
    "false positive (not malware{} => phishing)",
    "false positive (not malware{} \N{RIGHTWARDS ARROW} phishing)",
    "removed (no malware{}! Phishing confirmed)",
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
