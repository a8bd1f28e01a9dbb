"""AVA3 and the target of 99.9% of slots on time: in profile `small` each request is delayed by a random 0 to 180 ms, so that
some overtake their predecessor. No datagram is lost and the deadline is 1 s. --control uses a constant 180 ms."""

import collections
import time

from common import IS_CONTROL, Cluster, get_option, insert_relay, print_log, run_isolated, wait_for_agents


def test_reordering():
    # The servers' links have many times the clients' datagrams, and a relay that falls behind loses slots by itself.
    cluster = Cluster(
        "--profile small --tick-ms 200 --clients 16 --slots-per-tick 64 --synthetic 100",
        lambda cluster: insert_relay(cluster, has_server_links=False),
    )
    agents = [cluster.add_agent() for _ in range(4)]
    wait_for_agents(agents, 30)
    cluster.set_relay_rules(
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


run_isolated(test_reordering)
