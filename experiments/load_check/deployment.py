"""A planned `fleet` deployment on loopback with its clients, and the record of everything that they observe."""

import argparse
import contextlib
import itertools
import json
import os
import random
import re
import signal
import socket
import subprocess
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

import model

FIRST_AGENT_PORT, FIRST_MIRROR_PORT, AGENT_COUNT, SAMPLE_SECONDS = 15000, 15100, 8, 10
# The planned lanes take most of an idle cluster's CPU time. These slow only the transfer of tables.
NARROW_LANES = [
    "publisher_lane_bytes=8000",
    "replication_lane_bytes=8000",
    "settings.worker_lane_bytes=16000",
    "settings.datagram_size=8972",
]
STALL_LIBRARY = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Blocks while the file stall-PID exists in the output directory. */
int fsync(int descriptor) {
    char path[4096];
    snprintf(path, sizeof path, "%s/stall-%d", getenv("OUTPUT_DIRECTORY"), getpid());
    while (access(path, F_OK) == 0) usleep(100000);
    return syscall(SYS_fsync, descriptor);
}
"""
FIREWALL = """table ip check {
    set links { typeof udp sport . udp dport; flags dynamic; counter; }
    chain output { type filter hook output priority 0; udp dport < 32768 udp sport < 32768 add @links { udp sport . udp dport }; }
    chain input { type filter hook input priority 0; }
}"""
log_lock = threading.Lock()


def log_event(event: str, **fields: object) -> None:
    line = json.dumps({"event": event, "time": time.time(), **fields})
    with log_lock, open("events.jsonl", "a") as file:
        print(line, file=file)
    if event not in ("check", "sample"):
        print(time.strftime("%T"), line[:600], flush=True)


def run_command(command: str, must_succeed: bool = True) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    assert result.returncode == 0 or not must_succeed, f"{command}: {result.stdout} {result.stderr}"
    return result


def start_process(log_name: str, command: str) -> subprocess.Popen[bytes]:
    with open(f"{log_name}.log", "a") as log:
        return subprocess.Popen(command.split(), stdout=log, stderr=log)


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def wait_until(is_met: Callable[[], object], timeout_seconds: float, interval_seconds: float = 0.25) -> float | None:
    """Returns the elapsed seconds, or None after `timeout_seconds`."""
    start = time.time()
    while time.time() - start < timeout_seconds:
        if is_met():
            return round(time.time() - start, 1)
        time.sleep(interval_seconds)
    return None


def read_thread_seconds(pid: int) -> list[float]:
    """Returns the seconds for which the threads of `pid` have run, and have waited for a CPU."""
    totals = [0.0, 0.0]
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            totals = [total + int(field) / 1e9 for total, field in zip(totals, path.read_text().split(), strict=False)]
    return totals


class Deployment:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.step, self.is_stopped = options, 0, False
        self.publication_lock, self.publication_time = threading.Lock(), time.time()
        self.mirrors: dict[str, subprocess.Popen[bytes]] = {}
        self.agent_count = 0
        self.launch_prefix = f"LD_PRELOAD={Path.cwd()}/stall.so taskset -c {','.join(map(str, options.link_cpus))}"
        run_command("ip link set lo up")
        subprocess.run(["nft", "-f", "-"], input=FIREWALL, text=True, check=True)
        subprocess.run("cc -shared -fPIC -xc -o stall.so -".split(), input=STALL_LIBRARY, text=True, check=True)
        os.environ |= {"OUTPUT_DIRECTORY": str(Path.cwd()), "SCAN_SLOTS_PER_SECOND": str(options.scan_speed)}
        plan = run_command(
            f"blindlist plan --zones {options.zones} --machines {options.machines} --clients {options.planned_clients} "
            f"--records {options.records} --machine-cpus 1 --scan-rate {options.scan_rate} --output plan"
        )
        Path("plan/plan.txt").write_text(plan.stdout)
        self.hosts = tomllib.loads(Path("plan/placement.toml").read_text())["hosts"]
        self.record_count = options.records - 1000
        run_command(
            "blindlist cluster generate --dir c --profile fleet --spec plan/spec.toml --base-port 14000 --no-agent "
            f"--synthetic {self.record_count} --max-records {options.records} --worker-threads 1 "
            + " ".join(f"--set {setting}" for setting in [*NARROW_LANES, *options.set])
        )
        for name in self.list_names("publisher"):
            self.configure_publisher(name)
        self.start_nodes(".")
        assert wait_until(lambda: not self.list_causes(), 300), self.list_causes()

    def configure_publisher(self, name: str) -> None:
        """Gives a publisher its own directories. The standbys' feed is an old copy with a later modification time."""
        path, feed_path = Path(f"c/nodes/{name}/config.toml"), Path(f"feeds-{name}/feed.txt").resolve()
        text = path.read_text().replace("../../filters", f"../../filters-{name}")
        path.write_text(f'{text}feed_directory = "{feed_path.parent}"\n')
        feed_path.parent.mkdir()
        hosts = [f"feed-{index}.test" for index in range(model.FEED_ENTRY_COUNT)]
        feed_path.write_text("\n".join(hosts if name == "publisher-0" else [model.OLD_FEED_HOST, *hosts[:-2]]) + "\n")

    def read_nodes(self) -> dict[str, Any]:
        return {node["name"]: node for node in tomllib.loads(Path("c/cluster.toml").read_text())["processes"]}

    def list_names(self, pattern: str) -> list[str]:
        return [name for name in self.read_nodes() if re.search(pattern, name)]

    def get_zone_pattern(self, zone: str) -> str:
        return "|".join(
            f"{name}$" for host in self.hosts.values() if host.get("zone") == zone for name in host["processes"]
        )

    def format_ports(self, pattern: str) -> str:
        nodes = [node for name, node in self.read_nodes().items() if re.search(pattern, name)]
        return "{" + ",".join(address.split(":")[1] for node in nodes for address in node["addresses"]) + "}"

    def get_pid(self, name: str) -> int:
        return int(json.loads(Path(f"c/run/{name}.pid").read_text())["pid"])

    def get_status(self, name: str, nodes: dict[str, Any] | None = None) -> Any:
        address = (nodes or self.read_nodes())[name]["management_address"]
        try:
            return json.load(urllib.request.urlopen(f"http://{address}/status", timeout=0.5))
        except (OSError, ValueError):
            return {}

    def get_statuses(self) -> dict[str, Any]:
        nodes = self.read_nodes()
        return {name: self.get_status(name, nodes) for name in nodes}

    def list_causes(self) -> dict[str, str]:
        statuses = self.get_statuses().items()
        return {name: status.get("cause", "down") for name, status in statuses if not status.get("is_ready")}

    def list_leaders(self) -> list[str]:
        return [
            name for name in self.list_names("publisher") if self.get_status(name).get("details", {}).get("is_leader")
        ]

    def get_saved_version(self) -> int:
        return max(self.get_status(name).get("version") or 0 for name in self.list_names("store"))

    def start_nodes(self, pattern: str) -> None:
        names = self.list_names(pattern)
        patched = [name for name in names if re.search("worker|b-frontend", name)]
        for program, selected in [
            ("blindlist", set(names).difference(patched)),
            (self.options.patched_program, patched),
        ]:
            if selected:
                run_command(f"{self.launch_prefix} {program} cluster start --dir c --no-wait {' '.join(selected)}")
        self.set_affinities()
        for name in filter(lambda name: name.startswith("publisher") and name not in self.mirrors, names):
            command = f"python3 -m http.server --bind 127.0.0.1 --directory c/filters-{name}"
            self.mirrors[name] = start_process("mirrors", f"{command} {FIRST_MIRROR_PORT + int(name[-1])}")
        log_event("started", nodes=names)

    def set_affinities(self) -> None:
        """Leaves only the nodes' link threads on `--link-cpus`, and moves their other threads to the script's CPUs."""
        for name in self.read_nodes():
            with contextlib.suppress(OSError, ValueError):
                pid = self.get_pid(name)
                for thread_id in set(map(int, os.listdir(f"/proc/{pid}/task"))) - {pid}:
                    os.sched_setaffinity(thread_id, os.sched_getaffinity(0))

    def signal_nodes(self, pattern: str, number: signal.Signals = signal.SIGKILL) -> None:
        """A killed publisher takes its web server with it."""
        names = self.list_names(pattern)
        pids = [self.get_pid(name) for name in names]
        for pid in pids:
            os.kill(pid, number)
        log_event("signal", signal=number.name, nodes=names)
        for name in names if number == signal.SIGKILL else []:
            if name in self.mirrors:
                self.mirrors.pop(name).kill()

    def set_cuts(self, *pairs: tuple[str, str]) -> None:
        """Drops the datagrams from the nodes of each pair's first pattern to those of its second, and no others."""
        rules = [
            f"udp sport {self.format_ports(one)} udp dport {self.format_ports(other)} drop" for one, other in pairs
        ]
        script = "flush chain ip check input\n" + "".join(f"add rule ip check input {rule}\n" for rule in rules)
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def set_disk_stall(self, pattern: str) -> None:
        for path in Path().glob("stall-*"):
            path.unlink()
        for name in self.list_names(pattern):
            Path(f"stall-{self.get_pid(name)}").touch()

    def publish_step(self) -> None:
        """Repeats the next update until it is confirmed."""
        with self.publication_lock:
            step, start = self.step + 1, time.time()
            Path("update.jsonl").write_text("".join(json.dumps(change) + "\n" for change in model.list_changes(step)))
            command = "blindlist publish --dir c --update --timeout 60 update.jsonl"
            while (result := run_command(command, must_succeed=False)).returncode:
                log_event("publish_error", step=step, message=result.stderr[-300:])
                time.sleep(2)
            self.step, self.publication_time = step, time.time()
            version = json.loads(result.stdout)["version"]
            log_event("saved", step=step, version=version, seconds=round(time.time() - start, 2))

    def publish_periodically(self) -> None:
        while not self.is_stopped:
            if time.time() - self.publication_time > self.options.update_seconds:
                self.publish_step()
            time.sleep(1)

    def sample_nodes(self) -> None:
        while not self.is_stopped:
            time.sleep(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS)
            self.set_affinities()
            start, text = time.time(), run_command("nft list set ip check links").stdout
            links = {
                f"{one}>{other}": int(size)
                for one, other, size in re.findall(r"(\d+) \. (\d+) counter packets \d+ bytes (\d+)", text)
            }
            counter_times, statuses = [start, time.time()], self.get_statuses()
            for status in filter(None, statuses.values()):
                status["thread_seconds"] = read_thread_seconds(status["pid"])
            addresses = {name: node["addresses"] for name, node in self.read_nodes().items()}
            log_event("sample", counter_times=counter_times, links=links, statuses=statuses, addresses=addresses)

    def start_agent(self) -> str:
        """Starts an agent without state that has every publisher's URL."""
        name, port = f"agent-{self.agent_count}", FIRST_AGENT_PORT + self.agent_count
        self.agent_count += 1
        urls = [f"http://127.0.0.1:{FIRST_MIRROR_PORT + index}" for index in range(3)]
        config = {
            "client_file": "c/public/client.toml",
            "api_socket": f"{name}.sock",
            "state_directory": f"state-{name}",
        }
        config |= {"bind_address": f"127.0.0.1:{port}", "filter_source": urls[0]}
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in [*config.items(), ("filter_mirrors", urls[1:])]]
        Path(f"{name}.toml").write_text("".join(lines))
        start_process(name, f"blindlist agent --config {name}.toml")
        assert wait_until(Path(f"{name}.sock").exists, 30, 0.05) is not None, f"{name} has not started"
        return name

    def check_url(self, agent: str, url: str) -> Any:
        start = time.time()
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(f"{agent}.sock")
            connection.sendall(json.dumps({"id": 1, "url": url}).encode() + b"\n")
            result = next(event for event in map(json.loads, connection.makefile()) if event["event"] == "result")
        log_event("check", client=agent, start=start, url=url, result=result)
        return result

    def run_caller(self, agent: str) -> None:
        generator = random.Random(agent)
        while not self.is_stopped:
            self.check_url(agent, model.draw_url(generator, self.record_count))
            time.sleep(0.5)

    def start_clients(self, seconds: int) -> None:
        """Starts `replay` with one check per session and minute, and agents of which those with an even index are busy."""
        options, generator = self.options, random.Random(self.options.seed)
        session_count = int(options.load * options.planned_clients)
        Path("w").mkdir()
        Path("w/list.jsonl").write_text('{"url":"unused.test/","threat_type":"other","detail":""}\n')
        Path("w/workload.json").write_text(json.dumps({"client_count": session_count}))
        with open("w/lookups.csv", "w") as file:
            offsets = itertools.accumulate(iter(lambda: generator.expovariate(min(session_count, 6000) / 60_000), None))
            for offset in itertools.takewhile(lambda offset: offset < 1000 * seconds, offsets):
                print(
                    int(offset),
                    generator.randrange(session_count),
                    model.draw_url(generator, self.record_count),
                    sep=",",
                    file=file,
                )
        ports = f"{FIRST_AGENT_PORT}-{FIRST_AGENT_PORT + AGENT_COUNT - 1}"
        self.capture = start_process("tcpdump", f"tcpdump -i lo -U -Z root -w agents.pcap udp portrange {ports}")
        self.replay = start_process(
            "replay",
            "blindlist replay w --history history.jsonl --series series.jsonl --client-config c/public/client.toml "
            "--filter-source c/filters-publisher-2 --link-threads 1 --submit-threads 1 --timeout-seconds 400 --ready-share 0.99 "
            f"--admission-rate {max(200, session_count // 30)}",
        )
        agents = [self.start_agent() for _ in range(AGENT_COUNT)]

        def find_start() -> re.Match[str] | None:
            return re.search(r"(\S+)Z\s+INFO time 0", Path("replay.log").read_text())

        wait_until(find_start, 400)
        assert (match := find_start()), Path("replay.log").read_text()
        start = datetime.fromisoformat(match[1] + "+00:00").timestamp()
        log_event("start", replay_start=start, session_count=session_count, record_count=self.record_count)
        for agent in agents[::2]:
            start_thread(self.run_caller, agent)
        start_thread(self.sample_nodes)
        start_thread(self.publish_periodically)

    def stop_clients(self) -> None:
        self.is_stopped = True
        log_event("end", causes=self.list_causes(), leaders=self.list_leaders())
        self.capture.terminate()
        self.replay.send_signal(signal.SIGINT)
        self.replay.wait()
        for name in self.list_names("store"):
            first = 2 if name.endswith("-0") else self.get_saved_version()
            for version in range(first, self.get_saved_version() + 1):
                command = f"blindlist export --config c/nodes/{name}/config.toml --version {version}"
                lines = run_command(command, must_succeed=False).stdout.splitlines()
                rows = [json.loads(line) for line in lines if "synthetic record" not in line]
                with open("exports.jsonl", "a") as file:
                    export = {
                        "store": name,
                        "version": version,
                        "synthetic_count": len(lines) - len(rows),
                        "rows": rows,
                    }
                    print(json.dumps(export), file=file)
