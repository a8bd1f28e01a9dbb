# variant: --directory
# variant: --links
"""PRE5, CLI6: on a host with a multipath default route, an agent without links cancels every download and never backs off.

The host has two uplinks, and hashes flows by their ports (fib_multipath_hash_policy=1). No address or route changes.
--control hashes by addresses only. --directory reads the files from a local directory.
--links runs the agent with links, which must not be renewed before each lookup is answered.
"""

import http.server
import sys
import threading
import time
from pathlib import Path

from harness.agent import HostAgent
from harness.cluster import start_placed_cluster
from harness.network import create_client_network
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def start_mirror(paths: list[str]) -> None:
    """Appends each request's path to `paths`, and responds after 30 ms at 2 MB/s."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            paths.append(self.path)
            time.sleep(0.03)
            body = Path(f"cluster/filters{self.path}").read_bytes()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            for offset in range(0, len(body), 16384):
                self.wfile.write(body[offset : offset + 16384])
                time.sleep(0.008)

        def log_message(self, *arguments: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("10.9.0.1", 80), Handler)
    server.handle_error = lambda *arguments: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def has_bug() -> bool:
    run_shell("ip address add 10.9.0.1/32 dev lo")
    create_client_network("client", 1, families=())
    run_shell(f"""ip link add uplink2 up type veth peer eth1 netns client
        ip address add 10.9.2.1/24 dev uplink2; ip -n client address add 10.9.2.2/24 dev eth1; ip -n client link set eth1 up
        for prefix in "" "ip netns exec client"; do $prefix sysctl -qw net.ipv4.conf.all.rp_filter=2; done
        ip netns exec client sysctl -qw net.ipv4.fib_multipath_hash_policy={int(not IS_CONTROL)}
        ip -n client route add default nexthop via 10.9.1.1 nexthop via 10.9.2.1""")
    start_placed_cluster("10.9.0.1", options="--synthetic 100000 --max-records 120000")
    paths: list[str] = []
    start_mirror(paths)
    source = "cluster/filters" if "--directory" in sys.argv else "http://10.9.0.1"
    agent = HostAgent(
        "agent", "client", filter_source=source, state_directory="state", disable_links="--links" not in sys.argv
    )
    has_filter = wait_until(lambda: agent.get_details().get("filter_version"), 20)
    print_log(f"request_count={len(paths)} {agent.describe_status()} {agent.run_check('listed-1.example')}")
    if has_filter and "--links" in sys.argv:
        return not all(agent.is_listed(f"listed-{index}.example") for index in range(2, 7))
    return not has_filter


run_scenario(has_bug)
