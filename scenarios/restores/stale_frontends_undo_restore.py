"""ANS4, OPS8, AVA2: one frontend of each operator is cut off during a restore, and then reaches clients and workers but no
store. An agent that has followed the restore must not return to the lost history. --control leaves out operator b's frontend."""

import itertools
import time

from harness.agent import wait_for_agents
from harness.load import LookupCluster
from harness.network import get_cut_rules, set_firewall_rules
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until


def test_stale_frontends():
    cluster = LookupCluster(
        get_option("cluster", "--profile small") + " --synthetic 100 --set generation.min_version_interval_ms=2000"
    )
    agent = cluster.add_agent()
    wait_for_agents([agent], 30)
    cluster.export_backup()
    for index in range(get_option("lost-versions", 5)):
        lost_version = cluster.publish_records({f"lost-{index}.test/": "lost"}, timeout_seconds=60)
    assert wait_until(lambda: agent.check_url("http://listed-1.example/").get("version") == lost_version, 60)
    pattern = "a-frontend-0" if IS_CONTROL else "frontend-0"
    store_rules = get_cut_rules(cluster.get_ports(pattern), cluster.get_ports("store"))
    set_firewall_rules(*store_rules, *get_cut_rules(cluster.get_ports(pattern), [agent.port]))
    cluster.restore_backup(loses_all_nodes=False)
    new_version = cluster.publish_records({"new.test/": "listed after the restore"})
    assert wait_until(lambda: agent.check_url("http://new.test/")["status"] == "listed", 60), (
        "the agent did not follow the restore"
    )
    print_log(
        f"lost_version={lost_version}; the agent lists new.test from new_version={new_version}; the frontends now reach it again"
    )
    set_firewall_rules(*store_rules)
    agent.start_checks(lambda index: "http://new.test/", 0.5)
    time.sleep(40)
    outcomes = [(check["status"], check.get("version"), check.get("code")) for check in agent.checks]
    print_log(
        f"{[(outcome, len(list(group))) for outcome, group in itertools.groupby(outcomes)]}; {agent.get_protection()}; {dict(agent.get_slots())}"
    )
    return any(check["status"] != "listed" for check in agent.checks)


run_scenario(test_stale_frontends)
