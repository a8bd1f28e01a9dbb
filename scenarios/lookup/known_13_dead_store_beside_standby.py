# expected-failure: 508
"""AVA2, B2: one store is dead and another of its operator restarts from its intact disk, while the publisher runs and a
standby is configured. Lookups and publishing must resume. --control leaves out the standby."""

import time

from common import IS_CONTROL, Cluster, count_results, print_log, run_isolated, wait_for_agents


def test_restart():
    cluster = Cluster(
        f"--synthetic 100 --set publisher_count={1 if IS_CONTROL else 2} --set generation.freshness_ms=20000 --set generation.publish_interval_ms=8000"
    )
    agent = cluster.add_agent()
    wait_for_agents([agent], 20)
    assert cluster.publish_records({"first.test/": "first"})
    cluster.kill_nodes("a-store-0", "a-store-1")
    cluster.start_nodes("a-store-1")
    version = cluster.publish_records({"second.test/": "second"}, 50)
    time.sleep(25)
    result, details = agent.check_url("http://second.test/"), cluster.get_details("a-store-1")
    print_log(
        f"published version={version}; check: {count_results([result])}; a-store-1: { {key: details.get(key) for key in ('is_caught_up', 'is_voter', 'is_vouching')} }"
    )
    return version is None or result["status"] != "listed"


run_isolated(test_restart)
