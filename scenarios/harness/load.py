"""A cluster with numbered agents and with the load generator as its clients."""

import json
import signal
import subprocess
import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path

from harness.agent import MonitoredAgent
from harness.cluster import Cluster
from harness.network import JsonObject, disable_segmentation_offload
from harness.processes import Process, StrPath


class LookupCluster(Cluster):
    """A running cluster without the launcher's agent. edit_configuration is called before the nodes start."""

    def __init__(
        self,
        options: str,
        edit_configuration: Callable[["LookupCluster"], object] | None = None,
        has_standbys: bool = False,
    ) -> None:
        super().__init__()
        disable_segmentation_offload()
        options += "" if has_standbys else " --set publisher_count=1"
        self.generate_files(*f"--base-port 14000 --no-agent --worker-threads 1 {options}".split())
        self.spec = tomllib.loads((self.directory / "public" / "spec.toml").read_text())
        self.tick_seconds: float = self.spec["generation"]["request_interval_ms"] / 1000
        has_prefilter = "prefilter_bits" in self.spec["generation"]
        self.filter_source: StrPath | None = self.filter_directory if has_prefilter else None
        self.agents: list[MonitoredAgent] = []
        if edit_configuration:
            edit_configuration(self)
        self.launch_nodes("--timeout", 90, command="cluster up")

    def add_agent(self) -> MonitoredAgent:
        self.agents.append(MonitoredAgent(len(self.agents), self.client_file, self.filter_source))
        return self.agents[-1]

    def start_load(self, options: str, name: str = "load") -> Process:
        """Writes NAME.series, NAME.json and NAME.log."""
        command = ["blindlist", "load", "--client-config", str(self.client_file), "--updated-share", "0"]
        command += ["--series", f"{name}.series", *options.split()]
        command += ["--filter-source", str(self.filter_source)] * bool(self.filter_source)
        with open(f"{name}.json", "w") as summary_file, open(f"{name}.log", "w") as log_file:
            return subprocess.Popen(command, stdout=summary_file, stderr=log_file)


def stop_load(process: Process, name: str = "load") -> JsonObject:
    """Ends a load of `start_load`, and returns its summary."""
    process.send_signal(signal.SIGINT)
    process.wait(120)
    return dict(json.loads(Path(f"{name}.json").read_text().splitlines()[-1]))


def read_series(name: str = "load") -> list[JsonObject]:
    path = Path(f"{name}.series")
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def sum_slots(rows: Sequence[JsonObject]) -> dict[str, int]:
    return {key: sum(row["slots"][key] for row in rows) for key in ("on_time", "late", "refused", "lost", "invalid")}
