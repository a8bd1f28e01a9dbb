"""A cluster of `blindlist cluster`."""

import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
import tomllib
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from harness.disks import erase_directory
from harness.network import JsonObject, fetch_status
from harness.processes import (
    COMMAND_TIMEOUT_SECONDS,
    Process,
    Result,
    StrPath,
    is_process_running,
    run_command,
    signal_processes,
    start_process,
)
from harness.records import encode_record_update, encode_url_update, find_version
from harness.scenario import require, wait_or_fail, wait_until


class Cluster:
    """`launch_nodes` starts nodes through `blindlist cluster`, and `start_nodes` with the systemd unit's command line."""

    def __init__(self, directory: StrPath = "cluster") -> None:
        self.directory = Path(directory).absolute()
        self.client_file, self.filter_directory = self.directory / "public" / "client.toml", self.directory / "filters"
        # The entries of cluster.toml, by name.
        self.nodes: dict[str, JsonObject] = {}
        # As of each node's last start or `refresh_pids`.
        self.pids: dict[str, int] = {}
        # The nodes of `start_nodes` that `kill_nodes` has not ended.
        self.processes: dict[str, Process] = {}
        # For each node, the variables that `start_nodes` adds.
        self.environments: dict[str, dict[str, str]] = {}

    def run_command(
        self, command: str, *arguments: object, check: bool = True, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
    ) -> Result:
        words = ["blindlist", *command.split(), "--dir", self.directory, *arguments]
        return run_command(*words, check=check, timeout_seconds=timeout_seconds)

    def run_node_command(self, name: str, command: str, *arguments: object, check: bool = True) -> Result:
        return run_command(
            "blindlist", *command.split(), "--config", self.get_config_path(name), *arguments, check=check
        )

    def generate_files(self, *options: object) -> None:
        self.run_command("cluster generate", *options)
        for name in ("logs", "run"):
            (self.directory / name).mkdir(exist_ok=True)
        entries = tomllib.loads((self.directory / "cluster.toml").read_text())["processes"]
        self.nodes = {entry["name"]: entry for entry in entries}

    def get_names(self, pattern: str) -> list[str]:
        return [name for name in self.nodes if re.search(pattern, name)]

    def get_ports(self, pattern: str, index: int | None = None) -> list[int]:
        """A frontend's port at index 0 serves the clients, and the one at index 1 its operator's links."""
        groups = [self.nodes[name]["addresses"] for name in self.get_names(pattern)]
        addresses = [address for group in groups for address in (group if index is None else group[index : index + 1])]
        return [int(address.split(":")[1]) for address in addresses]

    def get_config_path(self, name: str) -> Path:
        return self.directory / "nodes" / name / "config.toml"

    def edit_config(self, name: str, edit_text: Callable[[str], str]) -> None:
        path = self.get_config_path(name)
        path.write_text(edit_text(path.read_text()))

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text()

    def get_status(self, name: str) -> JsonObject:
        """Returns an empty object if the node does not respond."""
        return fetch_status(self.nodes[name]["management_address"])

    def get_details(self, name: str) -> JsonObject:
        return dict(self.get_status(name).get("details", {}))

    def get_version(self, name: str) -> int:
        return self.get_status(name).get("version") or 0

    def is_ready(self, *names: str) -> bool:
        return all(self.get_status(name).get("is_ready") for name in names)

    def wait_until_ready(self, names: Sequence[str] = ()) -> None:
        """By default it waits for the nodes of `start_nodes`."""
        for name in names or list(self.processes):
            wait_or_fail(lambda: self.is_ready(name), 60, f"{name} is not ready")

    def get_launcher_status(self) -> JsonObject:
        return dict(json.loads(self.run_command("cluster status", "--json", check=False).stdout))

    def get_launcher_nodes(self) -> dict[str, JsonObject]:
        return {node["name"]: node for node in self.get_launcher_status()["nodes"]}

    def list_nodes(self, role: str) -> list[JsonObject]:
        return [node for node in self.get_launcher_nodes().values() if node["role"] == role]

    def refresh_pids(self) -> None:
        self.pids |= {name: node["pid"] for name, node in self.get_launcher_nodes().items() if node["pid"]}

    def launch_nodes(self, *arguments: object, command: str = "cluster start") -> Result:
        result = self.run_command(command, *arguments, timeout_seconds=200)
        self.refresh_pids()
        return result

    def stop_launched_nodes(self, *names: str) -> None:
        """Kills the nodes, and returns once `launch_nodes` would start them again."""
        self.refresh_pids()
        self.send_signal(signal.SIGKILL, *names)

        def are_stopped() -> bool:
            return not any(node["pid"] for name, node in self.get_launcher_nodes().items() if name in names)

        wait_or_fail(are_stopped, 20, f"one of {names} still runs")

    def start_node(self, name: str, prefix: Sequence[str] = ()) -> None:
        command = [*prefix, "blindlist", "agent" if name == "agent" else "node", "--config", self.get_config_path(name)]
        log_path = self.directory / "logs" / f"{name}.log"
        self.processes[name] = start_process(command, log_path, self.environments.get(name))
        self.pids[name] = self.processes[name].pid

    def start_nodes(self, *names: str) -> None:
        """By default it starts every node except the standby publishers."""
        for name in names or self.get_names("^(?!publisher-[1-9])"):
            self.start_node(name)

    def send_signal(self, signal_number: int, *names: str) -> None:
        signal_processes([self.pids[name] for name in names], signal_number)

    def reload_node(self, name: str) -> str:
        """Sends SIGHUP, and returns what the node logs until it has applied or refused its configuration."""
        offset = len(self.read_log(name))
        self.send_signal(signal.SIGHUP, name)
        wait_or_fail(
            lambda: re.search("(reloaded the|kept the previous) configuration", self.read_log(name)[offset:]),
            description=f"{name} has logged no result of the reload",
        )
        return self.read_log(name)[offset:]

    def kill_nodes(self, *names: str) -> None:
        self.send_signal(signal.SIGKILL, *names)
        are_stopped = wait_until(lambda: not any(is_process_running(self.pids[name]) for name in names), 10, 0.01)
        require(are_stopped, f"one of {names} still runs")
        for name in self.processes.keys() & names:
            self.processes.pop(name).wait()

    @contextlib.contextmanager
    def pause_node(self, name: str) -> Iterator[None]:
        """The node, which is one of `start_nodes`, changes neither its files nor its memory within this context."""
        self.send_signal(signal.SIGSTOP, name)
        os.waitid(os.P_PID, self.pids[name], os.WSTOPPED)
        try:
            yield
        finally:
            self.send_signal(signal.SIGCONT, name)

    def erase_data(self, name: str) -> None:
        erase_directory(self.get_data_directory(name))

    def run_update(self, update: bytes, target: Sequence[object], timeout_seconds: int, check: bool) -> Result:
        with tempfile.NamedTemporaryFile(dir=".", suffix=".jsonl") as file:
            Path(file.name).write_bytes(update)
            command = ["blindlist", "publish", *target, "--update", "--timeout", timeout_seconds, file.name]
            return run_command(*command, check=check, timeout_seconds=timeout_seconds + 30)

    def run_record_update(
        self,
        details_by_url: Mapping[str, str | None],
        publisher: str = "publisher-0",
        timeout_seconds: int = 30,
        check: bool = False,
    ) -> Result:
        """Lists each URL as malware with its detail, or deletes it if that is None."""
        target = ["--config", self.get_config_path(publisher)]
        return self.run_update(encode_record_update(details_by_url), target, timeout_seconds, check)

    def publish_records(
        self, details_by_url: Mapping[str, str | None], publisher: str = "publisher-0", timeout_seconds: int = 30
    ) -> int:
        """Returns the number of the version of `run_record_update` that both operators have saved."""
        result = self.run_record_update(details_by_url, publisher, timeout_seconds, check=True)
        return require(find_version(result), result)

    def publish_urls(self, added: Sequence[str] = (), removed: Sequence[str] = ()) -> int:
        """Lists added as phishing without a detail, and returns the number of the saved version."""
        result = self.run_update(encode_url_update(added, removed), ["--dir", self.directory], 90, check=True)
        return require(find_version(result), result)

    def wait_for_filter_files(self, version: int = 1) -> None:
        """publisher-0 writes the prefilter files of a version after it has confirmed that version."""
        wait_or_fail(
            lambda: (self.get_details("publisher-0").get("filter_file_version") or 0) >= version,
            description=f"publisher-0 has not written the prefilter files of version {version}",
        )

    def export_backup(self, path: StrPath = "backup.seed") -> None:
        self.run_node_command("publisher-0", "export", "--seed-file", path)

    def restore_backup(self, loses_all_nodes: bool = True) -> None:
        """Erases the stores and the publisher of a launched cluster, and starts them from the file of `export_backup`.

        With loses_all_nodes the frontends and workers restart too, and the workers' data and the prefilter files are lost.
        """
        names = self.get_names("store|publisher-0" + "|worker|frontend" * loses_all_nodes)
        self.stop_launched_nodes(*names)
        directories = [self.get_data_directory(name) for name in names if "frontend" not in name]
        for directory in directories + [self.filter_directory] * loses_all_nodes:
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
        self.run_command("cluster restore", "--seed", "backup.seed")
        self.launch_nodes(*names)
        wait_or_fail(lambda: self.is_ready(*names), 60, "the nodes are not ready after the restore")


def start_fleet(
    options: str = "", record_count: int = 2000, tick_ms: int = 500, directory: str = "cluster", base_port: int = 14000
) -> Cluster:
    """Starts the servers of profile `fleet` with one publisher, and with the records listed-N.example."""
    cluster = Cluster(directory)
    cluster.generate_files(
        *f"--profile fleet --no-agent --tick-ms {tick_ms} --clients 40 --synthetic {record_count}".split(),
        *f"--worker-threads 1 --base-port {base_port} --set publisher_count=1 {options}".split(),
    )
    cluster.launch_nodes(command="cluster up")
    return cluster


def start_placed_cluster(address: str, host_fields: str = "", options: str = "--synthetic 1000") -> Cluster:
    """Starts all servers of a `fleet` cluster on one host with `address`. The tick is 2 s."""
    processes = ["publisher-0"] + [f"{party}-{role}-*" for party in "ab" for role in ("store", "worker", "frontend")]
    Path("placement.toml").write_text(
        f'[hosts.server]\naddress = "{address}"\n{host_fields}\nprocesses = {json.dumps(processes)}\n'
    )
    cluster = Cluster()
    cluster.generate_files(
        *"--placement placement.toml --base-port 7000 --profile fleet --tick-ms 2000 --clients 16".split(),
        *f"--worker-threads 1 {options}".split(),
    )
    cluster.launch_nodes("--host", "server", "--wait")
    return cluster


def start_fast_cluster(
    directory: str = "cluster", base_port: int = 20000, options: str = "", agent_lines: str = ""
) -> Cluster:
    """Starts a `fleet` cluster whose tick, freshness bound and publication interval are a tenth of the defaults."""
    cluster = Cluster(directory)
    cluster.generate_files(
        *"--profile fleet --synthetic 1000 --max-records 20000 --clients 16 --worker-threads 1 --tick-ms 3000".split(),
        *"--set generation.freshness_ms=60000 --set generation.publish_interval_ms=30000".split(),
        *f"--set publisher_count=1 --base-port {base_port} {options}".split(),
    )
    if agent_lines:
        cluster.edit_config("agent", lambda text: text + agent_lines)
    cluster.launch_nodes("--wait")
    return cluster
