# seconds: 70
# release: 302496a
"""CHANGELOG.md "Host prefilter files" (bug 1441): the publisher keeps writing the names that clients of 0.2.0 fetch.

The stores and the publisher restart together with intact disks, and the list does not change. A current agent of 0.2.0
must not need another snapshot. With --control the stores keep running.
"""

import functools
import http.server
import os
import subprocess
import threading
import time
from pathlib import Path

from common import IS_CONTROL, STORES, Cluster, log_message, run_test, wait_until

OLD_PROGRAM = Path(os.environ["BLINDLIST_OLD_BIN"]) / "blindlist"
RESPONSES: list[tuple[str, int]] = []


class RecordingHandler(http.server.SimpleHTTPRequestHandler):
    def log_request(self, code="-", size="-"):
        RESPONSES.append((self.path, int(code)))


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, options=["--profile", "fleet", "--tick-ms", 500, "--clients", 20], max_records=20000)
    cluster.start_with_list([name for name in cluster.names if name != "agent"])
    handler = functools.partial(RecordingHandler, directory=cluster.directory / "filters")
    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 8080), handler).serve_forever, daemon=True).start()
    (root / "agent.toml").write_text(
        f'client_file = "{cluster.directory}/public/client.toml"\napi_socket = "api.sock"\n'
        'state_directory = "state"\nfilter_source = "http://127.0.0.1:8080"\n'
    )
    subprocess.Popen([OLD_PROGRAM, "agent", "--config", root / "agent.toml"])
    wait_until(lambda: ("/filter.snapshot", 200) in RESPONSES, 30, "the agent fetches no snapshot")
    time.sleep(5)
    RESPONSES.clear()
    names = ["publisher-0", *([] if IS_CONTROL else STORES)]
    for name in names:
        cluster.stop_node(name)
    cluster.start_nodes(names)
    cluster.wait_until_ready()
    has_snapshot_request = wait_until(lambda: ("/filter.snapshot", 200) in RESPONSES, 45)
    log_message(f"version={cluster.get_version('publisher-0')} responses={RESPONSES}")
    return "the agent has fetched the whole prefilter again" if has_snapshot_request else None


run_test(run_scenario)
