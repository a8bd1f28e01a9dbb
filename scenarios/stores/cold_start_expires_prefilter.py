"""docs/prefilter.md (bug 1440): small updates arrive in the links, and a prefilter answers until it expires.

The mirror fails. The stores and the publisher then restart together with intact disks, and one record is added.
With --control the stores keep running.
"""

import json
import socket
import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, PROGRAM, STORES, Cluster, log_message, run_test, wait_until

LONG_URL = "http://a.b.clean.test/x/y/z?q"
BURST_SIZE = 20


def send_requests(root: Path, requests: list[dict], event_name: str) -> list[dict]:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(60)
        connection.connect(str(root / "api.sock"))
        connection.sendall("".join(json.dumps(request) + "\n" for request in requests).encode())
        events = (event for event in map(json.loads, connection.makefile()) if event["event"] == event_name)
        return [next(events) for _ in requests]


def get_protection(root: Path) -> dict:
    return send_requests(root, [{"command": "watch_status"}], "status")[0]["protection"]


def check_unlisted_urls(root: Path) -> list[dict]:
    requests = [{"id": index, "url": LONG_URL.replace("clean", f"clean-{index}")} for index in range(BURST_SIZE)]
    return send_requests(root, requests, "result")


def run_scenario(root: Path) -> str | None:
    cluster = Cluster(root, options=["--profile", "fleet", "--tick-ms", 500, "--clients", 20], max_records=20000)
    cluster.start_with_list([name for name in cluster.names if name != "agent"])
    (root / "mirror").symlink_to(cluster.directory / "filters")
    (root / "agent.toml").write_text(
        f'client_file = "{cluster.directory}/public/client.toml"\napi_socket = "api.sock"\n'
        f'state_directory = "state"\nfilter_source = "{root}/mirror"\n'
    )
    subprocess.Popen([PROGRAM, "agent", "--config", root / "agent.toml"])
    wait_until(lambda: (root / "api.sock").exists(), 10, "the agent has no socket")
    wait_until(lambda: get_protection(root)["state"] == "protected", 30, "the agent is not protected")
    (root / "mirror").unlink()
    names = ["publisher-0", *([] if IS_CONTROL else STORES)]
    for name in names:
        cluster.stop_node(name)
    cluster.start_nodes(names)
    cluster.wait_until_ready()
    version = cluster.publish_update({"small.example": "small"})
    time.sleep(20)
    results = check_unlisted_urls(root)
    codes = [result.get("code") for result in results if result["status"] != "not_listed"]
    log_message(f"version={version} protection={get_protection(root)} refusals={codes}")
    return f"{len(codes)} of {BURST_SIZE} checks of unlisted URLs are refused" if codes else None


run_test(run_scenario)
