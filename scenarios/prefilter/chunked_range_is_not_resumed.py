"""PRE5: an interrupted snapshot must resume at a mirror whose 206 responses use chunked transfer coding (RFC 9112).

The first three responses of over a tenth of the snapshot break off after 60%. The control frames them by Content-Length.
"""

import http.server
import re
import threading
from pathlib import Path

from harness.agent import HostAgent
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until

RANGES = []


class MirrorHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        contents = Path(f"mirror{self.path}").read_bytes()
        match = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        body = contents[int(match[1]) : int(match[2]) + 1] if match else contents
        self.send_response(206 if match else 200)
        if match:
            self.send_header("Content-Range", f"bytes {match[1]}-{match[2]}/{len(contents)}")
        self.send_header(*(("Content-Length", len(body)) if IS_CONTROL else ("Transfer-Encoding", "chunked")))
        self.end_headers()
        is_snapshot = self.path.endswith(".snapshot")
        self.close_connection = is_snapshot and len(RANGES) < 3 and len(body) > len(contents) // 10
        if is_snapshot:
            RANGES.append(self.headers.get("Range", "whole file"))
        if self.close_connection:
            body = body[: len(body) * 6 // 10]
        try:
            self.wfile.write(
                body if IS_CONTROL else b"%x\r\n%s\r\n" % (len(body), body) + b"0\r\n\r\n" * (not self.close_connection)
            )
        except OSError:
            self.close_connection = True

    def log_message(self, *_):
        pass


def has_bug():
    run_shell(
        "blindlist cluster generate --dir cluster --profile fleet --synthetic 500000 --clients 16 --base-port 20000 --no-agent"
        " --set publisher_count=1"
    )
    stores = " ".join(f"{party}-store-{index}" for party in "ab" for index in range(3))
    run_shell(f"blindlist cluster start --dir cluster publisher-0 {stores}")
    require(wait_until(Path("cluster/filters/filter.pointer").exists, 150), "the publisher wrote no prefilter")
    run_shell("blindlist cluster down --dir cluster && cp -r cluster/filters mirror")
    mirror = http.server.ThreadingHTTPServer(("127.0.0.1", 8080), MirrorHandler)
    mirror.handle_error = lambda *_: None
    threading.Thread(target=mirror.serve_forever, daemon=True).start()
    agent = HostAgent("agent", filter_source="http://127.0.0.1:8080", disable_links=True, state_directory="state")
    has_filter = wait_until(lambda: agent.get_details().get("filter_version"), 40)
    print_log(f"snapshot requests: {RANGES}")
    print_log(f"agent: {agent.describe_status()}")
    return not has_filter


run_scenario(has_bug)
