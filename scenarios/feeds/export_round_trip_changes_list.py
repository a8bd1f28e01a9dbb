"""PUB14: `publish` of the unchanged output of `export --urls` removes entries, and widens others to their whole host.

Trigger: the list has URLs such as http://203.0.113.5/64 (an address and a numeric file name), or with `*` or `%2A` in their path.
Expected: no change, since `export --help` says that `publish` reads that output.
Broken: exit code 0. The first are skipped as CIDR ranges and the second as wildcards, so all are removed. `host/%2A` becomes `host/`.
Control: the list has only other URLs.
"""

from pathlib import Path

from harness.feed_cluster import write_file
from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario

URLS = [
    "http://203.0.113.5/64",
    "http://203.0.113.5/1",
    "https://redirect.example/v3/kit*login",
    "https://shared.example/%2A",
]


def test_scenario():
    cluster = MaintainedCluster()
    cluster.start_cluster()
    urls = [url.replace("*", "-").replace("%2A", "-") + "x" if IS_CONTROL else url for url in URLS]
    cluster.run_at(None, "publish", write_file("list.txt", create_hosts("base", 200) + urls))
    expected = cluster.read_list()[1]
    Path("export.jsonl").write_text(cluster.run_command("export", "--urls").stdout)
    cluster.run_at(None, "publish", "export.jsonl")
    actual = cluster.read_list()[1]
    cluster.check_url(urls[0])
    cluster.check_url("https://shared.example/harmless")
    lost, extra = sorted(expected.keys() - actual.keys()), sorted(actual.keys() - expected.keys())
    return bool(lost or extra), f"lost {lost}; extra {extra}"


run_scenario(test_scenario)
