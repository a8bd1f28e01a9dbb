"""The processes of a recorded deployment, and their faults."""

import contextlib
import glob
import os
import random
import re
import signal
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from harness.disks import erase_directory, fill_disk, mount_tmpfs
from harness.network import JsonObject, disable_segmentation_offload, fetch_status, set_firewall_rules
from harness.processes import is_process_running, run_command, signal_processes
from harness.recording.agent import RecordedAgent
from harness.recording.entries import (
    Record,
    format_entry,
    get_static_records,
)
from harness.scenario import print_log, wait_until
from harness.sites import (
    create_plan,
    create_sites,
    get_host_directory,
    read_management_address,
    run_site_shell,
    start_servers,
)

RECORD_LISTS = "faults checks publications exports statuses protection_events load_phases restores revocations searches expectations writes profile_changes".split()


class FaultInjector:
    """Three parties with three hosts per operator. self.record is everything that the checker may use, besides the captures."""

    def __init__(
        self,
        plan_options: str,
        tmpfs_size: str | None = None,
        max_records: int = 20000,
        publisher_count: int = 1,
        **spec_fields: object,
    ) -> None:
        disable_segmentation_offload()
        run_site_shell("""ip address add 10.77.0.1/16 dev lo; ip link add clients address 02:00:00:00:00:01 type bridge
            ip address add 10.78.0.1/16 dev clients; ip link set clients up gso_max_segs 1""")
        self.spec = create_plan(f"--publishers {publisher_count} --records {max_records} {plan_options}", spec_fields)
        self.tick_seconds: float = self.spec["generation"]["request_interval_ms"] / 1000
        self.freshness_seconds: float = self.spec["generation"]["freshness_ms"] / 1000
        first_records: dict[str, Record] = get_static_records() | {"step.test/": ["other", "0"]}
        create_sites(
            "".join(format_entry(*item, False) for item in first_records.items()).encode(),
            "10.77",
            "sed -i 's/^expose_management = false/expose_management = true/' $party/$site/site.toml",
        )
        self.nodes: dict[str, JsonObject] = {}
        self.agents: dict[str, RecordedAgent] = {}
        for party in ("publisher", "a", "b"):
            run_site_shell(f"blindlist init push --dir {party}/g1")
            for name in run_site_shell(f"blindlist init nodes --dir {party}/g1").stdout.split():
                self.nodes[name] = {
                    "party": party,
                    "role": name.split("-")[-2],
                    "data": f"{get_host_directory(name)}/data/g1/{name}/data",
                    "config": f"{get_host_directory(name)}/g1/nodes/{name}/config.toml",
                    "addresses": [],
                }
                if tmpfs_size and self.nodes[name]["role"] != "frontend":
                    mount_tmpfs(self.nodes[name]["data"], tmpfs_size)
        start_servers()
        sockets = run_command("ss", "-Hulpn").stdout.splitlines()
        for name, node in self.nodes.items():
            node["addresses"] = [line.split()[3] for line in sockets if f"pid={self.get_pid(name)}," in line]
            node["management"] = read_management_address(node["config"])
        self.record: JsonObject = {"spec": self.spec, "nodes": self.nodes, "agents": {}, "steps": [{}]}
        self.record |= {name: [] for name in RECORD_LISTS}
        self.random = random.Random(os.environ.get("SEED", "1"))
        self.rules: dict[object, list[str]] = {}
        self.lock, self.start_time = threading.Lock(), time.time()

    def get_names(self, pattern: str) -> list[str]:
        return [name for name in self.nodes if re.search(pattern, name)]

    def get_pid(self, name: str) -> int:
        """Returns 0 for a node that the runbook has stopped."""
        if name in self.agents:
            return self.agents[name].process.pid
        with contextlib.suppress(OSError, ValueError):
            return int(Path(f"{self.nodes[name]['party']}/run/g1/{name}.pid").read_text())
        return 0

    def get_status(self, name: str) -> JsonObject:
        return fetch_status((self.nodes.get(name) or self.record["agents"][name])["management"], 1)

    def send_signal(self, names: Iterable[str], signal_number: int) -> None:
        signal_processes(list(map(self.get_pid, names)), signal_number)

    def kill_processes(self, *names: str) -> None:
        self.send_signal(names, signal.SIGKILL)
        assert wait_until(lambda: not any(is_process_running(self.get_pid(name)) for name in names), 10, 0.01)

    def start_processes(self, *names: str) -> None:
        for name in names:
            if name in self.agents:
                self.agents[name].start_process()
            else:
                run_site_shell(f"start_nodes {self.nodes[name]['party']} {name}")

    def expect(self, promise: str, is_met: object, text: str) -> None:
        """Records the outcome of a condition that only the scenario can state, such as a recovery."""
        self.record["expectations"].append(
            {"promise": promise, "is_met": bool(is_met), "text": text, "time": time.time()}
        )
        if not is_met:
            print_log(f"NOT MET: {promise} {text}")

    def wait_for_nodes(self, timeout_seconds: int = 60) -> bool:
        return all(
            run_site_shell(f"blindlist status --dir {party}/g1 --wait {timeout_seconds}", False).returncode == 0
            for party in ("publisher", "a", "b")
        )

    def wait_for_agents(self, timeout_seconds: float) -> bool:
        return wait_until(lambda: all(agent.is_answering() for agent in self.agents.values()), timeout_seconds)

    @contextlib.contextmanager
    def record_fault(self, kind: str, names: Iterable[str], is_tolerated: bool = False) -> Iterator[JsonObject]:
        """is_tolerated states that the fault is within the redundancy, so that no check of a healthy agent may be refused."""
        fault: JsonObject = {
            "kind": kind,
            "names": list(names),
            "start": time.time(),
            "end": float("inf"),
            "is_tolerated": is_tolerated,
        }
        self.record["faults"].append(fault)
        print_log(f"{kind} {' '.join(names)}")
        yield fault
        fault["end"] = time.time()

    def set_rules(self, key: object, rules: list[str]) -> None:
        with self.lock:
            self.rules[key] = rules
            set_firewall_rules(*(rule for rule_list in self.rules.values() for rule in rule_list))

    def get_data_directory(self, name: str) -> str:
        return f"{name}/state" if name in self.agents else self.nodes[name]["data"]

    def wipe_disk(self, name: str) -> None:
        erase_directory(self.get_data_directory(name))

    def corrupt_files(self, name: str) -> None:
        for path in glob.glob(self.get_data_directory(name) + "/**", recursive=True):
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                if (size := os.path.getsize(path)) and self.random.random() < 0.5:
                    offset = self.random.randrange(size)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x10]), offset)

    def inject_fault(self, kind: str, names: Sequence[str], seconds: float, is_tolerated: bool = False) -> None:
        """Kinds: kill, pause, cut, cut_inbound, cut_outbound, wipe, old_disk, corrupt, corrupt_live, delete_live, full_disk."""
        if kind == "old_disk":
            for name in names:
                run_command("rm", "-rf", f"old-{name}")
                run_command("cp", "-a", self.get_data_directory(name), f"old-{name}", check=False)
            time.sleep(seconds)
        with self.record_fault(kind, names, is_tolerated) as fault:
            if kind in ("kill", "wipe", "old_disk", "corrupt"):
                self.kill_processes(*names)
                for name in names:
                    if kind in ("wipe", "old_disk"):
                        self.wipe_disk(name)
                    if kind == "old_disk":
                        run_command("cp", "-a", f"old-{name}/.", self.get_data_directory(name), check=False)
                    if kind == "corrupt":
                        self.corrupt_files(name)
                time.sleep(0 if kind == "old_disk" else seconds)
                self.start_processes(*names)
            elif kind == "pause":
                self.send_signal(names, signal.SIGSTOP)
                time.sleep(seconds)
                self.send_signal(names, signal.SIGCONT)
            elif kind in ("cut", "cut_inbound", "cut_outbound"):
                rules: list[str] = []
                for name in names:
                    if name in self.agents:
                        self.agents[name].set_rules(["ip saddr 10.77.0.0/16 drop"] * (kind != "cut_outbound"))
                        rules += [f"ip saddr {self.agents[name].ip} ip daddr 10.77.0.0/16 drop"] * (
                            kind != "cut_inbound"
                        )
                    for ip, port in (address.split(":") for address in self.nodes.get(name, {}).get("addresses", [])):
                        rules += [
                            f"ip daddr {ip} meta l4proto {{ tcp, udp }} th dport {port} ip saddr 10.78.0.0/16 drop",
                            f"ip daddr {ip} udp dport {port} drop",
                        ] * (kind != "cut_outbound")
                        rules += [f"ip saddr {ip} udp sport {port} drop"] * (kind != "cut_inbound")
                self.set_rules(id(fault), rules)
                time.sleep(seconds)
                self.set_rules(id(fault), [])
                for name in set(names) & set(self.agents):
                    self.agents[name].set_rules([])
            elif kind == "full_disk":
                filler_paths = [fill_disk(self.get_data_directory(name)) for name in names]
                time.sleep(seconds)
                for path in filler_paths:
                    path.unlink(missing_ok=True)
            else:
                for name in names:
                    {"corrupt_live": self.corrupt_files, "delete_live": self.wipe_disk}[kind](name)
                time.sleep(seconds)
