"""B6, PRI3, PRI4: a client whose process briefly has no free file descriptor starts new links, which shows local activity.

The agent has a limit of 256 descriptors, and local programs hold 250 connections to its socket for 10 s. The socket's
documented limit is 256. --control keeps a limit of 1,024.
"""

import collections
import resource
import socket
import time

from harness.capture import read_client_packets
from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    deployment = Deployment("--clients 100 --tick-ms 4000")
    agent = deployment.add_agent("agent", "idle")
    assert deployment.wait_for_agents(40), "the agent is not protected"
    limit = 1024 if IS_CONTROL else 256
    resource.prlimit(agent.process.pid, resource.RLIMIT_NOFILE, (limit, limit))
    deployment.start_captures(has_servers=False)
    time.sleep(8)
    connections = [socket.socket(socket.AF_UNIX) for _ in range(250)]
    for connection in connections:
        connection.connect("agent/api.sock")
    time.sleep(10)
    for connection in connections:
        connection.close()
    time.sleep(12)
    deployment.stop_captures()
    times_by_port = collections.defaultdict(list)
    for packet in read_client_packets("clients.pcap"):
        if packet.source[0] == agent.ip and packet.protocol == "udp" and packet.destination[0].startswith("10.77.1."):
            times_by_port[packet.source[1]].append(round(packet.time - deployment.start_time, 2))
    assert times_by_port, "the capture has no request"
    for port, times in times_by_port.items():
        print(f"requests to operator a from port {port}: {times[::2]}")
    return len(times_by_port) > 1


run_scenario(test_scenario)
