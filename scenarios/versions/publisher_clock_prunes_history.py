# variant: steps
"""DUR9: stores with correct clocks keep each version for 7 days, whatever the publisher's clock shows.

Case `start` (default): the publisher's clock is 8 days behind from the start, and is then corrected.
Case `steps`: a correct clock is 20 days behind for one version, 10 days behind for another, and then correct again.
With --control the clock is always correct. Requires libfaketime.
"""

import sys
import time

from harness.scenario import IS_CONTROL, HarnessError, print_log, run_scenario
from harness.store_cluster import STORES, StoreCluster

DAY_SECONDS = 0 if IS_CONTROL else 86400


def test_scenario():
    cluster = StoreCluster(["generation.min_version_interval_ms=100"])
    cluster.set_clock_offset("publisher-0", 0 if "steps" in sys.argv else -8 * DAY_SECONDS)
    cluster.start_with_list()
    # The large update causes a snapshot, as every 512th version does.
    for index in range(30):
        count = 700 if index == 8 else 1
        cluster.publish_records({f"host-{index}-{row}.example": "detail".ljust(200) for row in range(count)})
    if any(cluster.list_versions(name)[0] != 1 for name in STORES):
        raise HarnessError("a store lacks version 1 before the clock step")
    for offset_days in (-20, -10, 0) if "steps" in sys.argv else (0,):
        cluster.set_clock_offset("publisher-0", offset_days * DAY_SECONDS)
        cluster.publish_records({"step.example": f"offset {offset_days}"})
    time.sleep(10)
    oldest = {name: cluster.list_versions(name)[0] for name in STORES}
    print_log(f"oldest versions: {oldest}")
    if min(oldest.values()) > 1:
        rollback = cluster.run_command("rollback", "--to", 5, check=False)
        return f"every store has pruned versions that are under a minute old; rollback: {rollback.stderr.strip()}"
    return None


run_scenario(test_scenario)
