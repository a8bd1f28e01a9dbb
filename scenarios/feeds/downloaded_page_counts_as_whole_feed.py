"""PUB6, PUB12: a downloaded file that states its own incompleteness removes nothing at once, and has a fault.

Trigger: a TAXII collection with a `url` grows from 100 to 140 indicators, and the server returns pages of 100, newest first,
with `"more": true`. With --trailer, the server delivers a Feodo Tracker export that lacks its last 40 rows and its trailer.
Expected: the 100 entries stay listed, and `feeds status` reports a fault, as it does for the same bytes in a file.
The bug: 40 entries are removed at once and are `not_listed`, and the feed has no fault.
Control: the same bytes are delivered as a file of the watched directory.
"""

import json
import sys

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail, wait_until
from harness.scripted_server import ScriptedServer, write_settings

PAGE_SIZE = 100


def encode_page(hosts: list[str]) -> bytes:
    objects = [
        {
            "type": "indicator",
            "spec_version": "2.1",
            "id": f"indicator--00000000-0000-4000-8000-{index:012}",
            "pattern": f"[domain-name:value = '{host}']",
            "pattern_type": "stix",
            "valid_from": "2026-01-01T00:00:00Z",
        }
        for index, host in enumerate(hosts)
    ]
    paging = {"more": True, "next": "2"} if len(hosts) > PAGE_SIZE else {"more": False}
    return json.dumps({**paging, "objects": objects[::-1][:PAGE_SIZE]}).encode()


def test_scenario() -> tuple[bool, str]:
    if "--trailer" in sys.argv:
        hosts = [f"192.0.2.{index}" for index in range(1, 101)]
        lines = ["# Feodo Tracker", "# DstIP", *hosts, "# END 100 entries"]
        first_body, second_body = encode_lines(lines), encode_lines(lines[:62])
    else:
        hosts = create_hosts("old", 100)
        first_body, second_body = encode_page(hosts), encode_page(hosts + create_hosts("new", 40))
    cluster = FeedCluster()
    cluster.start_cluster()
    body = first_body
    server = ScriptedServer(8080, lambda handler: handler.send_body(body))
    if IS_CONTROL:
        cluster.write_feed("feed", body)
    else:
        write_settings(cluster, {"feed": {"url": f"{server.url}/objects/", "interval": "2s"}})
    wait_or_fail(
        lambda: cluster.count_listed(hosts) == 100 and not cluster.get_faults(), 60, "the first file is not imported"
    )
    body = second_body
    if IS_CONTROL:
        cluster.write_feed("feed", body)
    wait_until(cluster.get_faults, 30)
    listed_count, faults = cluster.count_listed(hosts), cluster.get_faults()
    statuses = [cluster.check_url(f"http://{host}/") for host in (hosts[0], hosts[-1])]
    return listed_count < 100 or not faults, f"{listed_count} of 100 entries are listed; {statuses=} {faults=}"


run_scenario(test_scenario)
