"""PRE7, CHANGELOG.md ("A change of network renews all connections"): an agent without links never notices a change of network.

The mirror withholds one of three deltas, which marks the device. The device then gets another address. Its first attempt
from there must ask for all three, as any other device at its version would. --control uses an agent with links.
"""

import http.server
import threading
import time
from pathlib import Path

from harness.agent import HostAgent
from harness.cluster import start_placed_cluster
from harness.network import create_client_network
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until

NEW_ADDRESS = "10.9.1.77"


def start_mirror(requests: list[tuple[str, str]], withheld_prefix: str) -> None:
    """Appends each request's source address and path to `requests`. A path with `withheld_prefix` gets status 503."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            requests.append((self.client_address[0], self.path))
            if self.path.startswith(withheld_prefix):
                return self.send_error(503)
            body = Path(f"cluster/filters{self.path}").read_bytes()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *arguments: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("10.9.0.1", 80), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def publish_records(prefix: str, record_count: int) -> None:
    Path("update.txt").write_text("".join(f"{prefix}-{index}.test\n" for index in range(record_count)))
    run_shell("blindlist publish --dir cluster --update update.txt")


def has_bug() -> bool:
    run_shell("ip address add 10.9.0.1/32 dev lo")
    create_client_network("client", 1)
    start_placed_cluster("10.9.0.1", options="--synthetic 1000 --max-records 20000 --set generation.freshness_ms=60000")
    for index in range(2):
        publish_records(f"early-{index}", 1)
    requests: list[tuple[str, str]] = []
    start_mirror(requests, "/6-")
    fields = {"filter_source": "http://10.9.0.1", "state_directory": "state", "disable_links": not IS_CONTROL}
    agent = HostAgent("agent", "client", **fields)
    require(wait_until(lambda: agent.get_details().get("filter_version") == 4, 30), agent.describe_status())
    time.sleep(1)
    agent.process.terminate()
    agent.process.wait()
    # These deltas exceed the lanes.
    for index in range(3):
        publish_records(f"late-{index}", 2000)
    time.sleep(5)
    requests.clear()
    HostAgent("agent", "client", **fields)

    def list_delta_numbers(address: str) -> list[str]:
        return [path[1:].split("-")[0] for source, path in requests if source == address and path.endswith(".delta")]

    require(wait_until(lambda: list_delta_numbers("10.9.1.2").count("6") >= 3, 30), f"requests={requests}")
    time.sleep(0.2)
    run_shell(f"""ip -n client address del 10.9.1.2/24 dev eth0; ip -n client address add {NEW_ADDRESS}/24 dev eth0
        ip -n client route add default via 10.9.1.1""")
    require(wait_until(lambda: list_delta_numbers(NEW_ADDRESS).count("6") >= 2, 40), f"requests={requests}")
    before, after = list_delta_numbers("10.9.1.2"), list_delta_numbers(NEW_ADDRESS)
    print_log(f"deltas requested from the old address: {before}; from the new one: {after}")
    return set(before) != set(after)


run_scenario(has_bug)
