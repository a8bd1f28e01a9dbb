"""docs/networks.md (`NO_PROXY` takes domains, which include their subdomains): a redirect within such a domain goes to the proxy.

The mirror a.corp.test redirects to b.corp.test, and NO_PROXY is corp.test. --control writes it as .corp.test.
"""

import http.server
import os
import threading
from pathlib import Path

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_redirect() -> bool:
    Path("hosts").write_text("127.0.0.1 localhost a.corp.test b.corp.test\n")
    run_command("mount", "--bind", "hosts", "/etc/hosts")
    cluster = start_fleet()
    Mirror(cluster.filter_directory, 8000)
    proxy = Mirror(".", 3128)
    proxy.error_status = 403

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(302)
            self.send_header("Location", f"http://b.corp.test:8000{self.path}")
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *arguments: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 8001), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(HTTP_PROXY=proxy.url, NO_PROXY=".corp.test" if IS_CONTROL else "corp.test")
    agent = Agent("agent", cluster.client_file, ["http://a.corp.test:8001"])
    assert wait_until(lambda: agent.is_protected() or proxy.requests, 20)
    print_log(agent.get_status(), [request["path"] for request in proxy.requests])
    return bool(proxy.requests)


run_scenario(test_redirect)
