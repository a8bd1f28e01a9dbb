"""PUB3, PUB12: a feed's `url` may name the objects of a TAXII 2.1 collection.

Trigger: the server responds with 406 unless `Accept` names application/taxii+json, as the reference server medallion 3.0.0 does.
Expected: the collection's indicator is listed.
The bug: the publisher sends `Accept: */*`, no setting changes that, and the feed stays `unreachable`.
Control: the server ignores `Accept`.
"""

import json

from harness.feed_cluster import FeedCluster
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail
from harness.scripted_server import ScriptedHandler, ScriptedServer, write_settings

MEDIA_TYPE = "application/taxii+json;version=2.1"
INDICATOR = {
    "type": "indicator",
    "id": "indicator--00000000-0000-4000-8000-000000000001",
    "pattern": "[domain-name:value = 'lure.test']",
    "pattern_type": "stix",
    "valid_from": "2026-01-01T00:00:00Z",
}


def handle_get(handler: ScriptedHandler) -> None:
    if IS_CONTROL or "application/taxii+json" in handler.headers.get("Accept", ""):
        handler.send_body(json.dumps({"more": False, "objects": [INDICATOR]}).encode(), {"Content-Type": MEDIA_TYPE})
    else:
        handler.send_body(b"", status=406)


def test_scenario() -> tuple[bool, str]:
    cluster = FeedCluster()
    cluster.start_cluster()
    server = ScriptedServer(8080, handle_get)
    write_settings(cluster, {"feed": {"url": f"{server.url}/root/collections/1/objects/"}})
    wait_or_fail(lambda: cluster.count_listed(["lure.test"]) or "unreachable" in str(cluster.get_faults()))
    status = cluster.check_url("https://lure.test/")
    return status != "listed", f"{status=} faults={cluster.get_faults()}"


run_scenario(test_scenario)
