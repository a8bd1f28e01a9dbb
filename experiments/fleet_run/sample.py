#!/usr/bin/env python3
"""Prints one machine's cumulative counters as a JSON line every few seconds. See README.md."""

import argparse
import json
import re
import subprocess
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

INTERVAL_SECONDS = 5
TICKS_PER_SECOND = 100


def read_machine_counters(interface: str) -> Counter[str]:
    """Returns the CPU seconds of the machine, and what `interface` has sent and its queues have dropped."""
    cpu = [int(field) / TICKS_PER_SECOND for field in Path("/proc/stat").read_text().split()[1:9]]
    statistics = Path("/sys/class/net", interface, "statistics")
    counters = Counter(
        {name: int((statistics / name).read_text()) for name in ["tx_bytes", "tx_packets", "tx_dropped"]}
    )
    queues = subprocess.run(["tc", "-s", "qdisc", "show", "dev", interface], capture_output=True, text=True, check=True)
    counters["tx_dropped"] += sum(map(int, re.findall(r"dropped (\d+)", queues.stdout)[:1]))
    counters.update({"cpu_idle": cpu[3] + cpu[4], "cpu_stolen": cpu[7], "cpu_total": sum(cpu)})
    return counters


def read_process_counters(process: dict[str, Any]) -> dict[str, float]:
    """Returns the counters and gauges of a process of cluster.toml. The names of gauges start with `gauge_`."""
    with urllib.request.urlopen(f"http://{process['management_address']}/status", timeout=1) as response:
        status = json.load(response)
    role, details, counters = process["name"].split("-")[-2], status["details"], defaultdict[str, float](float)
    for path in Path(f"/proc/{status['pid']}/task").glob("*/stat"):
        name, fields = re.findall(r"\d+ \((.*)\) (.*)\n", path.read_text())[0]
        thread = "link" if path.parent.name == str(status["pid"]) else "scan" if name.startswith("scan") else "other"
        counters[f"cpu_{role}_{thread}"] += sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND
    memory = Path(f"/proc/{status['pid']}/status").read_text()
    for name, field in [("megabytes", "VmRSS"), ("peak_megabytes", "VmHWM")]:
        counters[f"gauge_{role}_{name}"] = int(re.findall(rf"{field}:\s+(\d+)", memory)[0]) * 1024 // 10**6
    counters["gauge_ready"] = int(status["is_ready"])
    counters[f"gauge_{role}_version"] = status["version"] or 0
    counters.update({name: status["traffic"][name] for name in ["socket_drops", "send_errors"]})
    if role == "worker":
        counters.update({f"keys_{name}": count for name, count in details["keys"].items()})
        counters.update({f"gauge_{name}": details.get(name, 0) for name in ["speed", "backlog_ms"]})
    elif role == "frontend":
        counters.update({f"slots_{name}": details["counters"][name] for name in ["answered", "refused"]})
        counters.update(keys_repeated=details.get("repeated_key_count", 0), gauge_leases=details["lease_count"])
        counters.update(gauge_excluded=len(details["excluded_workers"]))
    elif role == "publisher":
        counters["gauge_leader"] = int(details["is_leader"])
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--host", required=True)
    parser.add_argument("--interface", required=True)
    parser.add_argument("--seconds", type=int, default=3600)
    options = parser.parse_args()
    processes = tomllib.loads((options.dir / "cluster.toml").read_text())["processes"]
    for _ in range(options.seconds // INTERVAL_SECONDS):
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        sample_time, counters = time.time(), read_machine_counters(options.interface)
        for process in (process for process in processes if process["host"] == options.host):
            try:
                counters.update(read_process_counters(process))
            except (OSError, IndexError):
                counters["gauge_unreachable"] += 1
        print(
            json.dumps({"time": round(sample_time, 2), **{name: round(value, 2) for name, value in counters.items()}}),
            flush=True,
        )


if __name__ == "__main__":
    main()
