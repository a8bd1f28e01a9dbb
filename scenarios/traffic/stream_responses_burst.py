"""PRI3, PRI11: on a busy host a frontend sends the missed ticks of a stream later and together. Its UDP links stay constant.

Two processes with nice -20 share one CPU with the frontends of operator a. --control leaves them out.
"""

import collections
import os
import subprocess
import time

from harness.capture import group_client_ticks, read_client_packets
from harness.processes import run_command
from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    deployment = Deployment(
        "--profile small --clients 8 --tick-ms 200 --slots-per-client 8 --data-shards 2 --parity-shards 1"
    )
    deployment.start_captures(has_servers=False)
    agents = [deployment.add_agent("udp", "idle"), deployment.add_agent("tcp", "idle", uses_streams=True)]
    assert deployment.wait_for_agents(30), "the agents are not protected"
    cpu = max(os.sched_getaffinity(0))
    for name in deployment.get_names("a-frontend"):
        run_command("taskset", "-apc", cpu, deployment.get_pid(name), check=True)
    time.sleep(2)
    start_time = time.time()
    busy_command = ["timeout", "15", "taskset", "-c", str(cpu), "nice", "-n", "-20", "sh", "-c", "while :; do :; done"]
    processes = [subprocess.Popen(busy_command) for _ in range(0 if IS_CONTROL else 2)]
    time.sleep(15)
    for process in processes:
        process.wait()
    deployment.stop_captures()
    packets = [packet for packet in read_client_packets("clients.pcap") if packet.source[0].startswith("10.77.1.")]
    max_tick_counts = {}
    links = group_client_ticks(packets, deployment.tick_seconds)
    # A stream that is opened after start_time has no earlier tick of its own.
    earlier_sizes = collections.defaultdict(collections.Counter)
    for (protocol, _, destination), ticks in links.items():
        earlier_sizes[protocol, destination[0]].update(
            sum(sizes) for time_sent, sizes in ticks if time_sent < start_time
        )
    for (protocol, _, destination), ticks in links.items():
        sizes = collections.Counter(sum(sizes) for time_sent, sizes in ticks if time_sent > start_time - 2)
        if sizes and destination[0] == agents[protocol == "tcp"].ip:
            own_sizes = collections.Counter(sum(sizes) for time_sent, sizes in ticks if time_sent < start_time)
            tick_size = (own_sizes or earlier_sizes[protocol, destination[0]]).most_common(1)[0][0]
            print(protocol, "bytes sent together, and how often:", sorted(sizes.items()))
            max_tick_counts[protocol] = max(max_tick_counts.get(protocol, 0), max(sizes) / tick_size)
    assert max_tick_counts["udp"] <= 2, "the machine is too busy for UDP too"
    return max_tick_counts["tcp"] > 2


run_scenario(test_scenario)
