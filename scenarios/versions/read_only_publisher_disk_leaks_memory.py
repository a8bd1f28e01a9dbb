"""DUR6: a publisher whose disk has become read-only never frees the files that it keeps in memory.

--control fills the disk instead, so that the writes fail too and the removals succeed.
"""

import subprocess
from pathlib import Path

from harness.disks import fill_disk, mount_tmpfs
from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.store_cluster import STORES, StoreCluster


def check_memory():
    cluster = StoreCluster(["generation.min_version_interval_ms=100", "publisher_lane_bytes=100000"], max_records=10000)
    directory = cluster.get_data_directory("publisher-0")
    mount_tmpfs(directory, "512k")
    cluster.start_with_list([*STORES, "publisher-0"])
    fill_disk(directory) if IS_CONTROL else subprocess.run(["mount", "-o", "remount,ro", directory], check=True)
    sizes_mb = []
    for index in range(45):
        cluster.publish_records(
            {f"host-{host_index}.example": f"{index:200}".replace(" ", "x") for host_index in range(3000)}
        )
        status = Path(f"/proc/{cluster.processes['publisher-0'].pid}/status").read_text()
        sizes_mb.append(int(status.split("VmRSS:")[1].split()[0]) // 1024)
    print_log(f"resident MB after every fifth version: {sizes_mb[4::5]}")
    # A publisher keeps the files of 16 versions.
    growth_mb = sizes_mb[-1] - sizes_mb[24]
    return (
        f"the publisher has grown by {growth_mb} MB in the last 20 versions, with a constant list size"
        if growth_mb > 15
        else None
    )


run_scenario(check_memory)
