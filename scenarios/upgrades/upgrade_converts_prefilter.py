# release: 384b76a
"""After an upgrade, an agent with a stored prefilter of format 1 answers, and then moves to one with threat types and exceptions.

The stores, the static files and the agent's state directory are those of the earlier release.
"""

import glob
import json
import os
import socket
import subprocess

from harness.processes import run_command
from harness.scenario import print_log, run_scenario, wait_until

OLD_BINARY = f"{os.environ['BLINDLIST_OLD_BIN']}/blindlist"
ALLOWED_URL = "kit.test/allowed"


def test_upgrade():
    cluster = "cluster"
    with open("list.jsonl", "w") as file:
        file.write('{"url":"kit.test/","threat_type":"phishing"}\n')
    options = "--list list.jsonl --profile fleet --tick-ms 5000 --clients 16 --worker-threads 1".split()
    run_command(OLD_BINARY, "cluster", "up", "--dir", cluster, *options)
    assert check_url(OLD_BINARY, cluster, ALLOWED_URL)["status"] == "listed"
    run_command(OLD_BINARY, "cluster", "down", "--dir", cluster)

    run_command("blindlist", "cluster", "up", "--dir", cluster)
    assert check_url("blindlist", cluster, ALLOWED_URL)["status"] == "listed"
    run_command("blindlist", "allow", "--dir", cluster, ALLOWED_URL)
    assert wait_until(lambda: read_events(cluster, ALLOWED_URL) == [("result", "not_listed")], 90)
    events = read_events(cluster, "kit.test/other")
    print_log(events)
    return events != [("suspected", "phishing"), ("result", "listed")]


def check_url(binary, cluster, url):
    return json.loads(subprocess.run([binary, "check", "--dir", cluster, "--json", url], capture_output=True).stdout)


def read_events(cluster, url):
    """Returns the name of each event of a check, with its status or threat type."""
    (path,) = glob.glob(f"{cluster}/**/agent*.sock", recursive=True)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(path)
        connection.sendall(json.dumps({"id": 1, "url": url}).encode() + b"\n")
        connection.shutdown(socket.SHUT_WR)
        events = [json.loads(line) for line in connection.makefile()][1:]
    return [(event["event"], event.get("status", event.get("threat_type"))) for event in events]


run_scenario(test_upgrade)
