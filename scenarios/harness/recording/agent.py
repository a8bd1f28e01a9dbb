"""An agent of a recorded deployment, with its load."""

import contextlib
import ctypes
import http.client
import json
import random
import socket
import threading
import time
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from harness.agent import Agent
from harness.disks import mount_tmpfs
from harness.network import JsonObject, set_firewall_rules
from harness.recording.entries import (
    HOT_HOST_COUNT,
    STATIC_RECORD_COUNT,
)
from harness.scenario import start_thread
from harness.sites import run_site_shell

if TYPE_CHECKING:
    from harness.recording.deployment import Deployment


class RecordedAgent(Agent):
    """An agent in its own network namespace. load is idle, serial (one check at a time), light (a quarter of its slots) or overload (20 times its slots)."""

    def __init__(
        self,
        deployment: "Deployment",
        name: str,
        load: str,
        uses_streams: bool,
        has_tmpfs: bool,
        sources: Sequence[str],
    ) -> None:
        self.deployment, self.name, self.record, self.random = deployment, name, deployment.record, random.Random(name)
        index = len(deployment.agents)
        self.ip, self.prefix, self.check_timeout_seconds = f"10.78.1.{index + 1}", ["ip", "netns", "exec", name], 0
        run_site_shell(f"""mkdir -p {name}/state; ip netns add {name}; ip link add v{index} type veth peer name eth0 netns {name}
            ip link set v{index} master clients up gso_max_segs 1; ip -n {name} link set lo up; ip -n {name} address add {self.ip}/16 dev eth0
            ip -n {name} link set eth0 up gso_max_segs 1; ip -n {name} route add default via 10.78.0.1""")
        if has_tmpfs:
            mount_tmpfs(f"{name}/state", "2m")
        self.base_rules = ["meta l4proto udp drop"] * uses_streams
        self.set_rules([])
        self.record["agents"][name] = {
            "ip": self.ip,
            "management": f"{self.ip}:9000",
            "uses_streams": uses_streams,
            "starts": [],
        }
        self.set_load(load)
        config = f'management_address = "{self.ip}:9000"\nsafe_browsing_address = "127.0.0.1:983"'
        super().__init__(name, "client.toml", sources, config, self.prefix)
        start_thread(self.run_connections)
        start_thread(self.poll_status)

    def set_rules(self, rules: Sequence[str]) -> None:
        set_firewall_rules(*self.base_rules, *rules, prefix=self.prefix)

    def set_load(self, load: str) -> None:
        self.load = load
        self.record["load_phases"].append({"agent": self.name, "load": load, "start": time.time()})

    def get_command(self) -> list[str]:
        return ["blindlist-agent", "--config", str(self.config_path)]

    def start_process(self) -> None:
        self.record["agents"][self.name]["starts"].append(time.time())
        super().start_process()

    def wait_for_start(self) -> None:
        """The checks begin as soon as the socket exists."""

    def is_answering(self) -> bool:
        details = self.deployment.get_status(self.name).get("details", {})
        return bool(
            details.get("protection", {}).get("state") == "protected"
            and details["slots"]["on_time"] + details["slots"]["late"] > 0
        )

    def poll_status(self) -> None:
        while "end" not in self.record:
            pid, start_time = self.process.pid, time.time()
            if status := self.deployment.get_status(self.name):
                self.record["statuses"].append(
                    {
                        "agent": self.name,
                        "pid": pid,
                        "start": start_time,
                        "end": time.time(),
                        "version": status["version"],
                        **status["details"],
                    }
                )
            time.sleep(min(max(self.deployment.tick_seconds / 4, 0.25), 2))

    def choose_url(self, needs_slot: bool) -> str:
        draw = self.random.randrange
        hosts = (
            [f"hot-{draw(HOT_HOST_COUNT)}.test", f"www.hot-{draw(HOT_HOST_COUNT)}.test"] * 3
            + [f"listed-{draw(STATIC_RECORD_COUNT)}.test"] * 2
            + ["step.test", f"bulk-{draw(3000)}.test"]
        )
        has_prefilter = "prefilter_bits" in self.deployment.spec["generation"]
        host = self.random.choice(hosts) if needs_slot else f"clean-{draw(10**6) if has_prefilter else 0}.test"
        return f"http://{host}/p/x.html"

    def run_connections(self) -> None:
        while self.deployment.is_checking:
            try:
                pid = self.process.pid
                connection, reader = self.connect_api()
            except (OSError, ValueError):
                time.sleep(0.02)
                continue
            pending: list[JsonObject] = []
            reader_thread = start_thread(self.read_events, reader, pending, pid)
            with contextlib.suppress(OSError):
                connection.sendall(b'{"command":"watch_status"}\n')
                self.send_checks(connection, pending, pid, reader_thread)
            if self.deployment.is_checking:
                reader_thread.join()
                for check in pending:
                    check["is_aborted"] = not check["results"]

    def send_checks(
        self, connection: socket.socket, pending: list[JsonObject], pid: int, reader_thread: threading.Thread
    ) -> None:
        generation = self.deployment.spec["generation"]
        slot_rate = (
            generation["slots_per_request"]
            / self.deployment.tick_seconds
            / (1 if "prefilter_bits" in generation else 3)
        )
        while self.deployment.is_checking and reader_thread.is_alive():
            lookup_rate = min(slot_rate * {"idle": 0, "serial": 4, "light": 0.25, "overload": 20}[self.load], 300)
            clean_rate = {"idle": 0, "serial": 1, "light": 3, "overload": 30}[self.load]
            time.sleep(min(self.random.expovariate(lookup_rate + clean_rate), 2) if clean_rate else 0.1)
            if self.load != "idle" and clean_rate:
                if self.load == "serial" and pending and not pending[-1]["results"]:
                    continue
                needs_slot = self.random.random() < lookup_rate / (lookup_rate + clean_rate)
                check: JsonObject = {
                    "agent": self.name,
                    "pid": pid,
                    "url": self.choose_url(needs_slot),
                    "load": self.load,
                    "start": time.time(),
                    "timeout": self.check_timeout_seconds,
                    "suspected": [],
                    "results": [],
                }
                pending.append(check)
                self.record["checks"].append(check)
                connection.sendall(
                    json.dumps(
                        {"id": len(pending) - 1, "url": check["url"], "caller": f"caller-{self.random.randrange(2)}"}
                    ).encode()
                    + b"\n"
                )

    def read_events(self, reader: Iterable[bytes], pending: list[JsonObject], pid: int) -> None:
        with contextlib.suppress(OSError, ValueError):
            for line in reader:
                event = json.loads(line) | {"time": time.time()}
                if event["event"] == "status":
                    self.record["protection_events"].append(event | {"agent": self.name, "pid": pid})
                else:
                    pending[event["id"]]["suspected" if event["event"] == "suspected" else "results"].append(event)

    def start_safe_browsing_client(self, interval_seconds: float) -> None:
        def run() -> None:
            with open(f"/run/netns/{self.name}") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0, "setns failed"
            while self.deployment.is_checking:
                search: JsonObject = {"agent": self.name, "url": self.choose_url(True), "start": time.time()}
                with (
                    contextlib.suppress(OSError, http.client.HTTPException),
                    contextlib.closing(http.client.HTTPConnection("127.0.0.1:983", timeout=70)) as connection,
                ):
                    connection.request("GET", "/v5/urls:search?alt=json&urls=" + search["url"])
                    response = connection.getresponse()
                    self.record["searches"].append(
                        search | {"code": response.status, "body": json.loads(response.read()), "end": time.time()}
                    )
                time.sleep(interval_seconds)

        start_thread(run)
