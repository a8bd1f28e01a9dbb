"""Agents, and the clients of their interfaces."""

import collections
import json
import os
import signal
import socket
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from io import BufferedReader
from pathlib import Path

from harness.network import JsonObject, fetch_status
from harness.processes import StrPath, run_command, start_process
from harness.records import encode_lines
from harness.scenario import ignore_os_errors, print_log, require, start_thread, wait_or_fail, wait_until


def resolve_source(source: StrPath) -> str:
    return str(source) if "://" in str(source) else os.path.abspath(source)


class Agent:
    """An agent process with its files in directory. The paths of the arguments are relative to the working directory.

    sources are the filter source and its mirrors. fields, except those that are None, and the text extra_config complete
    the configuration. prefix precedes the command line.
    """

    def __init__(
        self,
        directory: str,
        client_file: StrPath,
        sources: Sequence[StrPath],
        extra_config: str = "",
        prefix: Sequence[str] = (),
        **fields: object,
    ) -> None:
        self.name, self.directory = directory, Path(directory).absolute()
        self.config_path, self.socket_path = self.directory / "config.toml", self.directory / "api.sock"
        self.extra_config, self.prefix = extra_config, prefix
        self.fields = {"api_socket": self.socket_path.name, "state_directory": "state" if sources else None} | fields
        self.directory.mkdir(parents=True, exist_ok=True)
        self.write_config(client_file, sources)
        self.start_process()

    def write_config(self, client_file: StrPath, sources: Sequence[StrPath]) -> None:
        fields: dict[str, object] = {"client_file": os.path.abspath(client_file)}
        if sources:
            source, *mirrors = map(resolve_source, sources)
            fields |= {"filter_source": source, "filter_mirrors": mirrors}
        lines = [f"{key} = {json.dumps(value)}" for key, value in (fields | self.fields).items() if value is not None]
        self.config_path.with_suffix(".new").write_bytes(encode_lines([*lines, self.extra_config]))
        self.config_path.with_suffix(".new").replace(self.config_path)

    def reload_config(self, client_file: StrPath, sources: Sequence[StrPath]) -> None:
        self.write_config(client_file, sources)
        self.process.send_signal(signal.SIGHUP)

    def get_command(self) -> list[str]:
        return ["blindlist", "agent", "--config", str(self.config_path)]

    def start_process(self) -> None:
        self.process = start_process([*self.prefix, *self.get_command()], self.directory / "log")
        self.wait_for_start()

    def wait_for_start(self) -> None:
        require(wait_until(ignore_os_errors(self.get_status), 10), self.read_log())

    def stop_process(self) -> None:
        self.process.terminate()
        self.process.wait(40)

    def read_log(self) -> str:
        return (self.directory / "log").read_text()

    def connect_api(self) -> tuple[socket.socket, BufferedReader]:
        """The reader is positioned after the event `hello`."""
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(str(self.socket_path))
        reader = connection.makefile("rb")
        if not (line := reader.readline()):
            raise OSError("the agent closed the connection")
        self.check_timeout_seconds: float = json.loads(line)["check_timeout_ms"] / 1000
        return connection, reader

    def send_requests(self, requests: Sequence[JsonObject], event_name: str) -> list[JsonObject]:
        """Returns the first events named event_name, one for each request."""
        connection, reader = self.connect_api()
        with connection, reader:
            connection.sendall(encode_lines(requests))
            events = []
            for event in map(json.loads, reader):
                if event.pop("event") == event_name:
                    events.append(event)
                    if len(events) == len(requests):
                        return events
        raise OSError("the agent closed the connection")

    def get_status(self) -> JsonObject:
        return self.send_requests([{"command": "watch_status"}], "status")[0]

    def is_protected(self) -> bool:
        return bool(self.get_status()["protection"]["state"] == "protected")

    def check_url(self, url: str, caller: str | None = None) -> JsonObject:
        return self.send_requests([{"id": 1, "url": url} | ({"caller": caller} if caller else {})], "result")[0]


class MonitoredAgent(Agent):
    """The agent agent-INDEX, with its links and its management interface at self.port."""

    def __init__(self, index: int, client_file: StrPath, filter_source: StrPath | None) -> None:
        self.port, self.is_checking = 15000 + index, True
        self.address = f"127.0.0.1:{self.port}"
        # The results of `start_checks`.
        self.checks: list[JsonObject] = []
        sources = [filter_source] if filter_source else []
        addresses = {"bind_address": self.address, "management_address": self.address}
        super().__init__(f"agent-{index}", client_file, sources, "", (), **addresses)

    def wait_for_start(self) -> None:
        require(wait_until(self.get_details, 10, 0.02), self.read_log())

    def get_details(self) -> JsonObject:
        return dict(fetch_status(self.address).get("details", {}))

    def get_slots(self) -> collections.Counter[str]:
        return collections.Counter(self.get_details()["slots"])

    def count_verified_slots(self) -> int:
        slots = self.get_slots()
        return slots["on_time"] + slots["late"]

    def get_protection(self) -> str:
        return "/".join(self.get_details()["protection"].values())

    def check_url(self, url: str, caller: str | None = None) -> JsonObject:
        """Adds the URL and the times to the result. The default caller is new, so that no cache answers."""
        start_time = time.time()
        result = super().check_url(url, caller or f"caller-{time.time_ns()}")
        return result | {"url": url, "start": start_time, "end": time.time()}

    def start_checks(self, get_url: Callable[[int], str], pause_seconds: float) -> threading.Thread:
        """Keeps one check in flight, with pause_seconds between a result and the next check."""

        def run_checks() -> None:
            while self.is_checking:
                self.checks.append(self.check_url(get_url(len(self.checks))))
                time.sleep(pause_seconds)

        return start_thread(run_checks)


class HostAgent(Agent):
    """An agent in the network namespace `network`, which is observed through `curl` and `blindlist check`.

    By default it is a client of the cluster in `cluster`, without a state directory.
    """

    def __init__(
        self,
        name: str,
        network: str | None = None,
        prefix: str = "",
        *,
        client_file: StrPath = "cluster/public/client.toml",
        filter_source: StrPath = "cluster/filters",
        **fields: object,
    ) -> None:
        self.namespace_prefix = ["ip", "netns", "exec", network] if network else []
        fields = {"state_directory": None, "management_address": "127.0.0.1:9000"} | fields
        super().__init__(name, client_file, [filter_source], "", self.namespace_prefix + prefix.split(), **fields)

    def wait_for_start(self) -> None:
        """Its scenarios also observe an agent that fails to start."""

    def get_report(self) -> JsonObject:
        url = f"http://{self.fields['management_address']}/status"
        output = run_command(*self.namespace_prefix, "curl", "-s", "-m", 3, url, check=False).stdout
        return dict(json.loads(output or "{}"))

    def get_details(self) -> JsonObject:
        return dict(self.get_report().get("details", {}))

    def describe_status(self) -> JsonObject:
        details = self.get_details()
        return {key: details.get(key) for key in ("protection", "stream_count", "download_fault", "filter_version")}

    def run_check(self, url: str, timeout_seconds: int = 20) -> JsonObject:
        command = ["timeout", timeout_seconds, "blindlist", "check", "--json", "--config", self.config_path, url]
        output = run_command(*command, check=False).stdout
        return json.loads(output.splitlines()[-1]) if output.strip() else {"status": "none"}

    def is_listed(self, url: str) -> bool:
        return bool(self.run_check(url)["status"] == "listed")

    def print_log_tail(self, line_count: int = 3) -> None:
        for line in self.read_log().splitlines()[-line_count:]:
            print_log(f"{self.name}: {line[:260]}")


def count_results(results: Iterable[JsonObject]) -> dict[str, int]:
    return dict(
        collections.Counter(
            result["status"] + (f":{result.get('code', result['reason'])}" if result["status"] == "refused" else "")
            for result in results
        )
    )


def wait_for_agents(agents: Sequence[MonitoredAgent], timeout_seconds: float) -> None:
    wait_or_fail(
        lambda: all(agent.count_verified_slots() and agent.get_protection() == "protected" for agent in agents),
        timeout_seconds,
        "the agents are not protected",
    )


def find_threat_matches(port: int, urls: Sequence[str], timeout_seconds: int) -> JsonObject:
    """Returns the body of the response to a Safe Browsing v4 request, also if that is an error."""
    body = json.dumps({"threatInfo": {"threatEntries": [{"url": url} for url in urls]}}).encode()
    headers = {"Content-Type": "application/json", "X-Server-Timeout": str(timeout_seconds)}
    request = urllib.request.Request(f"http://127.0.0.1:{port}/v4/threatMatches:find", body, headers)
    try:
        return dict(json.load(urllib.request.urlopen(request, timeout=timeout_seconds + 10)))
    except urllib.error.HTTPError as error:
        return dict(json.load(error))
