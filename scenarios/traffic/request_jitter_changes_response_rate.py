"""B4, PRI2: each request is delayed by a random 0 to 180 ms, which is less than the 200 ms tick, so no datagram is lost or
reordered. A frontend must still send one response in each tick. --control delays each request by a constant 180 ms."""

import collections
import re
import time

from harness.agent import wait_for_agents
from harness.load import LookupCluster
from harness.network import format_ports, set_firewall_rules
from harness.processes import run_shell
from harness.relay import Relay
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario


def test_jitter():
    relay = Relay()
    cluster = LookupCluster(
        get_option("cluster", "--profile small --tick-ms 200 --clients 16 --slots-per-tick 16") + " --synthetic 100",
        relay.insert_into,
    )
    agents = [cluster.add_agent() for _ in range(4)]
    wait_for_agents(agents, 30)
    set_firewall_rules(f"ip saddr 127.0.0.2 udp sport {format_ports(cluster.get_ports('frontend', 0))} counter")

    def read_counter():
        return (int(re.search(r"packets (\d+)", run_shell("nft list ruleset").stdout)[1]), time.time())

    def sum_agent_slots():
        return sum((agent.get_slots() for agent in agents), collections.Counter())

    def measure_rate(duration_seconds):
        slots_before, (count_before, start_time) = sum_agent_slots(), read_counter()
        time.sleep(duration_seconds)
        count, end_time = read_counter()
        rate = (count - count_before) / (end_time - start_time)
        print_log(
            f"the frontends sent {rate:.0f} datagrams per second to the agents; slots: {dict(sum_agent_slots() - slots_before)}"
        )
        return rate

    normal_rate = measure_rate(20)
    relay.set_rules(
        {
            "sources": [agent.port for agent in agents],
            "delay" if IS_CONTROL else "burst_jitter": get_option("jitter-ms", 180) / 1000,
        }
    )
    time.sleep(5)
    share = measure_rate(40) / normal_rate
    print_log(f"that is {share:.1%} of the normal rate")
    return abs(share - 1) > 0.03


run_scenario(test_jitter)
