"""CLI7, CLI15: v5 reports a listed URL with a byte that is not UTF-8 as safe, and answers 50 URLs of 1,400 bytes with an empty 414.

--control: the byte is written as an escape within the URL, and the 50 URLs have 1,000 bytes.
"""

import http.client
import re
import urllib.parse
from pathlib import Path

from harness.cluster import Cluster
from harness.records import encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster, entries = Cluster(), ["files.test/caf%E9", "listed.test/"]
    records = [{"url": entry, "threat_type": "malware", "detail": "test"} for entry in entries]
    Path("list.jsonl").write_bytes(encode_lines(records))
    result = cluster.launch_nodes("--list", "list.jsonl", "--timeout", 100, command="cluster up")
    port = int(re.search(r"127.0.0.1:(\d+)/v4", result.stderr)[1])
    url = b"http://files.test/caf%E9" if IS_CONTROL else b"http://files.test/caf\xe9"
    assert cluster.run_command("check", url, check=False).returncode == 1, "check does not list the URL"
    failure_count = 0
    long_url = b"http://listed.test/?" + b"a" * (1000 if IS_CONTROL else 1400)
    for name, urls in [("byte 0xE9", [url]), ("50 long URLs", [long_url] * 50)] * 2:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request("GET", "/v5/urls:search?alt=json&" + urllib.parse.urlencode([("urls", url) for url in urls]))
        response = connection.getresponse()
        body = response.read()
        print(f"{name}: {response.status} {body[:70]}")
        failure_count += b"threats" not in body and b"invalidUrls" not in body
    print(f"{failure_count} of 4 requests did not report the listed URL")
    return failure_count > 0


run_scenario(test_scenario)
