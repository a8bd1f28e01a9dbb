"""The load of `replay`, agents of which those with an even index are busy, and the packet capture."""

import itertools
import json
import random
import re
import signal
import socket
import subprocess
import time
from datetime import datetime
from pathlib import Path
from typing import Any

import model
from deployment import Deployment
from processes import log_event, start_process, start_thread, wait_until

AGENT_COUNT, MAX_SECONDS, CHECKS_PER_SESSION_TICK = 8, 900, 0.3
MIRROR_URLS = [f"http://127.0.0.1:15100/publisher-{index}/filters" for index in range(3)]
# Server links, agents' links and streams. The sessions of `replay` send from 127.0.0.1.
CAPTURE_FILTER = "(udp and not host 127.0.0.1) or (tcp and portrange 20000-20100 and tcp[tcpflags] & tcp-push != 0)"


class Clients:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment, self.settings = deployment, deployment.settings
        self.agents: dict[str, subprocess.Popen[bytes]] = {}
        self.capture = start_process("tcpdump", f"tcpdump -i lo -s 96 -B 65536 -Z root -w all.pcap {CAPTURE_FILTER}")
        start_process("mirror", "python3 -m http.server --bind 127.0.0.1 --directory publisher/data/g1 15100")
        self.write_workload()
        self.replay = start_process(
            "replay",
            "blindlist replay workload --history history.jsonl --series series.jsonl --sample-interval-ms 250 "
            "--client-config publisher/g1/public/client.toml --filter-source publisher/data/g1/publisher-2/filters "
            "--link-threads 1 --submit-threads 1 --timeout-seconds 120 --admission-rate 300",
        )
        agents = [self.start_agent() for _ in range(AGENT_COUNT)]

        def find_start() -> re.Match[str] | None:
            return re.search(r"(\S+)Z\s+INFO time 0", Path("replay.log").read_text())

        wait_until(find_start, 130)
        assert (match := find_start()), Path("replay.log").read_text()
        log_event("start", replay_start=datetime.fromisoformat(match[1] + "+00:00").timestamp())
        for agent, caller in itertools.product(agents[::2], ["page", "user"]):
            start_thread(self.run_caller, agent, caller)
        start_thread(self.watch_streams)

    def write_workload(self) -> None:
        settings, generator = self.settings, random.Random()
        Path("workload").mkdir()
        Path("workload/list.jsonl").write_text('{"url":"unused.test/","threat_type":"other","detail":""}\n')
        Path("workload/workload.json").write_text(json.dumps({"client_count": settings.session_count}))
        checks_per_tick = settings.busy_session_count or CHECKS_PER_SESSION_TICK * settings.session_count
        interval_ms = 1000 * settings.tick_seconds / checks_per_tick
        with open("workload/lookups.csv", "w") as file:
            for index in range(int(1000 * MAX_SECONDS / interval_ms)):
                offset_ms = int(index * interval_ms)
                if settings.busy_session_count:
                    client = index % settings.busy_session_count
                    url = f"https://listed-{index // settings.busy_session_count}.example/"
                else:
                    client = generator.randrange(settings.session_count)
                    url = model.draw_url(generator, offset_ms // (1000 * settings.update_seconds), 30)
                print(offset_ms, client, url, sep=",", file=file)

    def start_agent(self) -> str:
        name = f"agent-{len(self.agents)}"
        config = {
            "client_file": "publisher/g1/public/client.toml",
            "api_socket": f"{name}.sock",
            "state_directory": f"state-{name}",
            "bind_address": f"127.0.9.{100 + len(self.agents)}:15000",
            "filter_source": MIRROR_URLS[0],
            "filter_mirrors": MIRROR_URLS[1:],
        }
        Path(f"{name}.toml").write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))
        self.agents[name] = start_process(name, f"blindlist agent --config {name}.toml")
        assert wait_until(Path(f"{name}.sock").exists, 30, 0.05) is not None, f"{name} has not started"
        return name

    def check_url(self, agent: str, url: str, caller: str = "probe") -> Any:
        start, decisions = time.time(), list[object]()
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(26 * self.settings.tick_seconds + 20)
            connection.connect(f"{agent}.sock")
            connection.sendall(json.dumps({"id": 1, "url": url, "caller": caller}).encode() + b"\n")
            try:
                for result in map(json.loads, connection.makefile()):
                    if result["event"] == "result":
                        log_event("check", client=agent, start=start, url=url, result=result, decisions=decisions)
                        return result
                    if result["event"] == "suspected" and "version" in result:
                        decisions.append(result)
            except TimeoutError:
                pass
        log_event("no_result", client=agent, start=start, url=url)
        return {"status": "missing"}

    def run_caller(self, agent: str, caller: str) -> None:
        """The caller `page` keeps the agent's slots full. `user` checks mostly URLs that need no slot."""
        generator = random.Random()
        while not self.deployment.is_stopped:
            url = model.draw_url(generator, self.deployment.step, 0 if caller == "page" else 1000)
            self.check_url(agent, url, caller)
            time.sleep(0.3)

    def watch_streams(self) -> None:
        seen: set[tuple[str, str]] = set()
        while not self.deployment.is_stopped:
            text = subprocess.run("ss -tnpH state established".split(), capture_output=True, text=True).stdout
            names = {str(process.pid): name for name, process in list(self.agents.items())}
            for port, pid in set(re.findall(r":(\d+) +127\.0\.[12]\.\d+:\d+ .*pid=(\d+)", text)) - seen:
                seen.add((port, pid))
                if pid in names:
                    log_event("stream", client=names[pid], port=int(port))
            time.sleep(2)

    def stop(self) -> None:
        processes = self.agents | {"replay": self.replay}
        log_event("end", exited=[name for name, process in processes.items() if process.poll() is not None])
        self.capture.terminate()
        self.replay.send_signal(signal.SIGINT)
        self.capture.wait()
        wait_until(lambda: self.replay.poll() is not None, 15)
