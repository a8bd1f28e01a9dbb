"""docs/prefilter.md (bug 1440): small updates arrive in the links, and a prefilter answers until it expires.

The mirror fails. The stores and the publisher then restart together with intact disks, and one record is added.
With --control the stores keep running.
"""

import time
from pathlib import Path

from harness.agent import Agent
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.store_cluster import STORES, StoreCluster

LONG_URL = "http://a.b.clean.test/x/y/z?q"
BURST_SIZE = 20


def test_scenario() -> str | None:
    cluster = StoreCluster(options=["--profile", "fleet", "--tick-ms", 500, "--clients", 20], max_records=20000)
    cluster.start_with_list([name for name in cluster.nodes if name != "agent"])
    Path("mirror").symlink_to(cluster.directory / "filters")
    agent = Agent("agent", cluster.client_file, ["mirror"])
    wait_or_fail(agent.is_protected, 30, "the agent is not protected")
    Path("mirror").unlink()
    names = ["publisher-0", *([] if IS_CONTROL else STORES)]
    cluster.kill_nodes(*names)
    cluster.start_nodes(*names)
    cluster.wait_until_ready()
    version = cluster.publish_records({"small.example": "small"})
    time.sleep(20)
    requests = [{"id": index, "url": LONG_URL.replace("clean", f"clean-{index}")} for index in range(BURST_SIZE)]
    results = agent.send_requests(requests, "result")
    codes = [result.get("code") for result in results if result["status"] != "not_listed"]
    print_log(f"version={version} protection={agent.get_status()['protection']} refusals={codes}")
    return f"{len(codes)} of {BURST_SIZE} checks of unlisted URLs are refused" if codes else None


run_scenario(test_scenario)
