"""CLI4, ANS4: the mirror is down during a large update, and further versions retire the prefilter's version.
The agent reports `protected`, and its answers return to an older version. --control keeps the mirror."""

import os
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, run_scenario, wait_until


def test_protection():
    cluster = start_fleet("--max-records 70000")
    os.symlink(cluster.filter_directory, "mirror")
    agent = Agent("agent", cluster.client_file, ["mirror"])
    assert wait_until(agent.is_protected, 40)
    if not IS_CONTROL:
        os.remove("mirror")
    cluster.publish_urls([f"bulk-{index}.test" for index in range(60000)])
    for index in range(10):
        cluster.publish_urls([f"new-{index}.test"])
        version = agent.check_url("listed-1.example").get("version", 0)
        print(f"update_count={index + 2} lookup_version={version}")
        if version > agent.check_url("clean.test").get("version", version) + 1:
            break
    time.sleep(4)
    violation_count = 0
    for _ in range(3):
        listed, added, long_url = (
            agent.check_url(url) for url in ("listed-1.example", "bulk-1.test", "http://www.listed-2.example/login")
        )
        status = agent.get_status()
        print(listed, added, long_url, status, sep="\n")
        has_regression = added["status"] == "not_listed" and added["version"] < listed.get("version", 0)
        violation_count += has_regression or (
            long_url.get("code") == "too_many_lookups" and status["protection"]["state"] == "protected"
        )
        time.sleep(1)
    return violation_count == 3


run_scenario(test_protection)
