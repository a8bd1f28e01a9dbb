"""PRI9, PRI10: a host name from one operator's unconfirmed directory is still contacted from the device's next network.

The device uses streams. Operator a alone offers a directory whose first endpoint is a name for this device, with 30
addresses that drop the connections from the device's current address. The device then moves to a network where UDP works.
No connection from there may carry that name. --control: the directory is signed but not offered.
"""

import contextlib
import socketserver
import threading
import time
from pathlib import Path

from harness.agent import HostAgent
from harness.network import create_client_network
from harness.processes import run_shell
from harness.runbook import Runbook, read_runbook_blocks
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until

OLD_ADDRESS, NEW_ADDRESS, DEVICE_NAME = "10.9.1.2", "10.9.1.77", "device-4711.a.example"


def start_listener(sources: list[str]) -> None:
    """Appends to `sources` the source address of each TLS ClientHello that has DEVICE_NAME."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError):
                if DEVICE_NAME.encode() in self.request.recv(4096):
                    sources.append(self.client_address[0])

    server = socketserver.ThreadingTCPServer(("0.0.0.0", 443), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def has_bug() -> bool:
    create_client_network("client", 1)
    Path("etc-hosts").write_text("".join(f"10.8.7.{index} {DEVICE_NAME}\n" for index in range(1, 31)))
    rules = f"ip saddr {OLD_ADDRESS} meta l4proto udp drop; ip saddr {OLD_ADDRESS} tcp dport 443 drop"
    run_shell(f"""mount --bind etc-hosts /etc/hosts; ip route add local 10.8.0.0/16 dev lo
        nft 'table inet test {{ chain input {{ type filter hook input priority 0; {rules}; }}; }}'""")
    sources: list[str] = []
    start_listener(sources)
    runbook = Runbook(
        r"""network=10.8
        add_endpoints() { sed -i -E 's/address = "(10\.8\.[12]\.[0-9])"/&, endpoints = ["wss:\/\/\1:{port}"]/' $1/$site/site.toml; }
        declare -A base_ports=([a]=20000 [b]=21000 [publisher]=22000)"""
    )
    blocks = read_runbook_blocks("Plan", "Create the sites", "Sign the first version", "Start the servers")
    blocks = blocks.replace("--tick-ms 5000", "--tick-ms 3000").replace(
        "--base-port $port", "--base-port ${base_ports[$party]}"
    )
    push_command = "blindlist init push --dir $party"
    runbook.run_commands(blocks.replace(f"    {push_command}", f"    add_endpoints $party; {push_command}", 1))
    runbook.run_commands("cp publisher/g1/public/client.toml client.toml")
    fields = {"client_file": "client.toml", "filter_source": "publisher/data/g1/publisher-0/filters"}
    agent = HostAgent("agent", "client", state_directory="state", **fields)
    require(wait_until(lambda: agent.is_listed("listed-1.example"), 40), "the agent does not answer")
    require(agent.get_details()["stream_count"] > 0, agent.describe_status())
    runbook.run_commands(
        rf"""sed -i 's/endpoints = \[/&"wss:\/\/{DEVICE_NAME}:443", /' a/$site/site.toml; sign_offline a"""
    )
    require(DEVICE_NAME in Path("a/g1/public/a-directory.toml").read_text(), "the directory lacks DEVICE_NAME")
    if not IS_CONTROL:
        runbook.run_commands("blindlist init push --dir a/$site; reload_nodes a")
    time.sleep(12)
    # The device opens new streams, to the second endpoint, once operator a has restarted its frontends.
    runbook.run_commands('restart_nodes a "a-frontend-*"')
    require(wait_until(lambda: agent.is_listed("listed-2.example"), 40), "the agent does not answer after the restart")
    print_log(f"on the first network: {agent.describe_status()}")
    run_shell(f"""ip -n client -batch - <<<"address del {OLD_ADDRESS}/24 dev eth0
        address add {NEW_ADDRESS}/24 dev eth0
        route add default via 10.9.1.1" """)
    time.sleep(10)
    print_log(f"on the second network: {agent.describe_status()}; {DEVICE_NAME} was sent from {sources}")
    return NEW_ADDRESS in sources


run_scenario(has_bug)
