"""CLI5: a move is reversed at once although the client knows that the old generation's lookups fail, so checks are refused.

The old generation's workers are stopped, and its frontends respond. --control restores the old file after the kept connection has stopped.
"""

import os
import signal
import time

from common import IS_CONTROL, Client, Cluster, print_log, run_test, wait_until


def test_reversal(directory):
    old = Cluster(f"{directory}/g1")
    new = Cluster(f"{directory}/g2", "--set generation.number=2", base_port=15000)
    new_version = new.publish_update(["new.test"])
    client = Client(old.client_file, [f"{directory}/g{{generation}}/filters"], check_timeout_ms=10000)
    assert wait_until(lambda: client.check_url("listed-0.example")["matches"], 30)
    workers = old.list_nodes("worker")
    client.update_config(new.client_file)
    assert wait_until(lambda: client.check_url("unlisted.test")["version"] >= new_version, 30)
    for node in workers:
        os.kill(node["pid"], signal.SIGSTOP)
    time.sleep(23 if IS_CONTROL else 12)
    assert client.check_url("listed-1.example")["matches"]
    client.update_config(old.client_file)
    time.sleep(1)
    print_log(client.get_status())
    results = [client.check_url(f"listed-{index}.example") for index in range(2, 5)]
    print_log([result["code"] or result["verdict"] for result in results], client.get_status())
    return any(result["verdict"] != "listed" for result in results)


run_test(test_reversal)
