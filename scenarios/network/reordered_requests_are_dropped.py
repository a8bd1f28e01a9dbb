"""AVA3 and the target of 99.9% of slots on time: in profile `small` each request is delayed by a random 0 to 180 ms, so that
some overtake their predecessor. No datagram is lost and the deadline is 1 s. --control uses a constant 180 ms."""

import collections
import time

from harness.agent import wait_for_agents
from harness.load import LookupCluster
from harness.relay import Relay
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario


def test_reordering():
    # The servers' links have many times the clients' datagrams, and a relay that falls behind loses slots by itself.
    relay = Relay(has_server_links=False)
    cluster = LookupCluster(
        "--profile small --tick-ms 200 --clients 16 --slots-per-tick 64 --synthetic 100",
        relay.insert_into,
    )
    agents = [cluster.add_agent() for _ in range(4)]
    wait_for_agents(agents, 30)
    relay.set_rules(
        {
            "sources": [agent.port for agent in agents],
            "delay" if IS_CONTROL else "jitter": get_option("jitter-ms", 180) / 1000,
        }
    )
    time.sleep(5)

    def sum_agent_slots():
        return sum((agent.get_slots() for agent in agents), collections.Counter())

    slots_before = sum_agent_slots()
    time.sleep(30)
    slots = sum_agent_slots() - slots_before
    print_log(f"request_interval_ms={cluster.spec['generation']['request_interval_ms']}; slots: {dict(slots)}")
    return slots["lost"] > slots["sent"] / 50


run_scenario(test_reordering)
