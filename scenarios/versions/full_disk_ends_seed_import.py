"""DUR6, OPS2: a store whose disk is full while it imports a seed file recovers once there is room.

The loop below restarts the store as its systemd unit does: after any exit code except 2.
With --control the disk has room from the start.
"""

import time

from harness.disks import fill_disk, mount_tmpfs
from harness.processes import run_command
from harness.scenario import IS_CONTROL, run_scenario
from harness.store_cluster import StoreCluster

NAME = "a-store-0"


def test_scenario():
    cluster = StoreCluster()
    directory = cluster.get_data_directory(NAME)
    mount_tmpfs(directory, "4m")
    cluster.start_with_list()
    cluster.kill_nodes(NAME)
    cluster.erase_data(NAME)
    run_command(
        "blindlist", "export", "--config", cluster.get_config_path("b-store-0"), "--seed-file", directory / "seed"
    )
    filler = None if IS_CONTROL else fill_disk(directory)
    cluster.start_node(NAME)
    for second in range(30):
        time.sleep(1)
        if second == 5 and filler:
            filler.unlink()
        exit_code = cluster.processes[NAME].poll()
        if exit_code == 2:
            return f"exit code 2, after which the unit does not restart: {cluster.read_log(NAME).splitlines()[-1]}"
        if exit_code is not None:
            cluster.start_node(NAME)
        elif second > 5 and cluster.is_ready(NAME):
            return None
    return f"{NAME} is not ready although its disk has room"


run_scenario(test_scenario)
