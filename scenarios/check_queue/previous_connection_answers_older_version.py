"""ANS4: after a change of filter_source, checks that were queued before it are answered from an older version than later ones.
A URL is `not_listed` in N + 1, and then `listed` in N. --control keeps the first mirror current."""

import os
import time

from harness.agent import MonitoredAgent, wait_for_agents
from harness.load import LookupCluster
from harness.scenario import IS_CONTROL, START_TIME, run_scenario, start_thread, wait_until


def test_takeover():
    cluster = LookupCluster("--profile fleet --tick-ms 4000 --clients 50 --synthetic 100 --max-records 40000")
    os.symlink("cluster/filters", "mirror")
    agent = MonitoredAgent(0, "cluster/public/client.toml", "mirror")
    wait_for_agents([agent], 40)
    if not IS_CONTROL:
        os.remove("mirror")
    removals = {f"listed-{index}.example/": None for index in range(5)}
    version = cluster.publish_records({f"bulk-{index}.test/": "bulk" for index in range(30000)} | removals)
    assert wait_until(lambda: agent.get_details()["operator_versions"] == [version] * 2, 60)
    time.sleep(10)

    def check_host(host):
        return agent.checks.append(agent.check_url(f"http://{host}/", "browser"))

    threads = [start_thread(check_host, f"listed-{index}.example") for index in range(5)]
    agent.reload_config(cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: agent.get_details()["filter_version"] == version, 30, 0.05)
    time.sleep(0.1)
    threads += [start_thread(check_host, f"listed-{index}.example") for index in range(5)]
    for thread in threads:
        thread.join()
    answers = sorted((check for check in agent.checks if "version" in check), key=lambda check: check["end"])
    for answer in answers:
        print(f"{answer['end'] - START_TIME:5.1f} {answer['url']} {answer['status']} {answer['version']}")
    numbers = [answer["version"] for answer in answers]
    return numbers != sorted(numbers)


run_scenario(test_takeover)
