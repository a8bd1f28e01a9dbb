"""CLI17, B1, B6: while the agent is stopped, another process can bind its Safe Browsing port, and so sees URLs and answers.

The other process is a mock server without capabilities. This script holds the packaged socket unit's port, as systemd does.
Control: it tries to bind while the agent runs.
"""

import json
import os
import re
import socket
import subprocess
import sys
import urllib.request

from harness.feed_cluster import FeedCluster, write_file
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail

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


def start_agent(cluster, listener):
    """Passes listener by systemd's protocol of socket activation."""
    script = 'LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<&0 </dev/null'
    command = ["blindlist", "agent", "--config", cluster.get_config_path("agent")]
    return subprocess.Popen(["bash", "-c", script, "_", *command], stdin=listener)


def test_scenario():
    cluster = FeedCluster()
    url = "http://lure.example/"
    cluster.start_cluster("--list", write_file("first.txt", [url]), has_feed_directory=False)
    cluster.stop_launched_nodes("agent")
    with open(f"{os.environ['BLINDLIST_SRC']}/deploy/systemd/blindlist-agent@.socket") as file:
        address = re.search(r"^ListenStream=(.*)", file.read(), re.MULTILINE)[1]
    host, port = address.split(":")
    listener = socket.create_server((host, int(port)))
    agent = start_agent(cluster, listener)
    wait_or_fail(lambda: find_matches(address, url))
    if not IS_CONTROL:
        agent.kill()
        agent.wait()
        # Even a stopped socket unit must leave the port to nobody else.
        listener.close()
    server = subprocess.Popen(
        ["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c", MOCK_SERVER, *address.split(":")],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    if server.stdout.readline().strip() != "bound":
        error = server.stderr.read().strip().splitlines()[-1]
        assert "Errno" in error, error
        if not IS_CONTROL:
            start_agent(cluster, socket.create_server((host, int(port))))
        wait_or_fail(lambda: find_matches(address, url))
        return False, f"the port cannot be bound: {error}"
    matches = find_matches(address, url)
    return (
        matches == [],
        f"matches for the listed URL: {matches}; the other process has received {server.stdout.readline().strip()}",
    )


run_scenario(test_scenario)
