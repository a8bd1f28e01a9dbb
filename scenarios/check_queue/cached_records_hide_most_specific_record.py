"""ANS1, CLI10: a URL with more matches than the queue holds must list its most specific records (docs/browser.md).

The caller has five less specific records in its cache, and the result omits the URL's own. --control uses another caller.
"""

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_matches():
    cluster = start_fleet(tick_ms=3000)
    parents, url = ["a.test/", "a.test/1/", "a.test/1/2/", "b.a.test/", "b.a.test/1/"], "b.a.test/1/2/file.exe"
    version = cluster.publish_urls([*parents, url])
    client = Client(cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: client.is_protected() and client.get_status()["filter_version"] >= version, 40)
    first = client.check_url("b.a.test/1/2/index.html")
    assert sorted(first["matches"]) == parents, first
    result = client.check_url(url, caller=int(IS_CONTROL))
    print_log(result)
    assert result["verdict"] == "listed", result
    return result["matches"][0] != url


run_scenario(test_matches)
