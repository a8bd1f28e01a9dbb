"""PRE6, CLI6: an update without links fails with `outdated` if all pointers are an hour old.

A new client has a correct clock and two mirrors that stopped copying a day ago, one version apart. It takes their age for a skew of
its clock, reports success, and does not ask its healthy third mirror. Requires libfaketime.
--control freezes both mirrors at the same version.
"""

import os
import shutil

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.processes import find_faketime_library, run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_update() -> bool:
    library = find_faketime_library()
    os.environ.update(LD_PRELOAD=library, FAKETIME="-23h", FAKETIME_DONT_FAKE_MONOTONIC="1")
    cluster, mirrors = start_fleet(), []
    for index in range(2):
        if index == 0 or not IS_CONTROL:
            cluster.wait_for_filter_files(cluster.publish_urls([f"old-{index}.test"]))
        mirrors.append(Mirror(shutil.copytree(cluster.filter_directory, f"frozen-{index}"), 8001 + index))
    del os.environ["LD_PRELOAD"]
    for command in ["down", "up"]:
        run_command("blindlist", "cluster", command, "--dir", cluster.directory)
    cluster.wait_for_filter_files(cluster.publish_urls(["new.test"]))
    mirrors.append(Mirror(cluster.filter_directory, 8003))
    is_broken = False
    for mirror_count in [2, 3]:
        sources = [mirror.url for mirror in mirrors[:mirror_count]]
        client = Client(cluster.client_file, sources, f"state-{mirror_count}", disable_links=True)
        is_complete = wait_until(lambda client=client: client.get_status()["cause"] == "links_disabled", 5)
        is_suspected = client.check_url("new.test")["is_suspected"]
        print_log(f"mirror_count={mirror_count} is_suspected={is_suspected}", client.get_status())
        is_broken |= is_complete and not is_suspected
    return is_broken


run_scenario(test_update)
