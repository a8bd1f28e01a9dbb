"""`status` must not permit a store's stop while a cell depends on it.

Trigger: an operator has two cells, and a-store-2 cannot reach the second, as when the ports of an added cell were opened for
only two of the stores' hosts. Its replication links work. The operator stops a-store-1 if `status` permits it.
Expected: `status a-store-1` exits with 1, or no slot is refused.
Observed: all nodes are ready, and the stop is "safe". The cell then lists no new version, and its clients are refused.
--cells=1 cuts the store off from the only cell. --control leaves the links intact.
"""

import time

from harness.load import LookupCluster, read_series, sum_slots
from harness.network import get_cut_rules, set_firewall_rules
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_or_fail

FRESHNESS_SECONDS, CELL_COUNT = 20, get_option("cells", 2)


def test_verdict() -> tuple[bool, str]:
    cluster = LookupCluster(
        f"--profile fleet --tick-ms 2000 --clients 100 --cells {CELL_COUNT} --synthetic 2000 "
        f"--set generation.freshness_ms={FRESHNESS_SECONDS}000 --set generation.publish_interval_ms=10000"
    )
    cluster.start_load(
        f"--clients {90 * CELL_COUNT} --records 2000 --rate 20 --duration-ms 300000 --link-threads 1 --submit-threads 1"
    )
    wait_or_fail(lambda: len(read_series()) > 3, 60, "the load has not started")
    if not IS_CONTROL:
        cell_pattern = "a-(frontend-[23]|worker-[345])" if CELL_COUNT == 2 else "a-(frontend|worker)"
        set_firewall_rules(*get_cut_rules(cluster.get_ports("a-store-2"), cluster.get_ports(cell_pattern)))
    time.sleep(10)
    overall, verdict = (
        cluster.run_command("status", check=False),
        cluster.run_command("status", "a-store-1", check=False),
    )
    print_log(
        f"status exits with {overall.returncode}, and for a-store-1 with {verdict.returncode}: {verdict.stdout.splitlines()[-1]}"
    )
    print_log("slots before the stop:", sum_slots(read_series()))
    if verdict.returncode == 0:
        cluster.stop_launched_nodes("a-store-1")
    time.sleep(FRESHNESS_SECONDS + 5)
    first_row_index = len(read_series())
    time.sleep(10)
    rows = read_series()[first_row_index:]
    refused_count, check_count = (sum(row[key] for row in rows) for key in ("refused", "lookups"))
    return (
        refused_count > 0.05 * check_count,
        f"{refused_count} of {check_count} checks are refused; slots: {sum_slots(rows)}",
    )


run_scenario(test_verdict)
