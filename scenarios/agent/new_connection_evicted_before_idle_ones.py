"""Bug 1524: a new Safe Browsing connection is evicted before its request, although 63 others have been idle for longer.

Trigger: 63 kept-alive connections are idle. Another connects, and a 65th follows 600 ms later, before the first has written.
Control: there are 62 kept-alive connections.
"""

import http.client
import json
import re
import time
from pathlib import Path

from harness.feed_cluster import FeedCluster, write_file
from harness.scenario import IS_CONTROL, run_scenario

URL = "http://lure.example/"
BODY = json.dumps({"threatInfo": {"threatTypes": ["MALWARE"], "threatEntries": [{"url": URL}]}})


def find_matches(connection):
    connection.request("POST", "/v4/threatMatches:find", BODY, {"Content-Type": "application/json"})
    return json.load(connection.getresponse())["matches"]


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster("--list", write_file("first.txt", [URL]), has_feed_directory=False)
    address = re.search(r'safe_browsing_address = "([\d.]+:\d+)"', Path(cluster.get_config_path("agent")).read_text())[
        1
    ]
    assert cluster.check_url(URL) == "listed"
    connections = [http.client.HTTPConnection(address, timeout=20) for _ in range(62 if IS_CONTROL else 63)]
    assert all(map(find_matches, connections))
    time.sleep(3)
    first, second = (http.client.HTTPConnection(address, timeout=20) for _ in range(2))
    first.connect()
    time.sleep(0.6)
    assert find_matches(second)
    try:
        assert find_matches(first)
    except OSError as error:
        return True, f"the request on the new connection has failed: {error!r}"
    return False, "the request on the new connection has its answer"


run_scenario(test_scenario)
