"""AVA2, OPS8: one frontend of each operator is cut off from the stores before a restore. The restored history then passes the
lost version's number, and the other frontends serve it. A `fleet` agent must get records. --control cuts off only operator a's."""

import time

from harness.agent import count_results, wait_for_agents
from harness.load import LookupCluster
from harness.network import get_cut_rules, set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_stale_frontends():
    cluster = LookupCluster("--profile fleet --tick-ms 1000 --clients 50 --synthetic 100")
    agent = cluster.add_agent()
    wait_for_agents([agent], 30)
    cluster.export_backup()
    for index in range(3):
        lost_version = cluster.publish_records({f"lost-{index}.test/": "lost"}, timeout_seconds=60)
    assert wait_until(lambda: agent.get_details()["filter_version"] == lost_version, 60)
    time.sleep(5)
    set_firewall_rules(
        *get_cut_rules(cluster.get_ports("a-frontend-0" if IS_CONTROL else "frontend-0"), cluster.get_ports("store"))
    )
    cluster.restore_backup(loses_all_nodes=False)
    new_version = 0
    while new_version < lost_version + 2:
        new_version = cluster.publish_records({"new.test/": f"after version {new_version}"}, timeout_seconds=60)
    time.sleep(60)
    results = [agent.check_url(url) for url in ("http://new.test/", "http://listed-1.example/")]
    print_log(
        f"lost_version={lost_version}; 60 s after new_version={new_version}: {agent.get_protection()}; slots: {dict(agent.get_slots())}"
    )
    for result in results:
        print_log(f"{result['url']}: {count_results([result])} version={result.get('version')}")
    return results[1]["status"] != "listed"


run_scenario(test_stale_frontends)
