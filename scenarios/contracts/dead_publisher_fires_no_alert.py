"""OPS10, COM5: while two generations run side by side, the death of one's publisher must fire ProcessDown.

The publisher's party scrapes its own nodes, in both sites. The control has only one generation.
Two clusters stand in for the generations, because the nodes have the same names. Times are a tenth of the defaults.
It needs `prometheus`.
"""

import os
import signal
import time

from common import (
    IS_CONTROL,
    Prometheus,
    get_cluster_nodes,
    list_target_groups,
    print_log,
    require,
    run_script,
    start_fast_cluster,
    wait_until,
)


def has_bug():
    directories = ["g1"] if IS_CONTROL else ["g1", "g2"]
    for index, directory in enumerate(directories):
        start_fast_cluster(directory, 20000 + 100 * index, "--no-agent")
    own = Prometheus(
        "publisher", 9090, [group for name in directories for group in list_target_groups(name, "publisher-")]
    )
    everything = Prometheus("all", 9091, [group for name in directories for group in list_target_groups(name)])
    time.sleep(10)
    require(not own.list_fired_alerts(), "an alert fired before the fault")
    os.kill(get_cluster_nodes("g1")["publisher-0"]["pid"], signal.SIGKILL)
    # 18 minutes at the default times; the alert has `for: 2m`.
    alerts = wait_until(lambda: own.list_fired_alerts("cause"), 108, 2)
    print_log(f"the publisher's Prometheus: down {len(own.run_query('up == 0'))}, alerts {own.list_fired_alerts()}")
    print_log(f"a Prometheus of all parties: {everything.list_fired_alerts()}")
    return not alerts


run_script(has_bug)
