"""PRE8, PRE9: an agent with a healthy state directory keeps its prefilter there, and reports no storage_fault.

The first mirror is slow, so filter_source is changed. The first download must not delete the snapshot of the second.
--control restarts the agent with the new source instead.
"""

import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_storage():
    cluster = start_fleet(record_count=20000)
    cluster.publish_urls(["first.test"])
    slow, fast = Mirror(cluster.filter_directory, 8001), Mirror(cluster.filter_directory, 8002)
    slow.bytes_per_second = 4000
    agent = Agent("agent", cluster.client_file, [slow.url])
    assert wait_until(lambda: any(request["path"].endswith(".snapshot") for request in slow.requests), 20)
    if IS_CONTROL:
        agent.stop_process()
        agent.write_config(cluster.client_file, [fast.url])
        agent.start_process()
    else:
        agent.reload_config(cluster.client_file, [fast.url])
    assert wait_until(agent.is_protected, 40)
    # The slow download would end meanwhile.
    time.sleep(70)
    for index in range(3):
        version = cluster.publish_urls([f"later-{index}.test"])
    assert wait_until(lambda: agent.get_status()["version"] == version, 30)
    time.sleep(2)
    status = agent.get_status()
    print_log(status)
    agent.stop_process()
    slow.error_status = fast.error_status = 503
    agent.extra_config = "disable_links = true"
    agent.write_config(cluster.client_file, [fast.url])
    agent.start_process()
    is_stored = agent.check_url("later-2.test").get("suspected", False)
    print_log(f"the stored prefilter has the newest version: {is_stored}")
    print(agent.read_log())
    return status["storage_fault"] is not None or not is_stored


run_scenario(test_storage)
