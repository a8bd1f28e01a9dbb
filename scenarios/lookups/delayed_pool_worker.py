"""AVA2, AVA6: the datagrams of one worker of a pool with a spare are delayed by 3 s. No check may be refused.
--control drops those datagrams instead."""

import collections
import json
import time

from harness.agent import count_results, wait_for_agents
from harness.load import LookupCluster
from harness.relay import Relay
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario


def test_delayed_worker():
    relay = Relay()
    cluster = LookupCluster("--profile fleet --tick-ms 2000 --clients 200 --synthetic 100", relay.insert_into)
    agents = [cluster.add_agent() for _ in range(16)]
    wait_for_agents(agents, 30)
    fault = {"loss": 1} if IS_CONTROL else json.loads(get_option("fault", '{"delay": 3}'))
    relay.set_rules({"sources": cluster.get_ports("a-worker-0")} | fault)
    time.sleep(15)
    slots_before = [agent.get_slots() for agent in agents]
    for agent in agents:
        agent.start_checks(lambda index: f"http://listed-{index % 100}.example/", 0.5)
    time.sleep(65)
    slots = [agent.get_slots() - before for agent, before in zip(agents, slots_before, strict=False)]
    checks = [check for agent in agents for check in agent.checks]
    print_log(f"checks: {count_results(checks)}; slots: {dict(sum(slots, collections.Counter()))}")
    print_log(f"verified slots of each agent: {sorted(counts['on_time'] + counts['late'] for counts in slots)}")
    details = cluster.get_details("a-frontend-0")
    print_log(
        f"a-frontend-0: { {key: details[key] for key in ('unusable_workers', 'spare_shard_count', 'repeated_key_count')} } "
        f"refusals={details['counters']['refusals']}; all nodes ready: {cluster.is_ready(*cluster.nodes)}"
    )
    assert checks, "no check has finished"
    return any(check["status"] != "listed" for check in checks)


run_scenario(test_delayed_worker)
