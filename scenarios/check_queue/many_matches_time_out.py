"""AVA7, bug 211: a URL that --entries (6) records cover needs five slots of one version, but a client keeps a version for
only four. While versions follow each other at the publisher's pace, the accepted check times out. --control publishes nothing."""

import itertools
import time

from harness.agent import wait_for_agents
from harness.load import LookupCluster
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, start_thread


def test_many_matches():
    cluster = LookupCluster(f"--profile fleet --tick-ms {get_option('tick-ms', 4000)} --clients 50 --synthetic 100")
    expressions = [host + path for host in ("www.kit.test", "kit.test") for path in ("/a/login", "/a/", "/")]
    cluster.publish_records(dict.fromkeys(expressions[: get_option("entries", 6)], "kit"))
    agent = cluster.add_agent()
    wait_for_agents([agent], 70)

    def publish_versions():
        for index in itertools.count():
            cluster.publish_records({f"other-{index}.test/": "other"}, timeout_seconds=60)
            time.sleep(get_option("interval-ticks", 3.0) * cluster.tick_seconds)

    if not IS_CONTROL:
        start_thread(publish_versions)
    results = []
    for _ in range(get_option("checks", 2)):
        result = agent.check_url("http://www.kit.test/a/login")
        results.append(result)
        print_log(
            f"{result['status']} {result.get('code', '')} after {result['end'] - result['start']:.0f} s; {agent.get_protection()}; "
            f"filter_version={agent.get_details()['filter_version']}; slots={dict(+agent.get_slots())}"
        )
    return any(result["status"] != "listed" for result in results)


run_scenario(test_many_matches, 1000)
