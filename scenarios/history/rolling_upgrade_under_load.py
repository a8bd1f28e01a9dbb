"""A rolling upgrade from dade355c must lose no slot and stop no publication, in any order of the roles.

The programs of dade355c, in BLINDLIST_OLD_BIN, generate and start the cluster, and remain the agent and `load`.
Each step upgrades the nodes that match one pattern of --order, one at a time. The mixed cluster then saves a large
update, a resize and a small update, with the command line of the leader's release. --overlap starts the resize before
the step's restarts, and --rolling-restart leaves those to that command of the new release.
--control restarts the nodes with the old programs.
"""

import json
import os
import re
import signal
import sys
import time
from pathlib import Path

from harness.agent import MonitoredAgent, count_results
from harness.cluster import Cluster
from harness.load import LookupCluster, read_series, stop_load, sum_slots
from harness.network import disable_segmentation_offload
from harness.processes import is_process_running, run_command, select_release, start_process
from harness.records import encode_record_update, find_version
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_or_fail, wait_until

OLD_DIRECTORY = os.environ["BLINDLIST_OLD_BIN"]
NEW_DIRECTORY = OLD_DIRECTORY if IS_CONTROL else "/run/bin"
ORDER = get_option("order", "store-0,store,worker-0|frontend-0,publisher,worker|frontend").split(",")
RECORD_COUNT, CLIENT_COUNT, TICK_SECONDS = 8000, 30, 2
LEDGER_URL = "ledger.test"


def test_upgrade():
    select_release(OLD_DIRECTORY)
    disable_segmentation_offload()
    cluster = Cluster()
    cluster.generate_files(
        *f"--base-port 14000 --no-agent --worker-threads 1 --clients 100 --synthetic {RECORD_COUNT} --max-records 30000".split(),
        *f"--tick-ms {TICK_SECONDS}000 --set generation.freshness_ms=40000 --set generation.publish_interval_ms=20000".split(),
        *f"--set settings.worker_lane_bytes={get_option('lane', 9000)} {get_option('options', '--profile fleet')}".split(),
    )
    cluster.launch_nodes("--timeout", 120, command="cluster up")
    filter_source = cluster.filter_directory if any(cluster.filter_directory.glob("*")) else None
    cluster.filter_source = filter_source  # type: ignore[attr-defined]
    load = LookupCluster.start_load(
        cluster,
        f"--clients {CLIENT_COUNT} --records {RECORD_COUNT} --rate 20 --listed-share 0.1 --duration-ms 7000000 --link-threads 1 --submit-threads 1",
    )
    upgraded, violations, steps_by_version = set(), [], {}

    def get_leader_arguments(command):
        name = wait_or_fail(
            lambda: next((n for n in cluster.get_names("publisher") if cluster.get_details(n).get("is_leader")), None)
        )
        return [
            f"{NEW_DIRECTORY if name in upgraded else OLD_DIRECTORY}/blindlist",
            command,
            "--config",
            cluster.get_config_path(name),
        ]

    def publish_update(count):
        step, start_time = len(steps_by_version) + 1, time.time()
        details = {f"bulk-{index}.test": os.urandom(20).hex() for index in range(count)} | {LEDGER_URL: f"step={step}"}
        Path("update.jsonl").write_bytes(encode_record_update(details))
        result = run_command(*get_leader_arguments("publish"), "--update", "--timeout", 90, "update.jsonl", check=False)
        print_log(f"update of {count}: version {find_version(result)} after {time.time() - start_time:.1f} s")
        if not find_version(result):
            violations.append(f"publish has failed: {result.stderr[-300:]}")
        steps_by_version[find_version(result) or 2**62] = step
        return find_version(result) or 0

    def wait_for_clients(version):
        def has_followed():
            rows = read_series()
            return (
                rows
                and min(map(int, rows[-1]["clients_by_version"] or [0])) >= version
                and rows[-1]["connected_clients"] == CLIENT_COUNT
            )

        if not wait_until(has_followed, 90, 0.5):
            violations.append(f"the clients have not reached version {version}: {read_series()[-1:]}")

    def upgrade_node(name):
        if name in upgraded:
            return
        cluster.send_signal(signal.SIGTERM, name)
        wait_or_fail(lambda: not is_process_running(cluster.pids[name]), 60, f"{name} has not stopped")
        cluster.environments[name] = {"PATH": f"{NEW_DIRECTORY}:{os.environ['PATH']}"}
        cluster.start_node(name)
        upgraded.add(name)
        if not wait_until(lambda: cluster.is_ready(name) and cluster.get_details(name).get("is_voter", True), 90):
            violations.append(f"{name} is not ready: {cluster.get_status(name).get('cause')}")
        time.sleep(6 * TICK_SECONDS if "frontend" in name else 1)

    def restart_nodes(names):
        names = [name for name in names if name not in upgraded]
        result = run_command(
            f"{NEW_DIRECTORY}/blindlist",
            "rolling-restart",
            "--dir",
            cluster.directory,
            "--timeout",
            120,
            *names,
            check=False,
            timeout_seconds=400,
        )
        upgraded.update(names)
        if result.returncode:
            violations.append(f"rolling-restart has failed: {result.stdout[-500:]} {result.stderr[-500:]}")
        for directory in (OLD_DIRECTORY, NEW_DIRECTORY):
            if (
                result := run_command(f"{directory}/blindlist", "status", "--dir", cluster.directory, check=False)
            ).returncode:
                print_log(
                    f"`status` of {directory} has exited with {result.returncode}: {result.stdout} {result.stderr}"
                )

    wait_for_clients(publish_update(0))
    agent = MonitoredAgent(0, cluster.client_file, filter_source)
    wait_or_fail(lambda: agent.check_url(f"http://{LEDGER_URL}/")["status"] == "listed")
    agent.start_checks(lambda _: f"http://{LEDGER_URL}/", 0.5)
    first_index = len(read_series())
    for index, pattern in enumerate(ORDER):
        start_index = len(read_series())

        def start_resize():
            return start_process(
                [*get_leader_arguments("resize"), "--max-records", [20000, 30000][index % 2]], f"resize-{index}.log"
            )

        resize = start_resize() if "--overlap" in sys.argv else None
        if "--rolling-restart" in sys.argv:
            restart_nodes(cluster.get_names(pattern))
        for name in cluster.get_names(pattern):
            upgrade_node(name)
        print_log(f"upgraded {pattern}: {sum_slots(read_series()[start_index:])}")
        wait_for_clients(publish_update(RECORD_COUNT // 4))
        start_time, resize = time.time(), resize or start_resize()
        # A command ends with the process of its publisher.
        if resize.wait(150) and not ("--overlap" in sys.argv and "publisher" in pattern):
            violations.append(f"resize has failed after {pattern}: {Path(f'resize-{index}.log').read_text()[-300:]}")
        print_log(f"resize: {resize.returncode} after {time.time() - start_time:.1f} s")
        wait_for_clients(publish_update(0))
        print_log(
            f"step {pattern}: {sum_slots(read_series()[start_index:])}; not ready: {[n for n in cluster.nodes if not cluster.is_ready(n)]}"
        )
    slots, summary = sum_slots(read_series()[first_index:]), stop_load(load)
    print_log(
        slots,
        {key: summary[key] for key in ("wrong_answers", "stale_versions", "missing_results", "lookups", "refusals")},
        count_results(agent.checks),
    )
    if summary["wrong_answers"] + summary["stale_versions"] + slots["invalid"] or slots["on_time"] < 0.99 * sum(
        slots.values()
    ):
        violations.append(f"slots: {slots}")
    for check in agent.checks:
        step = int(check["matches"][0]["detail"].split("=")[1]) if check["status"] == "listed" else 0
        if check["status"] == "refused" or any(
            (check["version"] >= version) != (step >= saved) for version, saved in steps_by_version.items()
        ):
            violations.append(f"check: {check}")
    lines = {
        (name.split("-")[-2], re.sub(r"\d+", "N", line)[:200])
        for name in cluster.nodes
        for line in cluster.read_log(name).splitlines()
        if re.search("panicked|ERROR|WARN", line)
    }
    for role, line in sorted(lines):
        print_log(role, line)
    violations += [line for _, line in lines if "panicked" in line]
    violations += [
        f"{name} has a frame overflow"
        for name in cluster.nodes
        if cluster.get_details(name).get("frame_overflow_count")
    ]
    return bool(violations), json.dumps(violations)[:3000]


run_scenario(test_upgrade, 900)
