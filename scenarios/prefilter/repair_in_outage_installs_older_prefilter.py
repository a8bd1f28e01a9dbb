"""PRE4, PRE1, bug 762: if the operators are unreachable when the scrub finds a flipped bit, the agent still replaces its
prefilter with the older one of a frozen mirror. With --control the operators stay reachable."""

import collections
import glob
import os
import shutil
import signal
import time

from harness.agent import MonitoredAgent, wait_for_agents
from harness.load import LookupCluster
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_repair() -> bool:
    cluster = LookupCluster("--profile fleet --tick-ms 1000 --clients 50 --synthetic 20000")
    cluster.wait_for_filter_files()
    shutil.copytree("cluster/filters", "mirror")
    agent = MonitoredAgent(0, "cluster/public/client.toml", "mirror")
    wait_for_agents([agent], 40)
    for name in ("new", "second", "third", "fourth", "fifth"):
        version = cluster.publish_records({f"{name}-{index}.test/": name for index in range(5)})
        assert wait_until(lambda: agent.get_details()["filter_version"] == version, 40), (
            "the delta did not arrive in the links"
        )
    frontends = [] if IS_CONTROL else cluster.get_names("frontend")
    cluster.send_signal(signal.SIGSTOP, *frontends)
    time.sleep(8)
    path = max(glob.glob("agent-0/state/*/*"), key=os.path.getsize)
    with open(path, "r+b") as file:
        offset = os.path.getsize(path) // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    time.sleep(38)
    cluster.send_signal(signal.SIGCONT, *frontends)
    time.sleep(12)
    details = agent.get_details()
    results = [agent.check_url(f"http://www.new-{index}.test/account/login?next=1") for index in range(5)]
    outcomes = collections.Counter(
        (result["status"], result.get("code"), result.get("suspected")) for result in results
    )
    print_log(
        f"filter_version {version} -> {details['filter_version']}; {agent.get_protection()}; (status, code, suspected): {dict(outcomes)}"
    )
    return any(result["status"] != "listed" and not result.get("suspected") for result in results)


run_scenario(test_repair)
