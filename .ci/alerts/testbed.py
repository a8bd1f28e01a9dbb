"""A `fleet` cluster with a canary, and a Prometheus that evaluates the shipped rules. It needs namespaces of its own."""

import json
import os
import re
import subprocess
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from threading import Thread
from typing import Any

RULES_PATH = Path(__file__).resolve().parents[2] / "deploy/prometheus/alerts.yml"
PROMETHEUS_ADDRESS = "127.0.0.1:9090"
UNIT_SECONDS = {"m": 60, "h": 3600}
SCRAPE_INTERVAL_MS = 15_000


@dataclass(frozen=True)
class Alert:
    name: str
    node: str = ""

    def __str__(self) -> str:
        return f"{self.name}({self.node})" if self.node else self.name


def scale_rules(text: str, speedup: int) -> str:
    """Divides each duration below a day by `speedup`."""
    text = re.sub(r"\b(\d+)([mh])\b", lambda match: f"{int(match[1]) * UNIT_SECONDS[match[2]] // speedup}s", text)
    return re.sub(r"\* 60\b", f"* 60 / {speedup}", text)


def get_target_labels(node: dict[str, Any]) -> dict[str, str]:
    """A server has the labels that `blindlist init` writes."""
    server_labels = {"role": node["role"], "party": node["name"].split("-")[0], "generation": "1"}
    return {"node": node["name"]} | (server_labels if node["role"] != "agent" else {})


def run_tool(*command: str | Path, environment: dict[str, str] | None = None) -> str:
    result = subprocess.run(command, capture_output=True, text=True, env=os.environ | (environment or {}))
    assert result.returncode == 0, f"{command} ended with {result.returncode}: {result.stdout}{result.stderr}"
    return result.stdout


def repeat_in_background(action: Callable[[], object]) -> None:
    """Ends the process if `action` raises an exception, since the fault would otherwise end unnoticed."""

    def run_loop() -> None:
        try:
            while True:
                action()
        except Exception as error:
            print(f"the fault injection failed: {error!r}", flush=True)
            os._exit(1)

    Thread(target=run_loop, daemon=True).start()


@dataclass
class Testbed:
    """Its files are in the working directory. All times are those of a cluster with `speedup` 1."""

    build_directory: Path
    initial_binary: Path
    speedup: int
    update_count: int = 0
    agent_count: int = 0

    @property
    def binary(self) -> Path:
        return self.build_directory / "blindlist"

    def run_command(self, command: str, environment: dict[str, str] | None = None) -> str:
        return run_tool(self.binary, *command.split(), "--dir", "cluster", environment=environment)

    def get_nodes(self) -> dict[str, dict[str, Any]]:
        return {node["name"]: node for node in json.loads(self.run_command("cluster status --json"))["nodes"]}

    def get_pid(self, name: str) -> int:
        return int(self.get_nodes()[name]["pid"])

    def get_data_directory(self, name: str) -> Path:
        return Path(self.get_nodes()[name]["data_directory"])

    def wait_minutes(self, minutes: float) -> None:
        time.sleep(60 * minutes / self.speedup)

    def start_cluster(self, unscraped_pattern: str) -> None:
        """Starts Prometheus first, so that it sees the whole start."""
        run_tool("ip", "link", "set", "lo", "up")
        Path("feeds").mkdir()
        options = "--profile fleet --synthetic 1000 --max-records 20000 --clients 16 --worker-threads 1"
        options += f" --base-port 20000 --feed-directory feeds --tick-ms {30_000 // self.speedup}"
        options += f" --set generation.freshness_ms={600_000 // self.speedup}"
        options += f" --set generation.publish_interval_ms={300_000 // self.speedup}"
        # Stores scrub their files seven times in the retention, here every 3 minutes instead of daily.
        options += f" --set retention_seconds={7 * 180 // self.speedup}"
        run_tool(self.initial_binary, "cluster", "generate", "--dir", "cluster", *options.split())
        with open("cluster/nodes/agent/config.toml", "a") as file:
            file.write('\n[canary]\nlisted = ["listed-1.example"]\nunlisted = ["unlisted.example"]\n')
            file.write(f"interval_ms = {60_000 // self.speedup}\n")
        self.start_prometheus(node for name, node in self.get_nodes().items() if not re.match(unscraped_pattern, name))
        run_tool(self.initial_binary, "cluster", "start", "--dir", "cluster")

    def start_prometheus(self, nodes: Iterable[dict[str, Any]]) -> None:
        rules = RULES_PATH.read_text()
        Path("alerts.yml").write_text(scale_rules(rules, self.speedup) if self.speedup > 1 else rules)
        interval = f"{SCRAPE_INTERVAL_MS // self.speedup}ms"
        targets = [{"targets": [node["management_address"]], "labels": get_target_labels(node)} for node in nodes]
        config = {
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "blindlist", "honor_labels": True, "static_configs": targets}],
        }
        Path("prometheus.yml").write_text(json.dumps(config))
        options = ["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus", "--log.level=error"]
        subprocess.Popen(["prometheus", f"--web.listen-address={PROMETHEUS_ADDRESS}", *options])
        for _ in range(300):
            time.sleep(0.2)
            try:
                if self.call_api("query", query="up")["result"]:
                    return
            except OSError:
                pass
        raise TimeoutError("Prometheus has not scraped within 60 s")

    def call_api(self, path: str, **parameters: str) -> dict[str, Any]:
        url = f"http://{PROMETHEUS_ADDRESS}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as response:
            return dict(json.load(response)["data"])

    def get_firing_times(self, kind_pattern: str) -> dict[Alert, float]:
        """Returns each alert that has ever fired, with the Unix time of that."""
        errors = [rule["lastError"] for rule in self.call_api("rules")["groups"][0]["rules"] if rule["health"] == "err"]
        assert not errors, errors
        query = f'ALERTS{{alertstate="firing", kind=~"{kind_pattern}"}}[1d]'
        times = {}
        for series in self.call_api("query", query=query)["result"]:
            labels = series["metric"]
            alert = Alert(labels["alertname"].removeprefix("Blindlist"), labels.get("node", ""))
            assert alert not in times or labels["kind"] != "cause", f"{alert} has fired with two sets of labels"
            times[alert] = series["values"][0][0]
        return times

    def publish_update(self, record_count: int = 10, publisher: str = "publisher-0") -> None:
        self.update_count += 1
        hosts = (f"update-{self.update_count}-{index}.example\n" for index in range(record_count))
        Path("update.txt").write_text("".join(hosts))
        run_tool(self.binary, "publish", "--update", "update.txt", "--config", f"cluster/nodes/{publisher}/config.toml")

    def restart_canary(self) -> None:
        self.run_command("cluster down agent")
        self.run_command("cluster start agent")

    def start_agent(self) -> str:
        """Starts an agent that is not scraped, on an address of its own, and returns its configuration file."""
        self.agent_count += 1
        path = f"agent-{self.agent_count}.toml"
        Path(path).write_text(
            f'client_file = "cluster/public/client.toml"\napi_socket = "{path}.sock"\n'
            f'filter_source = "cluster/filters"\nbind_address = "127.1.{self.agent_count}.1:0"\n'
        )
        subprocess.Popen([self.binary, "agent", "--config", path], stderr=subprocess.DEVNULL)
        return path

    def replace_node(self, name: str) -> None:
        """Replaces a worker or a frontend by the simulator's faulty one."""
        self.run_command(f"cluster down {name}")
        subprocess.Popen([self.build_directory / "examples/faulty_node", f"cluster/nodes/{name}/config.toml"])

    def add_firewall_rule(self, rule: str) -> None:
        run_tool("nft", f"table ip faults {{ chain input {{ type filter hook prerouting priority 0; {rule}; }}; }}")

    def drop_datagrams(self, sender_pattern: str, receiver_pattern: str, percent: int = 100) -> None:
        def list_ports(pattern: str) -> str:
            nodes = [node for name, node in self.get_nodes().items() if re.match(pattern, name)]
            return ", ".join(address.rsplit(":")[-1] for node in nodes for address in node["addresses"])

        ports = f"udp sport {{ {list_ports(sender_pattern)} }} udp dport {{ {list_ports(receiver_pattern)} }}"
        self.add_firewall_rule(f"{ports} numgen random mod 100 <= {percent - 1} drop")
