"""A `fleet` deployment that the commands of docs/operations.md create and change, with a loopback address per host."""

import contextlib
import csv
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
import urllib.request
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import model
from processes import log_event, run_shell, wait_until

PARTIES = ["publisher", "a", "b"]
# The padding of the planned lanes takes most of a small deployment's CPU time. These slow only transfers.
NARROW_LANES = {
    "publisher_lane_bytes": 6000,
    "replication_lane_bytes": 4000,
    "worker_lane_bytes": 8000,
    "frontend_lane_bytes": 2000,
}
STALL_LIBRARY = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(100000);
    return syscall(SYS_fsync, descriptor);
}
"""


@dataclass
class Settings:
    tick_seconds: int = 5
    freshness_seconds: int = 60
    update_seconds: int = 20
    session_count: int = 600
    planned_clients: int = 700
    max_records: int = 20_000
    patched_nodes: str = "^$"
    # This many sessions check a new listed URL in every tick, and the others none. With 0, all check mixed URLs.
    busy_session_count: int = 0


def get_party(name: str) -> str:
    return name.split("-")[0]


def get_config_path(name: str) -> str:
    return f"{get_party(name)}/g1/nodes/{name}/config.toml"


def get_data_path(name: str) -> Path:
    return Path(f"{get_party(name)}/data/g1/{name}")


def get_pid_path(name: str) -> Path:
    return Path(f"{get_party(name)}/run/g1/{name}.pid")


class Deployment:
    def __init__(self, settings: Settings) -> None:
        self.settings, self.is_stopped, self.publication_lock = settings, False, threading.RLock()
        # `listed_step` differs from the highest step after a restore.
        self.step, self.listed_step, self.publication_time = 0, 0, time.time()
        self.saved_versions: set[int] = set()
        os.environ |= {"PATCHED_NODES": settings.patched_nodes, "REHEARSAL_ROOT": str(Path.cwd())}
        subprocess.run("ip link set lo up".split(), check=True)
        subprocess.run("cc -shared -fPIC -xc -o stall.so -".split(), input=STALL_LIBRARY, text=True, check=True)
        rows = model.list_upserts(model.STABLE_RECORDS | model.get_step_records(0))
        Path("list.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
        run_shell(
            f"mkdir attacks stalls; blindlist plan --zones 3 --machines 3 --machine-cpus 1 --scan-rate {max(0.0004, settings.planned_clients / settings.tick_seconds / 400_000)} --output plan "
            f"--clients {settings.planned_clients} --records {settings.max_records} --tick-ms {1000 * settings.tick_seconds}"
        )
        spec = {
            "freshness_ms": 1000 * settings.freshness_seconds,
            "publish_interval_ms": 500 * settings.freshness_seconds,
        }
        for key, value in (NARROW_LANES | spec).items():
            run_shell(f"grep -q '^{key} =' plan/spec.toml; sed -i 's/^{key} = .*/{key} = {value}/' plan/spec.toml")
        run_shell("run_section 'Create the sites'")
        self.create_feeds()
        run_shell("run_section 'Sign the first version'; run_section 'Start the servers'")
        log_event("settings", **asdict(settings))
        self.run_at_leader(f"allow {model.ALLOWED_HOST}", must_succeed=True)
        assert wait_until(lambda: "feed-19" in self.run_at_leader("search feed-19.test").stdout, 60, 1) is not None
        self.publish_step()

    def create_feeds(self) -> None:
        """Gives each publisher a feed directory. The standbys' file is an old copy with a later modification time."""
        with open("publisher/g1/site.toml", "a") as file:
            file.write('\n[publisher]\nfeed_directory = "/proc/self/cwd/feeds"\n')
        run_shell("blindlist init push --dir publisher/g1")
        for index in range(3):
            directory = Path(f"publisher/g1/nodes/publisher-{index}/feeds")
            directory.mkdir(exist_ok=True)
            hosts = [model.OLD_FEED_HOST, *model.FEED_HOSTS[:-2]] if index else model.FEED_HOSTS
            (directory / "feed.txt").write_text("\n".join(hosts) + "\n")

    def read_sockets(self, pattern: str = "") -> list[dict[str, str]]:
        texts = [Path(f"{party}/g1/firewall.csv").read_text() for party in PARTIES]
        rows = [row for text in texts for row in csv.DictReader(text.splitlines())]
        return [row for row in rows if row["protocol"] == "udp" and re.search(pattern, row["node"])]

    def list_names(self, pattern: str = "") -> list[str]:
        return sorted({row["node"] for row in self.read_sockets(pattern)})

    def get_host_pattern(self, *hosts: str) -> str:
        return "|".join(f"{row['node']}$" for row in self.read_sockets() if row["host"] in hosts)

    def format_cut(self, sender_pattern: str, receiver_pattern: str) -> str:
        """Returns the nftables expression for the datagrams from one set of nodes to another."""
        senders, receivers = (
            ", ".join(f"{row['address']} . {row['port']}" for row in self.read_sockets(pattern))
            for pattern in (sender_pattern, receiver_pattern)
        )
        sender_match = f"ip saddr . udp sport {{ {senders} }} " if sender_pattern else ""
        return sender_match + (f"ip daddr . udp dport {{ {receivers} }}" if receiver_pattern else "")

    def get_management_address(self, name: str) -> str:
        return str(tomllib.loads(Path(get_config_path(name)).read_text())["management_address"])

    def get_status(self, name: str) -> Any:
        try:
            return json.load(urllib.request.urlopen(f"http://{self.get_management_address(name)}/status", timeout=0.7))
        except (OSError, ValueError):
            return {}

    def list_causes(self) -> dict[str, str]:
        statuses = {name: self.get_status(name) for name in self.list_names()}
        return {name: status.get("cause", "down") for name, status in statuses.items() if not status.get("is_ready")}

    def find_leader(self) -> str | None:
        details = {name: self.get_status(name).get("details", {}) for name in self.list_names("publisher")}
        leaders = [name for name in details if details[name].get("is_leader")]
        return max(leaders, key=lambda name: details[name]["epoch"], default=None)

    def get_leader(self) -> str:
        wait_until(self.find_leader, 60)
        assert (leader := self.find_leader()), "no publisher leads"
        return leader

    def run_at_leader(self, arguments: str, must_succeed: bool = False) -> subprocess.CompletedProcess[str]:
        """Waits for an election, because a command that writes at a standby would make that the leader."""
        wait_until(self.find_leader, 10)
        leader = self.find_leader() or "publisher-0"
        return run_shell(f"timeout 150 blindlist {arguments} --config {get_config_path(leader)}", must_succeed)

    def start_nodes(self, pattern: str) -> None:
        run_shell("\n".join(f"start_nodes {get_party(name)} {name}" for name in self.list_names(pattern)))

    def signal_nodes(self, pattern: str, number: signal.Signals = signal.SIGKILL) -> None:
        names, pids = self.list_names(pattern), []
        log_event("signal", signal=number.name, nodes=names)
        for name in names:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                pids.append(int(get_pid_path(name).read_text()))
                if number == signal.SIGKILL:
                    get_pid_path(name).unlink()
                os.kill(pids[-1], number)
        if number == signal.SIGKILL:
            wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids), 10, 0.01)

    def set_node_files(self, directory: str, pattern: str, text: str = "") -> None:
        """Gives exactly the nodes of `pattern` a file in `directory`, which is attacks or stalls."""
        log_event(directory, nodes=self.list_names(pattern), text=text)
        for name in self.list_names():
            Path(directory, name).unlink(missing_ok=True)
            if re.search(pattern, name):
                Path(directory, name).write_text(text)

    def copy_disks(self, pattern: str) -> None:
        """Pauses the nodes meanwhile, so that each copy is the state of one instant."""
        self.signal_nodes(pattern, signal.SIGSTOP)
        for name in self.list_names(pattern):
            shutil.rmtree(f"copies/{name}", ignore_errors=True)
            if (get_data_path(name) / "data").exists():
                shutil.copytree(get_data_path(name) / "data", f"copies/{name}")
        self.signal_nodes(pattern, signal.SIGCONT)

    def replace_disks(self, pattern: str, uses_copy: bool) -> None:
        self.signal_nodes(pattern)
        for name in self.list_names(pattern):
            shutil.rmtree(get_data_path(name) / "data", ignore_errors=True)
            if uses_copy and Path(f"copies/{name}").exists():
                shutil.copytree(f"copies/{name}", get_data_path(name) / "data")
        log_event("disks", nodes=self.list_names(pattern), uses_copy=uses_copy)
        self.start_nodes(pattern)

    def publish_step(self) -> None:
        """Repeats the next update until it is confirmed."""
        with self.publication_lock:
            step, start = self.step + 1, time.time()
            changes = model.list_changes(self.listed_step, step)
            Path("update.jsonl").write_text("".join(json.dumps(change) + "\n" for change in changes))
            log_event("publish", step=step)
            while (result := self.run_at_leader("publish --update --timeout 15 update.jsonl")).returncode:
                log_event("publish_error", step=step, message=result.stderr[-200:])
                if self.is_stopped:
                    return
                time.sleep(1)
            self.step, self.listed_step, self.publication_time = step, step, time.time()
            version = json.loads(result.stdout)["version"]
            self.saved_versions.add(version)
            log_event("saved", step=step, version=version, start=start)

    def publish_periodically(self) -> None:
        while not self.is_stopped:
            with self.publication_lock:
                if time.time() - self.publication_time > self.settings.update_seconds and not self.is_stopped:
                    self.publish_step()
            time.sleep(0.5)

    def watch_versions(self) -> None:
        """Records when a store of the correct operator first reports each version as saved."""
        # A store that refills also reports the versions that precede the model.
        seen = set(range(min(self.saved_versions)))
        while not self.is_stopped:
            for version in {self.get_status(f"a-store-{index}").get("version") for index in range(3)} - seen - {None}:
                log_event("seen", version=version)
                seen.add(version)
                self.saved_versions.add(version)
            time.sleep(0.5)

    def sample_nodes(self) -> None:
        while not self.is_stopped:
            log_event(
                "sample",
                statuses={name: self.get_status(name) for name in self.list_names()},
                sockets=self.read_sockets(),
            )
            time.sleep(5)

    def export_versions(self) -> None:
        """Exports the versions of the current history from all stores, and records the step that each one holds."""
        newest = max(self.get_status(name).get("version") or 0 for name in self.list_names("a-store"))
        steps = {compute_export_digest(step): step for step in range(self.step + 2)}
        for version in range(min(self.saved_versions), max(newest, *self.saved_versions) + 1):
            for name in self.list_names("store"):
                command = f"blindlist export --config {get_config_path(name)} --version {version}"
                result = subprocess.run(command.split(), capture_output=True)
                step = steps.get(compute_digest(result.stdout.splitlines()))
                log_event("export", store=name, version=version, step=step, message=result.stderr.decode()[-200:])


def compute_digest(lines: list[bytes]) -> bytes:
    return hashlib.sha256(b"\n".join(sorted(lines))).digest()


def format_export_lines(records: model.Records) -> list[bytes]:
    return [
        f'{{"hash":"{hashlib.sha256(name.encode()).hexdigest()}","threat_type":"{kind}","detail":"{detail}"}}'.encode()
        for name, (kind, detail) in records.items()
    ]


CONSTANT_EXPORT_LINES = format_export_lines(model.STABLE_RECORDS | model.FEED_RECORDS)


def compute_export_digest(step: int) -> bytes:
    return compute_digest(CONSTANT_EXPORT_LINES + format_export_lines(model.get_step_records(step)))
