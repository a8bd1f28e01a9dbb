"""AVA2, PRE1: once the publisher's clock is correct again, a new client obtains a prefilter and answers.

The clock is beyond the publisher's delegation (90 days in a site, 10 years in a cluster) for one version, which is
large enough for a new prefilter snapshot, as every 256th is. With --control it is correct. Requires libfaketime.
"""

import json
import shutil
import time

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.store_cluster import StoreCluster


def test_scenario():
    cluster = StoreCluster(options=["--profile", "fleet", "--tick-ms", 1000, "--clients", 10], max_records=40000)
    cluster.set_clock_offset("publisher-0", 0)
    cluster.start_with_list()
    remaining_seconds = cluster.get_status("publisher-0")["details"]["delegation_not_after"] - int(time.time())
    cluster.set_clock_offset("publisher-0", 0 if IS_CONTROL else remaining_seconds + 86400)
    result = cluster.run_record_update(
        {f"host-{index}.example": "detail" for index in range(20000)}, timeout_seconds=20
    )
    print_log(f"publish during the step exits with {result.returncode}")
    time.sleep(2)
    cluster.set_clock_offset("publisher-0", 0)
    for index in range(6):
        cluster.publish_records({f"later-{index}.example": "later"})
    cluster.kill_nodes("agent")
    shutil.rmtree(cluster.get_data_directory("agent"))
    cluster.start_node("agent")
    hosts = [f"unlisted-{index}.example/a/b/c" for index in range(20)]

    def count_answers():
        return sum(answer["status"] == "not_listed" for answer in cluster.check_hosts(*hosts))

    def has_prefilter():
        return cluster.get_details("agent").get("filter_version")

    if wait_until(has_prefilter, 60) and count_answers() == len(hosts):
        return None
    print_log(cluster.read_log("agent").splitlines()[-1])
    return f"a new client has no prefilter after 60 s: {json.dumps(cluster.get_status('agent')['details'])[:500]}"


run_scenario(test_scenario)
