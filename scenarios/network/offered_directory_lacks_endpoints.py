# variant: --restart
"""AVA11, docs/operations.md ("Drain a cell": moving only delays lookups): a client ignores the endpoints of an offered directory.

The client reaches the frontends only through a proxy that allows port 443, for which each host declares an endpoint.
The operators add a cell and drain the first one, and exchange their directories as documented. The client moves to the new
cell at once, and needs its endpoints before any operator has confirmed the directory.
--lose-udp: the client moves by UDP, which is blocked afterwards.
--restart: the client is stopped meanwhile, and starts with its old file. --control: the proxy allows every port.
"""

import contextlib
import re
import socket
import socketserver
import sys
import threading
import time
from pathlib import Path

from harness.agent import HostAgent
from harness.network import create_client_network
from harness.processes import run_shell
from harness.runbook import Runbook, read_runbook_blocks
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until

# --long outlasts the 64 ticks after which the client asks for a confirmation.
OBSERVATION_SECONDS = 200 if "--long" in sys.argv else 25
LOSES_UDP = "--lose-udp" in sys.argv


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def start_proxy(denied_targets: set[str]) -> None:
    """Forwards `p{port}.N-M.example:443` to 127.0.N.M:{port}, as the operators' destination NAT would."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            target = self.request.recv(4096).decode().split()[1]
            if match := re.fullmatch(r"p(\d+)\.(\d)-(\d)\.example:443", target):
                target = f"127.0.{match[2]}.{match[3]}:{match[1]}"
            elif not (IS_CONTROL and target.startswith("127.0.")):
                denied_targets.add(target)
                return self.request.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            host, port = target.split(":")
            with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as upstream:
                self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                threading.Thread(target=copy_bytes, args=(upstream, self.request), daemon=True).start()
                copy_bytes(self.request, upstream)

    server = socketserver.ThreadingTCPServer(("10.9.1.1", 3128), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def has_bug() -> bool:
    create_client_network("client", 1)
    denied_targets: set[str] = set()
    start_proxy(denied_targets)
    runbook = Runbook(
        r"""add_endpoints() {
            sed -i -E '/endpoints/!s/(address = "127\.0\.([12])\.([0-9])")/\1, endpoints = ["wss:\/\/p{port}.\2-\3.example:443"]/' $1/$site/site.toml
        }
        declare -A base_ports=([a]=20000 [b]=21000 [publisher]=22000)"""
    )

    def read_blocks(*headings: str) -> str:
        blocks = read_runbook_blocks(*headings).replace("--tick-ms 5000", "--tick-ms 3000")
        # A frontend with endpoints binds the wildcard address, so the parties need different ports.
        blocks = blocks.replace("--base-port $port", "--base-port ${base_ports[$party]}")
        return blocks.replace(
            "    blindlist init push --dir $party", "    add_endpoints $party; blindlist init push --dir $party"
        )

    runbook.run_commands(read_blocks("Plan", "Create the sites", "Sign the first version", "Start the servers"))
    require("endpoints" in Path("a/g1/site.toml").read_text(), Path("a/g1/site.toml").read_text())
    runbook.run_commands("cp publisher/g1/public/client.toml client.toml")

    def start_agent() -> HostAgent:
        filter_source, proxy = "publisher/data/g1/publisher-0/filters", "http://10.9.1.1:3128"
        fields = {"client_file": "client.toml", "filter_source": filter_source, "proxy": proxy}
        if LOSES_UDP:
            return HostAgent("agent", bind_address="127.0.9.9:0", **fields)
        return HostAgent("agent", "client", **fields)

    agent = start_agent()
    require(wait_until(lambda: agent.is_listed("listed-1.example"), 40), "the agent does not answer")
    print_log(f"before: {agent.describe_status()}")
    time.sleep(6)
    if "--restart" in sys.argv:
        agent.process.terminate()
    runbook.run_commands(read_blocks("Add a cell"))
    runbook.run_commands(
        """for party in a b; do
            sed -i 's/^drained_cells = .*/drained_cells = [0]/' $party/$site/site.toml
            sign_offline $party
            send_files $party $party-directory.toml
        done
        update_parties"""
    )
    if "--restart" in sys.argv:
        time.sleep(3)
        agent = start_agent()
        time.sleep(10)
    if LOSES_UDP:
        time.sleep(15)
        require(wait_until(lambda: agent.is_listed("listed-3.example"), 40), "the agent does not answer by UDP")
        rule = "ip saddr 127.0.9.9 meta l4proto udp drop"
        run_shell(f"nft 'table inet test {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}'")
        return not wait_until(lambda: agent.is_listed("listed-4.example"), 30)
    print_log("cell 0 is drained; all its nodes still run")
    deadline, index, results = time.monotonic() + OBSERVATION_SECONDS, 10, []
    while time.monotonic() < deadline:
        result = agent.run_check(f"listed-{(index := index + 1)}.example", 40)
        results.append(result.get("code", result["status"]))
        print_log(f"{results[-1]} {agent.describe_status()}")
        time.sleep(3)
    print_log(f"targets that the proxy has denied: {sorted(denied_targets)}")
    return any(code != "listed" for code in results)


run_scenario(has_bug)
