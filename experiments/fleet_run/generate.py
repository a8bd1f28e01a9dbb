#!/usr/bin/env python3
"""Creates a cluster directory for separate machines from the output of `plan --zones 3`. See README.md."""

import argparse
import json
import re
import subprocess
import tomllib
from pathlib import Path
from typing import Any

# The largest datagrams for an MTU of 9,000 within an operator, and of 1,500 between the parties.
OPERATOR_DATAGRAM_SIZE, REPLICATION_DATAGRAM_SIZE = 8972, 1400
OPERATORS = ["a", "b"]

Hosts = dict[str, dict[str, Any]]


def separate_stores(hosts: Hosts) -> None:
    """Moves each store to a host of its own name, in the same zone."""
    for host in list(hosts.values()):
        for store in [name for name in host["processes"] if "-store-" in name]:
            host["processes"].remove(store)
            hosts[store] = {"zone": host["zone"], "processes": [store]}


def format_placement(hosts: Hosts, addresses: dict[str, str]) -> str:
    lines = ["expose_management = true"]
    for name, host in hosts.items():
        fields = {**host, "address": addresses[name]}
        lines += [f"[hosts.{name}]", *(f"{key} = {json.dumps(value)}" for key, value in fields.items())]
    return "\n".join(lines) + "\n"


def withhold_worker(topology_path: Path, worker_index: int) -> None:
    """Removes a worker from the topology, and keeps the whole one in a file with the suffix `.grown`."""
    topology = topology_path.read_text()
    topology_path.with_suffix(".grown").write_text(topology)
    reduced, count = re.subn(rf"\[\[cells\.workers\]\]\nindex = {worker_index}\n.*\n", "", topology)
    if count != 1:
        raise ValueError(f"{topology_path} has {count} workers with index {worker_index}; expected 1")
    topology_path.write_text(reduced)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Further options go to `cluster generate`.")
    parser.add_argument("--binary", required=True)
    parser.add_argument("--plan", type=Path, required=True, help="the --output directory of `plan`")
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--records", required=True)
    parser.add_argument("--addresses", type=Path, required=True, help="lines with an address and a host's name")
    options, generate_arguments = parser.parse_known_args()
    addresses = {name: address for address, name in map(str.split, options.addresses.read_text().splitlines())}
    hosts = tomllib.loads((options.plan / "placement.toml").read_text())["hosts"]
    worker_count = tomllib.loads((options.plan / "spec.toml").read_text())["settings"]["pool_workers"]
    separate_stores(hosts)
    thread_count = next(iter(hosts.values()))["worker_threads"]
    for operator in OPERATORS:
        processes = [f"{operator}-worker-{worker_count}"]
        hosts[f"{operator}-added"] = {"zone": "zone-added", "worker_threads": thread_count, "processes": processes}
    placement_path = options.plan / "addressed-placement.toml"
    placement_path.write_text(format_placement(hosts, addresses))
    command = [options.binary, "cluster", "generate", "--dir", options.dir, "--spec", options.plan / "spec.toml"]
    command += ["--placement", placement_path, "--base-port", "7000", "--synthetic", options.records]
    command += ["--max-records", options.records, "--set", f"settings.datagram_size={OPERATOR_DATAGRAM_SIZE}"]
    command += ["--profile", "fleet", "--details", "full", "--set", f"settings.pool_workers={worker_count + 1}"]
    subprocess.run(command + generate_arguments, check=True)
    replication_path = options.dir / "public" / "replication.toml"
    setting = f"datagram_size = {REPLICATION_DATAGRAM_SIZE}"
    replication_path.write_text(re.sub(r"datagram_size = \d+", setting, replication_path.read_text()))
    for operator in OPERATORS:
        withhold_worker(options.dir / "public" / f"{operator}-topology.toml", worker_count)


if __name__ == "__main__":
    main()
