"""PRE5, CLI6: a client without links has a frozen first mirror, and needs a snapshot and deltas from the healthy second one.

After the snapshot it returns to the first mirror, whose result discards the snapshot. That repeats until the budget is exhausted.
To save time, the first restore stands for 256 versions, and the second for two weeks, after which no delta follows the frozen
mirror's files. Requires libfaketime.
--control makes the first mirror answer with status 404.
"""

import os
import shutil

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.processes import find_faketime_library
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_catch_up() -> bool:
    library = find_faketime_library()
    os.environ.update(LD_PRELOAD=library, FAKETIME="-2h", FAKETIME_DONT_FAKE_MONOTONIC="1")
    cluster = start_fleet(record_count=20000, tick_ms=1000)
    first, second = Mirror("frozen", 8001), Mirror(cluster.filter_directory, 8002)
    agent = Agent("agent", cluster.client_file, [first.url, second.url], "disable_links = true")
    assert wait_until(lambda: agent.get_status()["protection"]["cause"] == "links_disabled", 20)
    agent.stop_process()
    cluster.publish_urls(["backup.test"])
    cluster.export_backup()
    cluster.restore_backup()
    cluster.wait_for_filter_files(cluster.publish_urls(["old.test"]))
    shutil.copytree(cluster.filter_directory, first.directory)
    del os.environ["LD_PRELOAD"]
    cluster.restore_backup()
    cluster.wait_for_filter_files(cluster.publish_urls(["new.test"]))
    first.error_status, second.requests[:] = 404 if IS_CONTROL else None, []
    agent.start_process()
    is_suspected = wait_until(lambda: agent.check_url("new.test").get("suspected"), 25)
    snapshot_count = sum(request["path"].endswith(".snapshot") for request in second.requests)
    print_log(f"is_suspected={is_suspected} snapshot_count={snapshot_count}", agent.get_status())
    print(agent.read_log())
    return not is_suspected or snapshot_count > 1


run_scenario(test_catch_up)
