"""PUB9: an allowlisted URL with `%3F` or `%5C` in its path is listed again once a feed lists its host.

Trigger: `allow https://wiki.example/Who%3F`, which a feed lists. The feed later adds wiki.example.
Expected: the URL stays unlisted. The new entry gets an exception, or is held if no exception can express the URL.
Broken: `check` answers `listed`, with no fault and no held entry, while `allow --list` still has the URL.
Control: the path has `%21` instead.
"""

from harness.maintained_cluster import MaintainedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, require, run_scenario

URLS = ["https://wiki.example/Who%3F", "https://files.example/reports%5Cq3.pdf"]


def test_scenario():
    urls = [url.replace("%3F", "%21").replace("%5C", "%21") if IS_CONTROL else url for url in URLS]
    cluster, base = MaintainedCluster(), create_hosts("base", 100)
    cluster.deliver_feed("a.txt", urls + base)
    cluster.start_cluster()
    cluster.wait_for_count(base, 100)
    cluster.run_at(None, "allow", *urls)
    require([cluster.check_url(url) for url in urls] == ["not_listed"] * 2, "`allow` has had no effect")
    cluster.deliver_feed("a.txt", ["wiki.example", "files.example", "marker.example"] + urls + base)
    cluster.wait_for_count(["marker.example"], 1)
    cluster.run_at(None, "feeds status", check=False)
    cluster.run_at(None, "feeds which", urls[0])
    statuses = [cluster.check_url(url) for url in urls]
    return statuses != ["not_listed"] * 2, f"{dict(zip(urls, statuses, strict=True))}"


run_scenario(test_scenario)
