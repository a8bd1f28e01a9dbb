"""CLI17, B1, B6: while the agent is stopped, another process can bind its Safe Browsing port, and so sees URLs and answers.

The other process is a mock server without capabilities. Control: it tries to bind while the agent runs.
"""

import json
import re
import subprocess
import sys
import urllib.request
from pathlib import Path

from harness.feed_cluster import FeedCluster, write_file
from harness.scenario import IS_CONTROL, run_scenario

MOCK_SERVER = """
import http.server, sys
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        print(self.rfile.read(int(self.headers["Content-Length"])).decode(), flush=True)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"{}")
server = http.server.HTTPServer((sys.argv[1], int(sys.argv[2])), Handler)
print("bound", flush=True)
server.timeout = 30
server.handle_request()
"""


def find_matches(address, url):
    """Returns None if the request fails."""
    body = json.dumps({"threatInfo": {"threatTypes": ["MALWARE"], "threatEntries": [{"url": url}]}}).encode()
    request = urllib.request.Request(
        f"http://{address}/v4/threatMatches:find", body, {"Content-Type": "application/json"}
    )
    try:
        return json.load(urllib.request.urlopen(request, timeout=10)).get("matches", [])
    except OSError:
        return None


def test_scenario():
    cluster = FeedCluster()
    url = "http://lure.example/"
    cluster.start_cluster("--list", write_file("first.txt", [url]), has_feed_directory=False)
    setting = re.search(r'safe_browsing_address = "([\d.]+:\d+)"', open(cluster.get_config_path("agent")).read())
    if not setting:
        return False, "the agent has no Safe Browsing port"
    address = setting[1]
    if "--high-port" in sys.argv:
        address, config_path = "127.0.0.1:9830", Path(cluster.get_config_path("agent"))
        cluster.stop_launched_nodes("agent")
        config_path.write_text(config_path.read_text().replace(f'"{setting[1]}"', f'"{address}"'))
        cluster.log_command("cluster start", "agent", "--wait")
    assert cluster.check_url(url) == "listed"
    if not find_matches(address, url):
        return False, "the agent does not serve a request without authentication"
    if not IS_CONTROL:
        cluster.stop_launched_nodes("agent")
    server = subprocess.Popen(
        ["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c", MOCK_SERVER, *address.split(":")],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    if server.stdout.readline().strip() != "bound":
        error = server.stderr.read().strip().splitlines()[-1]
        assert "Errno" in error, error
        return False, f"the port cannot be bound: {error}"
    cluster.log_command("cluster start", "agent", "--wait", "--timeout", 10, check=False)
    matches = find_matches(address, url)
    return (
        matches == [],
        f"matches for the listed URL: {matches}; the other process has received {server.stdout.readline().strip()}",
    )


run_scenario(test_scenario)
