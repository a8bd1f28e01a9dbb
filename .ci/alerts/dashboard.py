"""Runs the queries of the Grafana dashboard against a testbed's Prometheus."""

import json
import math
import time
from pathlib import Path

from testbed import SCRAPE_INTERVAL_MS, Testbed, scale_rules

DASHBOARD_PATH = Path(__file__).resolve().parents[2] / "deploy/grafana/dashboard.json"
TIMEOUT_SECONDS = 120


def fetch_values(testbed: Testbed, expression: str) -> list[float]:
    # Grafana's interval is at least four scrapes.
    interval = f"{4 * SCRAPE_INTERVAL_MS // testbed.speedup}ms"
    query = scale_rules(expression, testbed.speedup).replace("$__rate_interval", interval)
    return [float(series["value"][1]) for series in testbed.call_api("query", query=query)["result"]]


def check_dashboard(testbed: Testbed) -> None:
    """Each query must return numbers. The cluster needs a feed."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]:
        for expression in (target["expr"] for target in panel.get("targets", [])):
            while not (values := fetch_values(testbed, expression)) or not all(map(math.isfinite, values)):
                assert time.monotonic() < deadline, f"the dashboard's query {expression} returns {values}"
                time.sleep(1)
            print(f"dashboard: {panel['title']}: {values}", flush=True)
