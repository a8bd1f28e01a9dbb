#!/usr/bin/env python3
"""Runs one machine's part of a fault run against a started `cluster generate` deployment. See README.md."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from schedule import AUDITED_CLIENT_COUNT, UPDATE_OFFSET_MS, get_phases

CHANGES_PER_UPDATE = 750  # 300 additions, 300 deletions and 150 changed records.
FILTER_PORT = 8080
LOSS_SHARES = {"loss_1": 0.01, "loss_3": 0.03, "loss_5": 0.05}
BURST_SECONDS, BURST_LOSS_SHARE = 0.1, 0.03
SAMPLE_INTERVAL_SECONDS = 10


def fetch_json(url: str) -> Any:
    with urllib.request.urlopen(url, timeout=2) as response:
        return json.load(response)


def fetch_status(process: dict[str, Any]) -> Any:
    """Returns the /status of a process of cluster.toml, or None if it does not respond."""
    try:
        return fetch_json(f"http://{process['management_address']}/status")
    except OSError:
        return None


def run_iptables(*arguments: object) -> str:
    command = ["iptables", "--wait", *map(str, arguments)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.phases = get_phases(options.time_scale, options.duration)
        self.processes = tomllib.loads((options.dir / "cluster.toml").read_text())["processes"]
        self.local_processes = [process for process in self.processes if process["host"] == options.host]
        self.events = open(options.output / "events.jsonl", "w", buffering=1)
        self.publisher_ip = self.find_processes("publisher-0")[0]["addresses"][0].split(":")[0]

    def find_processes(self, prefix: str) -> list[dict[str, Any]]:
        return [process for process in self.processes if process["name"].startswith(prefix)]

    def get_offset(self) -> float:
        return time.time() - float(self.options.start_unix)

    def sleep_until(self, offset: float) -> None:
        time.sleep(max(0, offset - self.get_offset()))

    def record_event(self, event: str, **fields: object) -> None:
        self.events.write(json.dumps({"offset": round(self.get_offset(), 2), "event": event, **fields}) + "\n")

    def start_blindlist(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        """Starts the executable with its output in `name`.json and `name`.log."""
        output = self.options.output
        with open(output / f"{name}.json", "w") as stdout, open(output / f"{name}.log", "a") as stderr:
            return subprocess.Popen([self.options.binary, *map(str, arguments)], stdout=stdout, stderr=stderr)

    def run_blindlist(self, name: str, *arguments: object) -> int:
        exit_status = self.start_blindlist(name, *arguments).wait()
        self.record_event(name, exit_status=exit_status)
        return exit_status

    def run_cluster_command(self, command: str) -> None:
        self.run_blindlist(command, "cluster", command, "--dir", self.options.dir, "--host", self.options.host)

    def start_capture(self) -> subprocess.Popen[bytes]:
        """Captures what this machine sends. Sessions that share a socket cannot be audited, and are left out."""
        expression = f"udp and not host {self.options.load_ip}"
        path = self.options.scratch / "links.pcap"
        command = ["tcpdump", "-i", self.options.interface, "-Q", "out", "-s", "96", "-B", "65536", "-Z", "root"]
        return subprocess.Popen(
            [*command, "-w", path, expression], stderr=open(self.options.output / "capture.log", "w")
        )

    def audit_capture(self, capture: subprocess.Popen[bytes]) -> None:
        capture.terminate()
        capture.wait()
        self.run_blindlist("audit", "audit", self.options.scratch / "links.pcap", "--dir", self.options.dir, "--json")

    def drop_client_datagrams(self, sources: Iterable[str], burst_seed: str) -> None:
        """Applies the loss phases on arrival, so that captures at the sender stay complete."""
        run_iptables("-N", "CLIENT_LOSS")
        jump = ["INPUT", "-p", "udp", "-s", ",".join(sources), "-j", "CLIENT_LOSS"]
        for name, share in LOSS_SHARES.items():
            self.sleep_until(self.phases[name].start)
            run_iptables(
                "-A", "CLIENT_LOSS", "-m", "statistic", "--mode", "random", "--probability", share, "-j", "DROP"
            )
            run_iptables("-A", "CLIENT_LOSS", "-j", "RETURN")
            run_iptables("-A", *jump)
            self.sleep_until(self.phases[name].end)
            run_iptables("-D", *jump)
            dropped, passed = (int(line.split()[0]) for line in run_iptables("-vxnL", "CLIENT_LOSS").splitlines()[2:])
            run_iptables("-F", "CLIENT_LOSS")
            self.record_event(name, dropped=dropped, passed=passed)
        # Machines with the same `burst_seed` drop everything at the same times, as an outage at the client does.
        run_iptables("-A", *jump)
        generator, phase = random.Random(burst_seed), self.phases["bursts"]
        period = BURST_SECONDS / BURST_LOSS_SHARE
        for index in range(round((phase.end - phase.start) / period)):
            start = phase.start + index * period + generator.uniform(0, period - BURST_SECONDS)
            self.sleep_until(start)
            run_iptables("-A", "CLIENT_LOSS", "-j", "DROP")
            self.sleep_until(start + BURST_SECONDS)
            run_iptables("-F", "CLIENT_LOSS")
        run_iptables("-D", *jump)
        run_iptables("-X", "CLIENT_LOSS")

    def cut_off_frontend(self) -> None:
        """Drops the datagrams between one frontend of operator b and all workers, also one on the same machine."""
        frontend = next(entry for entry in self.find_processes("b-frontend") if entry["host"] == self.options.cut_host)
        rules = []
        for worker in self.find_processes("b-worker"):
            for sender, receiver in [(frontend, worker), (worker, frontend)]:
                if receiver["host"] == self.options.host:
                    (source_ip, source_port), (_, port) = (
                        entry["addresses"][-1].split(":") for entry in (sender, receiver)
                    )
                    rules.append(
                        ["INPUT", "-p", "udp", "-s", source_ip, "--sport", source_port, "--dport", port, "-j", "DROP"]
                    )
        for action, offset in [("-A", self.phases["cut_off"].start), ("-D", self.phases["cut_off"].end)]:
            self.sleep_until(offset)
            for rule in rules:
                run_iptables(action, *rule)

    def kill_processes(self) -> None:
        self.sleep_until(self.phases["kill"].start - 2)
        pids = [fetch_status(process)["pid"] for process in self.local_processes]
        self.sleep_until(self.phases["kill"].start)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        self.record_event("kill")
        self.sleep_until(self.phases["kill"].end)
        self.run_cluster_command("start")

    def restart_in_turn(self) -> None:
        """Follows "Rolling upgrade" of docs/operations.md, once the preceding host of operator a has restarted."""
        start, host = self.phases["restart"].start, self.options.host
        hosts = sorted({process["host"] for process in self.find_processes("a-")})
        predecessors = [
            entry for entry in self.find_processes("a-") if hosts.index(entry["host"]) + 1 == hosts.index(host)
        ]
        self.sleep_until(start)

        def has_restarted(process: dict[str, Any]) -> bool:
            status = fetch_status(process)
            return status is not None and status["traffic"]["uptime_ms"] / 1000 < self.get_offset() - start

        while not all(map(has_restarted, predecessors)):
            time.sleep(0.5)
        status_arguments = ["status", "--dir", self.options.dir, "--wait", 300]
        if self.run_blindlist("ready", *status_arguments) or self.run_blindlist(
            "safe", *status_arguments, "--host", host
        ):
            return
        self.run_cluster_command("down")
        self.run_cluster_command("start")
        self.run_blindlist("restarted", *status_arguments)

    def sample_processes(self) -> None:
        """Records the status, CPU time and memory of each local process until the run ends."""
        with open(self.options.output / "samples.jsonl", "w", buffering=1) as samples:
            for offset in range(0, self.options.duration + 1, SAMPLE_INTERVAL_SECONDS):
                self.sleep_until(offset)
                for status in filter(None, map(fetch_status, self.local_processes)):
                    try:
                        fields = Path(f"/proc/{status['pid']}/stat").read_text().rpartition(")")[2].split()
                    except OSError:
                        continue
                    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
                    resident_bytes = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
                    sample = {"offset": offset, "cpu_seconds": cpu_seconds, "resident_bytes": resident_bytes}
                    samples.write(json.dumps(sample | status) + "\n")

    def run_server(self) -> None:
        options = self.options
        start_thread(self.drop_client_datagrams, [options.load_ip, options.audited_ip], "requests")
        if options.host.startswith("b-"):
            start_thread(self.cut_off_frontend)
        else:
            start_thread(self.restart_in_turn)
        if options.host == options.killed_host:
            start_thread(self.kill_processes)
        self.sleep_until(0)
        capture = self.start_capture()
        self.sample_processes()
        self.audit_capture(capture)

    def run_publisher(self) -> None:
        """Hosts the prefilter files, publishes the update, and lists the saved versions in saved.json."""
        options, filter_directory = self.options, self.options.dir / "filters"
        command = [sys.executable, "-m", "http.server", str(FILTER_PORT), "-d", filter_directory]
        web_server = subprocess.Popen(command, stdout=open(options.output / "http.log", "w"), stderr=subprocess.STDOUT)
        arguments = ["--clients", 0, "--publisher-socket", options.dir / "run/publisher-0.sock"]
        arguments += ["--update-interval-ms", UPDATE_OFFSET_MS, "--changes-per-update", CHANGES_PER_UPDATE]
        arguments += ["--records", options.records, "--duration-ms", UPDATE_OFFSET_MS + 1000]
        updater = self.start_blindlist("update", "load", *self.get_session_arguments(), *arguments)
        capture = self.start_capture()
        saved_offsets: dict[int, float] = {}
        while self.get_offset() < options.duration:
            if status := fetch_status(self.local_processes[0]):
                saved_offsets.setdefault(status["version"], self.get_offset())
            time.sleep(0.2)
        updater.wait()
        steps = json.loads((options.output / "update.json").read_text())["steps_by_version"]
        saved = {"offsets": saved_offsets, "update_version": min(int(version) for version in steps if steps[version])}
        for directory in (filter_directory, options.output):
            (directory / "saved.json").write_text(json.dumps(saved))
        self.audit_capture(capture)
        self.sleep_until(options.duration + 600)
        web_server.terminate()

    def get_session_arguments(self) -> list[object]:
        arguments = ["--client-config", self.options.dir / "public/client.toml"]
        arguments += ["--filter-source", f"http://{self.publisher_ip}:{FILTER_PORT}"]
        return [*arguments, "--start-unix-ms", self.options.start_unix * 1000]

    def start_load(self, name: str, client_count: int, *further_arguments: object) -> subprocess.Popen[bytes]:
        options = self.options
        arguments = [
            *further_arguments,
            "--clients",
            client_count,
            "--records",
            options.records,
            "--seed",
            options.seed + 100,
        ]
        arguments += ["--changes-per-update", CHANGES_PER_UPDATE, "--duration-ms", options.duration * 1000]
        arguments += [
            "--ready-share",
            0.99,
            "--link-threads",
            1,
            "--submit-threads",
            1,
            "--series",
            options.output / f"{name}.series",
        ]
        return self.start_blindlist(name, "load", *self.get_session_arguments(), *arguments)

    def drop_responses(self) -> None:
        self.drop_client_datagrams({entry["addresses"][0].split(":")[0] for entry in self.processes}, "responses")

    def run_audited_clients(self) -> None:
        """Runs sessions with a socket each. Their listed checks come in bursts, which the capture must not show."""
        start_thread(self.drop_responses)
        arguments = ["--rate", 2, "--listed-share", 0.2, "--updated-share", 0.05]
        arguments += ["--burst-factor", 10, "--burst-interval-ms", 240_000, "--burst-ms", 60_000]
        load = self.start_load("audited", AUDITED_CLIENT_COUNT, *arguments)
        self.sleep_until(0)
        capture = self.start_capture()
        self.sleep_until(self.options.duration)
        self.audit_capture(capture)
        self.record_event("audited", exit_status=load.wait())

    def run_clients(self) -> None:
        """Replays one check per session and tick, beside 1% of the sessions that check harmless links only."""
        options = self.options
        start_thread(self.drop_responses)
        harmless_count = options.clients // 100
        client_count = options.clients - harmless_count - AUDITED_CLIENT_COUNT
        arguments = ["--rate", 50 * harmless_count, "--listed-share", 0, "--updated-share", 0, "--zipf-exponent", 0.5]
        harmless_load = self.start_load("harmless", harmless_count, *arguments)

        # The checks name only the first records of the list, so the checker needs no more of it.
        workload, history = options.scratch / "workload", options.scratch / "history.jsonl"
        arguments = ["--records", min(options.records, 500_000), "--clients", client_count, "--rate", client_count / 30]
        arguments += ["--listed-share", 0.005, "--updated-share", 0.0005, "--changes-per-update", CHANGES_PER_UPDATE]
        arguments += ["--duration-ms", options.duration * 1000, "--update-interval-ms", options.duration * 900]
        self.run_blindlist("workload", "workload", workload, "--seed", options.seed, *arguments)
        update_source = f"updates/{UPDATE_OFFSET_MS}.jsonl"
        next((workload / "updates").iterdir()).rename(workload / update_source)
        arguments = ["--history", history, "--series", options.output / "replay.series", "--admission-rate", 3000]
        arguments += ["--link-threads", max(1, (os.cpu_count() or 1) - 2), "--submit-threads", 1, "--ready-share", 0.99]
        self.run_blindlist("replay", "replay", workload, *self.get_session_arguments(), *arguments)

        saved = fetch_json(f"http://{self.publisher_ip}:{FILTER_PORT}/saved.json")
        with open(history, "a") as file:
            for version, offset in saved["offsets"].items():
                source = update_source if int(version) >= saved["update_version"] else "list.jsonl"
                event = {"event": "saved", "version": int(version), "source": source, "time_ms": max(0, offset * 1000)}
                file.write(json.dumps(event) + "\n")
        verifier = self.start_blindlist("verification", "verify-history", workload, history)
        extract_history(history, options.output)
        self.record_event("verification", exit_status=verifier.wait())
        self.record_event("harmless", exit_status=harmless_load.wait())


def extract_history(history: Path, output_directory: Path) -> None:
    """Keeps the lookups that had a provisional result or a refusal, and counts the others by second and version."""
    counts: dict[int, dict[int, int]] = {}
    with open(history) as lines, open(output_directory / "records.jsonl", "w") as records:
        for event in map(json.loads, lines):
            if "suspected_ms" in event or event.get("status") == "refused":
                record = {name: event.get(name) for name in ("start_ms", "end_ms", "status", "reason")}
                records.write(json.dumps(record | {"match_count": len(event.get("matches", []))}) + "\n")
            elif event["event"] == "lookup":
                versions = counts.setdefault(int(event["start_ms"] // 1000), {})
                versions[event["version"]] = versions.get(event["version"], 0) + 1
    (output_directory / "versions.json").write_text(json.dumps(counts))


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def main() -> None:
    roles = {
        "server": Machine.run_server,
        "publisher": Machine.run_publisher,
        "clients": Machine.run_clients,
        "audited-clients": Machine.run_audited_clients,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=roles)
    parser.add_argument("--binary", required=True, help="the blindlist executable")
    parser.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--host", help="this machine's name in the placement")
    parser.add_argument("--output", type=Path, required=True, help="an existing directory for the results")
    parser.add_argument("--scratch", type=Path, required=True, help="an existing directory for captures and histories")
    parser.add_argument("--interface", required=True, help="the network interface to capture")
    parser.add_argument("--load-ip", required=True, help="the address of the `clients` machine")
    parser.add_argument("--audited-ip", required=True, help="the address of the `audited-clients` machine")
    parser.add_argument("--killed-host", required=True, help="a host of operator a")
    parser.add_argument("--cut-host", required=True, help="a host of operator b with a frontend")
    parser.add_argument("--start-unix", type=int, required=True, help="time 0, in seconds")
    parser.add_argument("--duration", type=int, default=1440, help="seconds; must cover the rolling restart")
    parser.add_argument("--time-scale", type=float, default=1)
    parser.add_argument("--clients", type=int, default=180_000)
    parser.add_argument("--records", type=int, default=16_000_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    machine = Machine(options)
    cpu_lines = (line.partition(":") for line in Path("/proc/cpuinfo").read_text().splitlines())
    cpu_fields = {name.strip(): value.strip() for name, _, value in cpu_lines}
    processor = {"family": cpu_fields["cpu family"], "model": cpu_fields["model"], "cpu_count": os.cpu_count()}
    machine.record_event("begin", duration=options.duration, time_scale=options.time_scale, **processor)
    roles[options.role](machine)
    machine.record_event("end")


if __name__ == "__main__":
    main()
