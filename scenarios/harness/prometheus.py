"""The shipped alert rules in a real Prometheus."""

import json
import re
import urllib.parse
from pathlib import Path

from harness.cluster import Cluster
from harness.network import JsonObject, fetch_json
from harness.processes import start_process
from harness.scenario import SOURCE_DIRECTORY, wait_or_fail

CANARY_LINES = '\n[canary]\nlisted = ["listed-1.example"]\nunlisted = ["unlisted.example"]\ninterval_ms = 6000\n'
# As in `start_fast_cluster`.
SPEEDUP = 10


def list_target_groups(cluster: Cluster, pattern: str = "") -> list[JsonObject]:
    return [
        {"targets": [cluster.nodes[name]["management_address"]], "labels": {"node": name}}
        for name in cluster.get_names(pattern)
    ]


class Prometheus:
    """Evaluates the rules with each duration below a day divided by SPEEDUP."""

    def __init__(self, name: str, port: int, target_groups: list[JsonObject]) -> None:
        self.address = f"127.0.0.1:{port}"

        def convert_duration(match: re.Match[str]) -> str:
            return f"{int(match[1]) * {'m': 60, 'h': 3600}[match[2]] // SPEEDUP}s"

        rules = (SOURCE_DIRECTORY / "deploy" / "prometheus" / "alerts.yml").read_text()
        rules = re.sub(r"\* 60\b", f"* 60 / {SPEEDUP}", re.sub(r"\b(\d+)([mh])\b", convert_duration, rules))
        Path("alerts.yml").write_text(rules)
        interval = f"{15_000 // SPEEDUP}ms"
        config = {
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "blindlist", "honor_labels": True, "static_configs": target_groups}],
        }
        Path(f"{name}.yml").write_text(json.dumps(config))
        start_process(
            f"prometheus --web.listen-address={self.address} --config.file={name}.yml "
            f"--storage.tsdb.path={name}-data --log.level=error",
            f"{name}.log",
        )
        wait_or_fail(lambda: self.run_query("up"), 60, "Prometheus has not scraped")

    def run_query(self, query: str) -> list[JsonObject]:
        response = fetch_json(f"http://{self.address}/api/v1/query?{urllib.parse.urlencode({'query': query})}")
        return list(response["data"]["result"]) if response else []

    def list_fired_alerts(self, kind_pattern: str = ".*") -> list[str]:
        series = self.run_query(f'ALERTS{{alertstate="firing", kind=~"{kind_pattern}"}}[3600s]')
        return sorted({f"{entry['metric']['alertname']}({entry['metric'].get('node', '')})" for entry in series})
