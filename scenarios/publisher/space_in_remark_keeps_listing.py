"""PUB6, PUB7 (bug 1903, rest of bug 1800): under a `row_filter`, a withdrawal cancels its listing.

Trigger: the remark has a Unicode space other than U+00A0, a suspended hyphen, or angle brackets, none of which ends a clause.
Control: the remarks have the same meaning without those characters.
"""

from common import Cluster, create_hosts, run_scenario

# The remark of the trigger, and that of the control.
REMARKS = [
    ("no phishing- or malware-related content", "no phishing or malware-related content"),
    ("0\N{NARROW NO-BREAK SPACE}% detections", "0 % detections"),
    ("reviewed, not\N{THIN SPACE}phishing", "reviewed, not phishing"),
    ("reviewed, not\N{IDEOGRAPHIC SPACE}phishing", "reviewed, not phishing"),
    ("reviewed, not <phishing>", "reviewed, not phishing"),
]


def run_case(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_cluster()
    cluster.write_feed("feeds.toml", ['["feed"]', 'row_filter = ["category=phishing"]'], wait=False)
    hosts = create_hosts("site", 50)
    rows = [f"{host},phishing" for host in hosts]
    rows += [f'{host},"false positive ({remarks[is_control]})"' for host, remarks in zip(hosts, REMARKS, strict=False)]
    cluster.write_feed("feed", ["domain,category", *rows])
    faults, listed_count = cluster.get_faults(), cluster.count_listed(hosts[: len(REMARKS)])
    assert faults or cluster.count_listed(hosts[len(REMARKS) :]) == len(hosts) - len(REMARKS)
    description = f"{listed_count} withdrawn hosts are listed; the first is {cluster.check_url(hosts[0])}"
    return listed_count > 0 and not faults, description


run_scenario(run_case)
