"""PUB12 (docs/publisher.md#downloads): a response whose length shows its end is whole, so its changes apply at once.

Trigger: the server stores the feed compressed, and sends it with `Content-Encoding: gzip` and a Content-Length whatever the
request accepts. Its next file replaces the last 10 of 100 entries, and has no final newline.
Expected: the withdrawn entries are `not_listed` and the last new one is `listed`, without a fault.
The bug: the feed is `truncated` for an hour, during which the withdrawn entries stay listed and the last one is missing.
Control: the same bytes without the header Content-Encoding.
"""

import gzip

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail
from harness.scripted_server import ScriptedServer, write_settings


def test_scenario() -> tuple[bool, str]:
    hosts, headers = create_hosts("a", 100), {} if IS_CONTROL else {"Content-Encoding": "gzip"}
    text = encode_lines(hosts)
    cluster = FeedCluster()
    cluster.start_cluster()
    server = ScriptedServer(8080, lambda handler: handler.send_body(gzip.compress(text), headers))
    write_settings(cluster, {"feed": {"url": f"{server.url}/feed.txt.gz", "interval": "2s"}})
    wait_or_fail(
        lambda: cluster.count_listed(hosts) == 100 and not cluster.get_faults(), 60, "the first file is not imported"
    )
    text = encode_lines(hosts[:90] + create_hosts("new", 10)).rstrip()
    wait_or_fail(lambda: cluster.count_listed(["new-0.example"]), 60, "the second file is not imported")
    statuses = [cluster.check_url(url) for url in ("http://a-99.example/", "http://new-9.example/")]
    return statuses != ["not_listed", "listed"], f"{statuses=} faults={cluster.get_faults()}"


run_scenario(test_scenario)
