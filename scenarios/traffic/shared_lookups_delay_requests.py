# cpus: 4
"""B6, B13, PRI3, PRI4: checks that wait for the same lookups delay the agent's requests, so that the traffic shows demand.

Once a second, each of 60 connections sends 1,000 checks of one URL, which is within the documented limits. The script
compares the requests' times with those of the same agent while it is idle. --control sends as many checks of a URL that
is in the cache, which loads the machine alike. The time in which the machine withholds the agent's CPUs does not count.
"""

import collections
import json
import os
import selectors
import time

import numpy

from harness.capture import read_client_packets
from harness.cpu_stalls import StallRecorder
from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, run_scenario

CONNECTION_COUNT, CHECK_COUNT = int(os.environ.get("CONNECTION_COUNT", 60)), int(os.environ.get("CHECK_COUNT", 1000))
PHASE_SECONDS = 12


def test_scenario():
    # The servers' sending threads have the priority of the agent's, and would delay it on shared CPUs.
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[-2:])
    deployment = Deployment(
        os.environ.get("PLAN_OPTIONS", "--profile reference --clients 2 --data-shards 2 --parity-shards 1")
    )
    os.sched_setaffinity(0, cpus[:2])
    agent = deployment.add_agent("agent", "idle")
    assert deployment.wait_for_agents(30), "the agent is not protected"
    deployment.start_captures(has_servers=False)
    selector, connections = selectors.DefaultSelector(), [agent.connect_api()[0] for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        selector.register(connection, selectors.EVENT_READ)

    def run_round(index, check_count):
        payload = (json.dumps({"id": 0, "url": f"http://listed-{index}.test/"}) + "\n").encode() * check_count
        for connection in connections:
            connection.sendall(payload)
        remaining_count = len(connections) * check_count
        while remaining_count:
            for key, _ in selector.select():
                remaining_count -= key.fileobj.recv(1 << 20).count(b"\n")

    run_round(0, 1)
    stalls = StallRecorder(cpus[:2])
    phases = []
    for name in ("idle", "busy", "idle", "busy"):
        start_time = time.time()
        while time.time() < start_time + PHASE_SECONDS:
            round_time = time.time()
            if name == "busy":
                run_round(0 if IS_CONTROL else int(round_time) % 1000 + 1, CHECK_COUNT)
            time.sleep(max(0, round_time + 1 - time.time()))
        phases.append((name, start_time, time.time()))
    stalls.finish()
    deployment.stop_captures()
    max_lateness_microseconds = deployment.get_status("agent")["traffic"]["max_lateness_microseconds"]
    # The nodes have real-time priority, and would leave the analysis little CPU time.
    deployment.kill_processes(*deployment.nodes, "agent")
    tick = deployment.tick_seconds
    packets = [
        packet
        for packet in read_client_packets("clients.pcap")
        if packet.source[0] == agent.ip and packet.protocol == "udp"
    ]
    destination = min(packet.destination for packet in packets[:200])
    times = numpy.array([packet.time for packet in packets if packet.destination == destination])
    datagram_count = round(len(times) * tick / (times[-1] - times[0]))
    times = times[::datagram_count]
    # A request leaves within an eighth of the tick, and at most 20 ms. Another 4 ms allow for the machine.
    limit, late_counts = min(tick / 8, 0.02) + 0.004, collections.Counter()
    for name, start_time, end_time in phases:
        phase_times = times[(times > start_time) & (times < end_time)]
        gaps = numpy.diff(phase_times)
        long_gaps = [(start, gap) for start, gap in zip(phase_times[:-1], gaps, strict=True) if gap > tick + limit]
        late_count = sum(
            gap - stalls.get_stalled_seconds(start, start + gap) > tick + limit for start, gap in long_gaps
        )
        late_counts[name] += late_count
        print(
            f"{name}: {len(phase_times)} requests in {(end_time - start_time) / tick:.0f} ticks of {tick * 1e3:.0f} ms, "
            f"{len(long_gaps)} long gaps of up to {gaps.max() * 1e3:.0f} ms, {late_count} of them beyond the CPUs' stalls, "
            f"which took {stalls.get_stalled_seconds(start_time, end_time) * 1e3:.0f} ms"
        )
    print("the agent's max_lateness_microseconds:", max_lateness_microseconds)
    return late_counts["busy"] > 3 * late_counts["idle"] + 5


run_scenario(test_scenario)
