"""CLI11: the remaining validity of a cached result is 0 once its version is replaced.

After a restore from a backup it is positive for a result that is now wrong.
--control publishes the URL in the same history instead.
"""

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

URL = "new-threat.test"


def test_validity():
    cluster = start_fleet(directory="g1/cluster")
    client = Client(cluster.client_file, ["g{generation}/cluster/filters"], "state")
    assert wait_until(client.is_protected, 30)
    cluster.export_backup()
    for index in range(2):
        version = cluster.publish_urls([f"lost-{index}.test"])
    assert wait_until(lambda: client.get_status()["version"] == version, 30)
    cached = client.check_url(URL)
    if not IS_CONTROL:
        cluster.restore_backup()
        assert wait_until(lambda: client.check_url("lost-0.test")["verdict"] == "not_listed", 40)
        print_log(f"after the restore: validity_ms={client.get_remaining_validity(cached['version'])}")
    cluster.publish_urls([URL])
    assert wait_until(lambda: client.check_url(URL)["verdict"] == "listed", 40)
    restore_validity_ms = client.get_remaining_validity(cached["version"])
    print_log(f"restore: cached={cached} current={client.check_url(URL)} validity_ms={restore_validity_ms}")
    return restore_validity_ms > 0


run_scenario(test_validity)
