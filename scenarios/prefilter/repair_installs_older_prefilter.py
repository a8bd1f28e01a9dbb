"""PRE4, PRE1, bug 210: the mirror is frozen, which is harmless while small deltas arrive in the links. One flipped bit in the
stored snapshot then makes the agent replace its prefilter with the mirror's older one, so listed URLs in undamaged blocks are
refused without `suspected`. --control flips no bit. --mirror=down removes the mirror instead, which keeps them suspected."""

import collections
import glob
import os
import shutil
import time

from harness.agent import MonitoredAgent, wait_for_agents
from harness.load import LookupCluster
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until


def test_repair():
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
    if get_option("mirror", "frozen") == "down":
        shutil.rmtree("mirror")
    if not IS_CONTROL:
        path = max(
            (path for path in glob.glob("agent-0/state/**", recursive=True) if os.path.isfile(path)),
            key=os.path.getsize,
        )
        with open(path, "r+b") as file:
            offset = os.path.getsize(path) // 2
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    if get_option("next-version", 0):
        cluster.publish_records({"next.test/": "next"})
    time.sleep(38)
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
