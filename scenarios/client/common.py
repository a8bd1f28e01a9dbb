"""Cluster, agent and mirror control. Exit status of run_test: 1 if the bug shows, 0 if not, 2 if the harness failed."""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
import traceback

BINARY = os.path.join(os.environ["BLINDLIST_BIN"], "blindlist")
IS_CONTROL = "--control" in sys.argv


def run_test(test_function):
    if "BLINDLIST_ISOLATED" not in os.environ:
        with tempfile.TemporaryDirectory() as directory:
            status = subprocess.call(
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    "bash",
                    "-c",
                    'ip link set lo up && timeout 280 "$@"; exit $?',
                    "_",
                    sys.executable,
                    "-B",
                    "-u",
                    *sys.argv,
                ],
                env=os.environ | {"BLINDLIST_ISOLATED": directory},
            )
        exit_status = {10: 0, 11: 1}.get(status, 2)
        print(["RESULT: the promise holds", "RESULT: the bug shows", "RESULT: the harness failed"][exit_status])
        sys.exit(exit_status)
    try:
        os._exit(11 if test_function(os.environ["BLINDLIST_ISOLATED"]) else 10)
    except Exception:
        traceback.print_exc()
        os._exit(2)


def run_command(*arguments):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True)
    assert result.returncode == 0, f"{arguments}: {result.stdout} {result.stderr}"
    return result.stdout + result.stderr


def wait_until(predicate, timeout_seconds):
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        try:
            if predicate():
                return True
        except OSError:
            pass
        time.sleep(0.1)
    return False


class Cluster:
    def __init__(self, directory, options="", record_count=2000, base_port=14000, tick_ms=500):
        self.directory, self.filter_directory, self.client_file = (
            directory,
            f"{directory}/filters",
            f"{directory}/public/client.toml",
        )
        run_command(
            BINARY,
            "cluster",
            "up",
            "--dir",
            directory,
            *f"--profile fleet --no-agent --tick-ms {tick_ms} --clients 20 --synthetic {record_count} --worker-threads 1 --base-port {base_port} {options}".split(),
        )

    def publish_update(self, added=(), removed=()):
        path = f"{self.directory}/update.jsonl"
        with open(path, "w") as file:
            file.writelines(json.dumps({"op": "upsert", "url": url, "threat_type": "phishing"}) + "\n" for url in added)
            file.writelines(json.dumps({"op": "delete", "url": url}) + "\n" for url in removed)
        return run_command(BINARY, "publish", "--dir", self.directory, "--update", "--timeout", 90, path)


class Agent:
    def __init__(self, directory, client_file, sources, extra_config="", prefix=()):
        os.makedirs(directory, exist_ok=True)
        self.directory, self.extra_config, self.prefix = directory, extra_config, prefix
        self.write_config(client_file, sources)
        self.start_process()

    def write_config(self, client_file, sources):
        with open(f"{self.directory}/new.toml", "w") as file:
            file.write(
                f'client_file = "{client_file}"\napi_socket = "api.sock"\nstate_directory = "state"\nfilter_source = "{sources[0]}"\nfilter_mirrors = {json.dumps(sources[1:])}\n{self.extra_config}\n'
            )
        os.rename(f"{self.directory}/new.toml", f"{self.directory}/config.toml")

    def start_process(self):
        log_file = open(f"{self.directory}/log", "a")
        self.process = subprocess.Popen(
            [*self.prefix, BINARY, "agent", "--config", f"{self.directory}/config.toml"],
            stdout=log_file,
            stderr=log_file,
        )
        assert wait_until(self.get_status, 10), self.read_log()

    def stop_process(self):
        self.process.terminate()
        self.process.wait(40)

    def read_log(self):
        return open(f"{self.directory}/log").read()

    def send_requests(self, requests, event_name):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(60)
            connection.connect(f"{self.directory}/api.sock")
            connection.sendall("".join(json.dumps(request) + "\n" for request in requests).encode())
            events = []
            for line in connection.makefile():
                if (event := json.loads(line))["event"] == event_name:
                    events.append(event)
                    if len(events) == len(requests):
                        return events
            raise OSError("the agent closed the connection")

    def get_status(self):
        return self.send_requests([{"command": "watch_status"}], "status")[0]

    def is_protected(self):
        return self.get_status()["protection"]["state"] == "protected"

    def check_url(self, url):
        return self.send_requests([{"id": 1, "url": url}], "result")[0]
