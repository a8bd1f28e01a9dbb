"""PUB6, PUB7 (bug 2040, regression of the fix of bug 1903): a rejected row whose remark still names a threat cancels no listing.

Trigger: a line break, a hyphen with one space, a bullet or a full-width comma separates the threat from a negated one.
Control: an ASCII comma precedes that separator.
"""

from common import Cluster, create_hosts, run_scenario

CATEGORIES = [
    "cleared (not malware{}\nphishing confirmed)",
    "cleared (not malware{}- phishing)",
    "cleared (not malware{} -phishing)",
    "false positive (not malware{} \N{BULLET} phishing)",
    "false positive (not malware{}\N{FULLWIDTH COMMA}phishing)",
    "false positive (not malware{} = phishing)",
]


def run_case(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.write_feed("feeds.toml", ['["feed"]', 'row_filter = ["category=phishing"]'], wait=False)
    hosts = create_hosts("site", 50)
    rows = [f"{host},phishing" for host in hosts]
    separator = "," if is_control else ""
    rows += [f'{host},"{category.format(separator)}"' for host, category in zip(hosts, CATEGORIES, strict=False)]
    cluster.write_feed("feed", ["domain,category", *rows])
    faults, missing_count = cluster.get_faults(), len(hosts) - cluster.count_listed(hosts)
    assert faults or cluster.count_listed(hosts[len(CATEGORIES) :]) == len(hosts) - len(CATEGORIES)
    description = f"{missing_count} listings are cancelled; the second is {cluster.check_url(hosts[1])}"
    return missing_count > 0 and not faults, description


run_scenario(run_case)
