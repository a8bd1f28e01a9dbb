"""The tick, the stripes and the capacity of a loaded `fleet` cluster change while versions arrive, and one node is killed
while the frontends drain. No answer may be wrong, no change lost and no harmless link refused, 99% of the slots stay on
time, and no worker is added or restarted. --control leaves out the change."""

# cpus: 3
# variant: --node=publisher-0

import json
import subprocess

from harness.load import LookupCluster
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until


def test_profile_change():
    record_count, node = get_option("records", 20_000), get_option("node", "a-worker-0")
    cluster = LookupCluster(
        "--profile fleet --tick-ms 6000 --stripes 1 --clients 600 "
        f"--synthetic {record_count - 1000} --max-records {record_count}"
    )
    client_file = open("cluster/public/client.toml").read()
    load = cluster.start_load(
        f"--clients 500 --records {record_count - 1000} --rate 100 --listed-share 0.03 "
        f"--duration-ms {get_option('duration-ms', 65_000)} --publisher-socket cluster/run/publisher-0.sock "
        "--update-interval-ms 15000 --max-missed-slot-share 0.01 --link-threads 1 --submit-threads 1"
    )
    assert wait_until(lambda: cluster.get_details("b-frontend-1")["confirmed_lease_count"] == 500, 90), "no load"

    options = (
        "" if IS_CONTROL else f"--tick-ms 5000 --stripes {get_option('stripes', 4)} --max-records {2 * record_count}"
    )
    command = f"blindlist resize --dir cluster {options}"
    resize = subprocess.Popen(command.split())
    if not IS_CONTROL:
        is_draining = wait_until(lambda: "group_move" in open("cluster/public/b-topology.toml").read(), 280, 0.01)
        assert is_draining, "the frontends do not drain"
    cluster.kill_nodes(node)
    has_failed = resize.wait() != 0
    run_shell("blindlist cluster start --dir cluster")
    if has_failed:
        assert node == "publisher-0", "the resize has failed"
        run_shell(command)
    print_log("the resize has ended")
    exit_status = load.wait()
    summary = json.load(open("load.json"))
    print_log({key: value for key, value in summary.items() if key != "windows"})
    nodes = json.loads(run_shell("blindlist cluster status --dir cluster --json").stdout)["nodes"]
    restarted = {status["name"] for status in nodes if status["pid"] != cluster.pids[status["name"]]}
    profile = cluster.get_details("a-frontend-0")["link_profile"]
    has_changed = (
        (profile["request_interval_ms"], profile["stripe_count"]) == (5000, get_option("stripes", 4))
        and summary.get("link_profiles") == {"1": {"tick_ms": 5000, "clients": 500}}
        and cluster.get_details("b-store-2")["replica"]["max_records"] == 2 * record_count
        and restarted == {node, *cluster.get_names("frontend")}
    )
    return (
        exit_status != 0
        or summary["wrong_answers"] + summary["harmless_refused"] + summary["unsaved_updates"] > 0
        or has_changed == IS_CONTROL
        or open("cluster/public/client.toml").read() != client_file
        or not wait_until(lambda: cluster.is_ready(*cluster.nodes), 60)
    )


run_scenario(test_profile_change)
