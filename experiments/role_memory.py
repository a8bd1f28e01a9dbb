"""Compares the peak memory of each role with the bounds that `plan` prints, through large updates, refills and a resize.

Usage: TIMEOUT_SECONDS=1500 scenarios/run experiments/role_memory.py [--records=1000000] [--stripes=4] [--changes=COUNT]
It needs about 16 GB of memory for each million records. It exits with 1 if a bound is exceeded, or if a role does not
return to 1.15 times its first size.
"""

import json
import random
import re
import time
from pathlib import Path

from harness.load import LookupCluster, read_series  # type: ignore[import-not-found]
from harness.processes import run_shell  # type: ignore[import-not-found]
from harness.scenario import get_option, print_log, run_scenario, wait_or_fail  # type: ignore[import-not-found]

RECORD_COUNT, STRIPE_COUNT = get_option("records", 1_000_000), get_option("stripes", 4)
CHANGE_COUNT = get_option("changes", RECORD_COUNT * 300 // 16_000)
NODES = {"worker": "a-worker-0", "store": "a-store-0", "publisher": "publisher-0"}
# A sixth of the times of profile `fleet`.
TICK_SECONDS = 5


def read_bounds(record_count: int, phase: str) -> dict[str, float]:
    options = f"--records {record_count} --stripes {STRIPE_COUNT} --machines 3 --machine-cpus 2 --scan-rate 1"
    bounds = json.loads(run_shell(f"blindlist plan --clients 1000 {options} --json").stdout)["memory_bytes"]
    return {role: bounds[role][phase] / 1e6 for role in NODES}


def measure_memory() -> str:
    cluster = LookupCluster(
        f"--profile fleet --clients 1000 --synthetic {RECORD_COUNT * 95 // 100} --max-records {RECORD_COUNT} "
        f"--details full --stripes {STRIPE_COUNT} --pool-workers 1 --tick-ms {TICK_SECONDS * 1000} "
        f"--set generation.freshness_ms={20_000 * TICK_SECONDS} "
        f"--set generation.publish_interval_ms={10_000 * TICK_SECONDS} "
        f"--set settings.worker_lane_bytes={RECORD_COUNT * 23 // 100} --set replication_lane_bytes={RECORD_COUNT // 10}"
    )
    # A restart discards what the import of the seed file has left in the allocator.
    cluster.stop_launched_nodes(*NODES.values())
    cluster.launch_nodes("--wait")
    cluster.start_load(f"--clients 100 --records {RECORD_COUNT} --rate 1 --listed-share 0 --duration-ms 3000000")
    violations: list[str] = []

    def read_megabytes(role: str, field: str) -> int:
        match = re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{cluster.pids[NODES[role]]}/status").read_text())
        return int(match[1]) * 1024 // 10**6 if match else 0

    def report_phase(name: str, field: str, limits: dict[str, float]) -> None:
        sizes = {role: read_megabytes(role, field) for role in NODES}
        print_log(f"{name}:", ", ".join(f"{role} {sizes[role]} of {limits[role]:.0f} MB" for role in NODES))
        violations.extend(f"{role} ({name})" for role in NODES if sizes[role] > limits[role])
        for node in NODES.values():
            Path(f"/proc/{cluster.pids[node]}/clear_refs").write_text("5")

    def wait_for_clients(version: int) -> None:
        wait_or_fail(lambda: min(map(int, read_series()[-1]["clients_by_version"]), default=0) >= version, 600)

    wait_or_fail(read_series, 90, "the load has not started")
    report_phase("start", "VmHWM", read_bounds(RECORD_COUNT, "updates"))
    final_limits = {role: 1.15 * read_megabytes(role, "VmRSS") for role in NODES}
    for _ in range(7):
        indices = random.sample(range(RECORD_COUNT * 95 // 100), CHANGE_COUNT)
        update = {f"listed-{index}.example": random.randbytes(100).hex() for index in indices}
        version = cluster.publish_records(update, timeout_seconds=600)
    wait_for_clients(version)
    report_phase("seven large updates", "VmHWM", read_bounds(RECORD_COUNT, "updates"))
    time.sleep(40 * TICK_SECONDS)
    report_phase("40 ticks later", "VmRSS", final_limits)
    cluster.stop_launched_nodes("a-store-1")
    cluster.erase_data("a-store-1")
    cluster.launch_nodes("--wait", "--timeout", 600)
    report_phase("refill of another store", "VmHWM", read_bounds(RECORD_COUNT, "updates"))
    cluster.run_node_command("publisher-0", "resize", "--max-records", RECORD_COUNT * 5 // 4)
    wait_for_clients(cluster.get_version("publisher-0"))
    report_phase("resize", "VmHWM", read_bounds(RECORD_COUNT * 5 // 4, "resize"))
    return f"exceeded: {', '.join(violations)}" if violations else ""


run_scenario(measure_memory)
