"""OPS10, COM5: while two generations run side by side, the death of one's publisher must fire ProcessDown.

The publisher's party scrapes its own nodes, in both sites. The control has only one generation.
Two clusters stand in for the generations, because the nodes have the same names. Times are a tenth of the defaults.
It needs `prometheus`.
"""

import time

from harness.cluster import start_fast_cluster
from harness.prometheus import Prometheus, list_target_groups
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until


def has_bug():
    directories = ["g1"] if IS_CONTROL else ["g1", "g2"]
    clusters = [start_fast_cluster(name, 20000 + 100 * index, "--no-agent") for index, name in enumerate(directories)]
    own = Prometheus(
        "publisher", 9090, [group for cluster in clusters for group in list_target_groups(cluster, "publisher-")]
    )
    everything = Prometheus("all", 9091, [group for cluster in clusters for group in list_target_groups(cluster)])
    time.sleep(10)
    require(not own.list_fired_alerts(), "an alert fired before the fault")
    clusters[0].kill_nodes("publisher-0")
    # 18 minutes at the default times; the alert has `for: 2m`.
    alerts = wait_until(lambda: own.list_fired_alerts("cause"), 108, 2)
    print_log(f"the publisher's Prometheus: down {len(own.run_query('up == 0'))}, alerts {own.list_fired_alerts()}")
    print_log(f"a Prometheus of all parties: {everything.list_fired_alerts()}")
    return not alerts


run_scenario(has_bug)
