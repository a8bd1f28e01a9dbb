"""ANS7, AVA2: one store without replication links makes its operator's frontends forget versions that clients use.

The publisher issues versions as fast as its pacing allows. After eight, the replication port of a-store-2 is cut, and
its links to frontends and workers stay. --control kills that store instead. --tick-ms=30000 takes about 15 minutes.
"""

import collections
import itertools
import time

from harness.agent import count_results, wait_for_agents
from harness.load import LookupCluster
from harness.network import fetch_status, get_cut_rules, set_firewall_rules
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario

TICK_SECONDS = get_option("tick-ms", 3000) / 1000
STORE = "a-store-2"


def test_scenario():
    cluster = LookupCluster(
        f"--profile fleet --tick-ms {int(TICK_SECONDS * 1000)} --clients 20 --synthetic 1000 --max-records 20000 --set generation.min_version_interval_ms={int(TICK_SECONDS * 1000 / 15)}"
    )
    agents = [cluster.add_agent() for _ in range(16)]
    wait_for_agents(agents, 30 + 3 * TICK_SECONDS)
    counter = itertools.count()

    def publish_versions(version_count):
        for _ in range(version_count):
            version = cluster.publish_records({f"new-{next(counter)}.example/": "new"}, timeout_seconds=120)
            assert version, "publish failed"
            print_log(
                f"saved={version} agents={[fetch_status(f'127.0.0.1:{agent.port}').get('version') for agent in agents]} "
                f"slots={dict(sum((agent.get_slots() for agent in agents), collections.Counter()))} {set(agent.get_protection() for agent in agents)} "
                f"listed={[len(cluster.get_details(name)['versions']) for name in cluster.get_names('frontend')]}"
            )

    for agent in agents:
        agent.start_checks(lambda index: f"http://listed-{index}.example/", 0.1 * TICK_SECONDS)
    publish_versions(8)
    slots_before, fault_time = sum((agent.get_slots() for agent in agents), collections.Counter()), time.time()
    if IS_CONTROL:
        cluster.kill_nodes(STORE)
    else:
        set_firewall_rules(*get_cut_rules(cluster.get_ports(STORE, 1), cluster.get_ports("store|publisher")))
    print_log("the fault starts")
    publish_versions(get_option("versions", 30))
    slots = sum((agent.get_slots() for agent in agents), collections.Counter()) - slots_before
    results = count_results([check for agent in agents for check in agent.checks if check["start"] > fault_time])
    print_log(f"since the fault: slots={dict(slots)} checks={results}")
    for name in cluster.get_names("frontend"):
        print_log(f"{name} {cluster.get_details(name)['counters']}")
    return slots["refused"] > 0


run_scenario(test_scenario, int(120 + 45 * TICK_SECONDS))
