"""AVA11: with UDP blocked and a system proxy that is not http://, the agent connects directly to the frontends.

The proxy is a local listener that accepts connections and forwards nothing. Control: its scheme is http.
"""

import os
import re
import socket
import subprocess
import time

from harness.feed_cluster import FeedCluster
from harness.network import set_firewall_rules
from harness.scenario import IS_CONTROL, run_scenario

PROXY_PORT = 15080


def list_peer_ports(pid):
    lines = subprocess.run(
        ["ss", "-Htnp", "state", "established"], capture_output=True, text=True, check=True
    ).stdout.splitlines()
    return {int(line.split()[3].rsplit(":", 1)[1]) for line in lines if f"pid={pid}," in line}


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster("--synthetic", 10, has_feed_directory=False)
    cluster.stop_launched_nodes("agent")
    agent_port = re.search(r'bind_address = "[\d.]+:(\d+)"', open(cluster.get_config_path("agent")).read())[1]
    set_firewall_rules(f"udp sport {agent_port} drop")
    proxy, bypassed_schemes = socket.create_server(("127.0.0.1", PROXY_PORT), backlog=256), []
    for scheme in ["http"] if IS_CONTROL else ["socks5", "https"]:
        environment = os.environ | {name: f"{scheme}://127.0.0.1:{PROXY_PORT}" for name in ("ALL_PROXY", "HTTPS_PROXY")}
        agent = subprocess.Popen(
            ["blindlist", "agent", "--config", cluster.get_config_path("agent")],
            env=environment,
            stderr=open("agent.log", "w"),
        )
        peer_ports, deadline = set(), time.time() + 15
        while time.time() < deadline and agent.poll() is None:
            peer_ports |= list_peer_ports(agent.pid)
            time.sleep(0.2)
        log = open("agent.log").read()
        print(
            f"{scheme}: TCP peer ports {sorted(peer_ports)}; exit status {agent.poll()}; the log mentions a proxy: {'proxy' in log}"
        )
        assert not IS_CONTROL or PROXY_PORT in peer_ports
        bypassed_schemes += [scheme] * bool(peer_ports - {PROXY_PORT})
        agent.kill()
        agent.wait()
    proxy.close()
    return bool(bypassed_schemes), f"proxy schemes with direct connections: {bypassed_schemes}"


run_scenario(test_scenario)
