"""The table of a loaded `fleet` cluster doubles while versions arrive, and one node is killed at some step of the resize.
No answer may be wrong, no change lost and no harmless link refused, and 99% of the slots stay on time.
--control leaves out the resize."""

# cpus: 3
# variant: --node=publisher-0 --step=proposed
# variant: --node=a-store-0 --step=proposed
# variant: --node=a-worker-0 --step=saved
# variant: --node=b-frontend-1 --step=saved

import json
import subprocess
import time

from harness.load import LookupCluster
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until


def test_resize():
    record_count, node = get_option("records", 100_000), get_option("node", "")
    cluster = LookupCluster(
        f"--profile fleet --tick-ms 5000 --clients 600 --synthetic {record_count - 1000} --max-records {record_count}"
    )
    process_ids = dict(cluster.pids)
    load = cluster.start_load(
        f"--clients 500 --records {record_count - 1000} --rate 200 --listed-share 0.03 --duration-ms 75000 "
        "--publisher-socket cluster/run/publisher-0.sock --update-interval-ms 15000 --max-missed-slot-share 0.01 "
        "--link-threads 1 --submit-threads 1"
    )
    first_version = cluster.get_status("b-store-2")["version"]
    assert wait_until(lambda: cluster.get_status("b-store-2")["version"] > first_version, 90), "no update was saved"

    def get_replica():
        return cluster.get_details("b-store-2")["replica"]

    max_records = record_count * (1 if IS_CONTROL else 2)
    command = f"blindlist resize --config cluster/nodes/publisher-0/config.toml --max-records {max_records}"
    version = cluster.get_status("b-store-2")["version"]
    resize = subprocess.Popen(command.split())
    if node:
        has_reached_step = {
            "proposed": lambda: get_replica()["staged_version"] or cluster.get_status("b-store-2")["version"] > version,
            "saved": lambda: get_replica()["max_records"] == max_records,
        }[get_option("step", "")]
        assert wait_until(has_reached_step, 60, 0.005), "the resize has not started"
        cluster.kill_nodes(node)
        time.sleep(3)
        cluster.start_nodes(node)
    if resize.wait() != 0:
        assert node == "publisher-0" and wait_until(lambda: cluster.is_ready(node), 30), "the resize has failed"
        run_shell(command)
    exit_status = load.wait()
    summary = json.load(open("load.json"))
    print_log({key: value for key, value in summary.items() if key != "windows"})
    restarted = [name for name, pid in cluster.pids.items() if pid != process_ids[name]]
    return (
        exit_status != 0
        or summary["wrong_answers"] + summary["harmless_refused"] + summary["unsaved_updates"] > 0
        or get_replica()["max_records"] != max_records
        or not cluster.is_ready(*cluster.nodes)
        or restarted != [node] * bool(node)
    )


run_scenario(test_resize)
