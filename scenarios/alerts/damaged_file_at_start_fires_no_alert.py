"""OPS10: a corrupt file that a store finds at its start must fire DamagedFiles, however long the store was down.

The store is down for 17 minutes, as for a repair, and in the control for one. Times are a tenth of the defaults.
It needs `prometheus`.
"""

import time
from pathlib import Path

from harness.cluster import start_fast_cluster
from harness.processes import run_shell
from harness.prometheus import Prometheus, list_target_groups
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until


def has_bug():
    cluster = start_fast_cluster(options="--no-agent")
    prometheus = Prometheus("prometheus", 9090, list_target_groups(cluster))
    time.sleep(5)
    run_shell("blindlist cluster down --dir cluster a-store-1")
    path = max(Path(cluster.get_launcher_nodes()["a-store-1"]["data_directory"]).glob("*.certificate"))
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
    time.sleep(6 if IS_CONTROL else 102)
    run_shell("blindlist cluster start --dir cluster a-store-1")
    require(
        wait_until(lambda: prometheus.run_query("blindlist_damaged_files_total > 0"), 30), "the store reports no damage"
    )
    has_fired = wait_until(lambda: "BlindlistDamagedFiles(a-store-1)" in prometheus.list_fired_alerts(), 30, 1)
    print_log(f"alerts: {prometheus.list_fired_alerts()}")
    return not has_fired


run_scenario(has_bug)
