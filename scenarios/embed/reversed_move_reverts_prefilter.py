"""CLI5, PRE4: a client without links moves to generation 2, updates its prefilter, and gets the file of generation 1 again.

The previous connection takes over without an update, so a URL that both generations list is no longer suspected.
--control reverses the move after the previous connection has stopped.
"""

import time

from common import IS_CONTROL, Client, Cluster, print_log, run_test, wait_until


def test_reversal(directory: str) -> bool:
    old = Cluster(f"{directory}/g1")
    new = Cluster(f"{directory}/g2", "--set generation.number=2", base_port=15000)
    sources = [f"{directory}/g{{generation}}/filters"]
    client = Client(old.client_file, sources, f"{directory}/state", disable_links=True, check_timeout_ms=10000)

    def is_suspected(url: str) -> bool:
        return client.check_url(url)["is_suspected"]

    new.publish_update(["generation-2.test"])
    assert client.update_prefilter()
    time.sleep(1)
    client.update_config(new.client_file)
    assert wait_until(lambda: client.update_prefilter() and is_suspected("generation-2.test"), 10)
    for cluster in [old, new]:
        cluster.publish_update(["new.test"])
    assert wait_until(lambda: client.update_prefilter() and is_suspected("new.test"), 10)
    time.sleep(21 if IS_CONTROL else 0)
    client.update_config(old.client_file)
    assert wait_until(lambda: not is_suspected("generation-2.test"), 10)
    is_reverted = not is_suspected("new.test")
    time.sleep(5)
    print_log(f"is_reverted={is_reverted}; after 5 s:", client.check_url("new.test"), client.get_status())
    return is_reverted


run_test(test_reversal)
