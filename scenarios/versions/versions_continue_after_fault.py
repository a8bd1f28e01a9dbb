"""A loaded `fleet` cluster with its default publishers keeps one fault for longer than the freshness bound, and nobody acts.
A version must be saved within 30 s and then whenever one is published, no check may be refused or wrong, and 99% of the
slots stay on time. --fault selects it, and --control leaves it out:

leader_host   The leader dies with its prefilter files. A new client starts from a standby's, and the old leader returns.
store_restart One store dies and another of its operator restarts, beside a dead standby.
operator_link The operators' stores are cut off from each other while a version is staged.
stalled_disk  No fsync of the leader returns."""

# cpus: 2
# variant: --fault=store_restart
# variant: --fault=operator_link
# variant: --fault=stalled_disk

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness.agent import count_results, wait_for_agents
from harness.disks import preload_stalling_fsync, stall_fsync
from harness.load import LookupCluster
from harness.network import get_cut_rules, set_firewall_rules
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until

FAULT = get_option("fault", "leader_host")
FRESHNESS_SECONDS = 40


def configure_hosts(cluster: LookupCluster) -> None:
    """Gives each publisher its own prefilter directory, as on separate hosts."""
    for name in cluster.get_names("publisher"):
        path = Path(f"cluster/nodes/{name}/config.toml")
        path.write_text(path.read_text().replace("../../filters", f"../../filters-{name}"))
    if FAULT == "stalled_disk":
        preload_stalling_fsync()


def start_publication(host: str) -> subprocess.Popen:
    Path(f"{host}.txt").write_text(f"{host}\n")
    command = f"blindlist publish --dir cluster --update --timeout 45 {host}.txt"
    return subprocess.Popen(command.split(), stdout=subprocess.DEVNULL)


def list_leaders(cluster: LookupCluster) -> list[str]:
    return [name for name in cluster.get_names("publisher") if cluster.get_details(name).get("is_leader")]


def get_saved_version(cluster: LookupCluster) -> int:
    return min(cluster.get_status(name).get("version", 0) for name in ("a-store-2", "b-store-2"))


def inject_fault(cluster: LookupCluster, leader: str, standby: str) -> None:
    if FAULT == "leader_host":
        cluster.kill_nodes(leader)
        for directory in (f"cluster/filters-{leader}", f"cluster/data/{leader}"):
            shutil.rmtree(directory)
        return
    if FAULT == "store_restart":
        cluster.kill_nodes("a-store-0", "a-store-1", standby)
        cluster.start_nodes("a-store-1")
    if FAULT == "stalled_disk":
        stall_fsync(cluster.pids[leader])
    version, publication = get_saved_version(cluster), start_publication("in-flight.test")
    if FAULT == "operator_link":

        def has_started() -> bool:
            details = cluster.get_details("a-store-2")
            return details["replica"]["staged_version"] or details["saved_version"] > version

        assert wait_until(has_started, 30, 0.002), "no version was staged"
        set_firewall_rules(*get_cut_rules(cluster.get_ports("a-store"), cluster.get_ports("b-store")))
    publication.wait()


def test_fault() -> bool:
    cluster = LookupCluster(
        f"--profile fleet --tick-ms 5000 --clients 300 --synthetic 1000 --max-records 4000 "
        f"--set generation.freshness_ms={FRESHNESS_SECONDS}000 --set generation.publish_interval_ms=20000",
        configure_hosts,
        has_standbys=True,
    )
    os.environ.pop("LD_PRELOAD", None)
    [leader] = list_leaders(cluster)
    # Publishers succeed each other by index, so the clients' files are those of one that never leads.
    successor, standby = (f"publisher-{(int(leader[-1]) + rank) % 3}" for rank in (1, 2))
    cluster.filter_source = f"cluster/filters-{standby}"
    load = cluster.start_load(
        "--clients 250 --records 1000 --rate 50 --listed-share 0.03 --duration-ms 55000 --max-missed-slot-share 0.01 "
        "--link-threads 1 --submit-threads 1"
    )
    agent = cluster.add_agent()
    wait_for_agents([agent], 60)
    agent.start_checks(lambda index: f"http://harmless-{index}.test/", 0.2)
    failures, fault_time, version = [], time.time(), get_saved_version(cluster)
    if not IS_CONTROL:
        inject_fault(cluster, leader, successor if FAULT == "store_restart" else standby)
    if not wait_until(lambda: get_saved_version(cluster) > version, fault_time + 30 - time.time()):
        failures.append("no version within 30 s")
    print_log(f"the first version after the fault took {time.time() - fault_time:.1f} s")
    new_agent, hosts = cluster.add_agent(), []
    while time.time() < fault_time + FRESHNESS_SECONDS + 5:
        hosts.append(f"during-fault-{len(hosts)}.test")
        if start_publication(hosts[-1]).wait() != 0:
            failures.append(f"{hosts[-1]} was not saved")
        time.sleep(6)
    version = get_saved_version(cluster)
    for client in (agent, new_agent):
        if not wait_until(lambda: client.check_url(f"http://{hosts[-1]}/")["status"] == "listed", 40):
            failures.append(f"{client.name} does not list {hosts[-1]}")
    if not wait_until(lambda: (cluster.get_details(standby)["filter_file_version"] or 0) >= version, 30):
        failures.append(f"{standby} lacks the prefilter files of version {version}")
    if FAULT == "stalled_disk" and not IS_CONTROL and cluster.get_status(leader).get("cause") != "disk_stalled":
        failures.append(f"{leader} does not report its disk")
    if FAULT == "leader_host" and not IS_CONTROL:
        run_shell(f"blindlist cluster start --dir cluster --wait --timeout 60 {leader}")
        if list_leaders(cluster) != [successor]:
            failures.append(f"the leaders are {list_leaders(cluster)} after the return of {leader}")
    agent.is_checking = False
    if set(count_results(agent.checks)) != {"not_listed"}:
        failures.append(f"harmless links: {count_results(agent.checks)}")
    exit_status, summary = load.wait(), json.load(open("load.json"))
    if exit_status != 0 or summary["wrong_answers"] + summary["harmless_refused"] > 0:
        failures.append(f"load: { {key: value for key, value in summary.items() if key != 'windows'} }")
    print_log(f"{len(agent.checks)} checks, {len(hosts)} publications; failures: {failures}")
    return bool(failures)


run_scenario(test_fault)
