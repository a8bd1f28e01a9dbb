"""PRE5, CLI4: a client must recover after its user could not create a thread for three seconds.

The limit on threads (RLIMIT_NPROC here; TasksMax has the same effect) is reached while a snapshot of 2.2 million records
arrives. The control has no limit. An agent that exits keeps the promise, because its unit restarts it.
"""

import functools
import http.server
import re
import threading
from pathlib import Path

from harness.agent import HostAgent
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until

USER_ID = 64123
USER_PREFIX = f"setpriv --reuid {USER_ID} --regid {USER_ID} --clear-groups"


class LimitingMirror(http.server.ThreadingHTTPServer):
    paths: list[str]
    has_limited: bool
    agent: HostAgent


class MirrorHandler(http.server.SimpleHTTPRequestHandler):
    server: LimitingMirror

    def do_GET(self):
        self.server.paths.append(self.path)
        if self.path.endswith(".snapshot") and not self.server.has_limited and not IS_CONTROL:
            self.server.has_limited = True

            def set_limit(count):
                return run_shell(f"{USER_PREFIX} prlimit --pid {self.server.agent.process.pid} --nproc={count}:")

            set_limit(1)
            threading.Timer(3, set_limit, [4096]).start()
        super().do_GET()

    def log_message(self, *_):
        pass


def has_bug():
    run_shell(
        "blindlist cluster generate --dir cluster --profile fleet --synthetic 2200000 --clients 16 --base-port 20000 --no-agent"
        " --set publisher_count=1"
    )
    stores = " ".join(f"{party}-store-{index}" for party in "ab" for index in range(3))
    run_shell(f"blindlist cluster start --dir cluster publisher-0 {stores}")
    require(wait_until(Path("cluster/filters/filter.pointer").exists, 220, 1), "the publisher wrote no prefilter")
    run_shell("blindlist cluster down --dir cluster")
    run_shell(f"install -m 644 cluster/public/client.toml client.toml && install -d -o {USER_ID} agent")
    print_log("the prefilter files exist")
    mirror = LimitingMirror(("127.0.0.1", 8080), functools.partial(MirrorHandler, directory="cluster/filters"))
    mirror.paths, mirror.has_limited = [], False
    mirror.agent = agent = HostAgent(
        "agent",
        prefix=USER_PREFIX,
        client_file="client.toml",
        filter_source="http://127.0.0.1:8080",
        disable_links=True,
        filter_update_interval_ms=2000,
    )
    threading.Thread(target=mirror.serve_forever, daemon=True).start()
    has_recovered = wait_until(
        lambda: agent.process.poll() is not None or agent.get_details().get("filter_version"), 30
    )
    threads = sorted(path.read_text().strip() for path in Path(f"/proc/{agent.process.pid}/task").glob("*/comm"))
    print_log(f"agent: {agent.describe_status()}; threads {threads}; {len(mirror.paths)} requests")
    print_log(f"check: {agent.run_check('listed-7.example')}")
    print_log(f"log: {re.findall(r'panicked at .*', agent.read_log().replace(chr(10), ' ')[:600])}")
    return not has_recovered


run_scenario(has_bug)
