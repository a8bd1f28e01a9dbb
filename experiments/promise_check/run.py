#!/usr/bin/env python3
"""Records what the clients and publishers of a loopback `fleet` cluster get while its processes fail. `verify.py` checks the record.

Run it in its own namespaces, which also stop every process at the end:

    unshare --net --mount-proc --pid --kill-child run.py SCENARIO BINARY OLD_BINARY OUTPUT_DIRECTORY
"""

import argparse
import hashlib
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

WRITER_COUNT, HOSTS_PER_WRITER, STABLE_COUNT, SESSION_COUNT = 3, 60, 3000, 150
MIRROR_PORT, FIRST_AGENT_PORT = 11200, 11300
AGENTS = ["steady", "restarted", "stream", "no-links", "old"]
THREAT_TYPES = ["malware", "phishing", "unwanted", "other"]
stop_event, log_lock = threading.Event(), threading.Lock()
agent_processes: dict[str, subprocess.Popen[bytes]] = {}


def log_event(event: str, **fields: object) -> None:
    with log_lock, open("events.jsonl", "a") as file:
        print(json.dumps({"event": event, "time": time.time(), **fields}), file=file)


def run_command(command: str, binary: Path | None = None) -> subprocess.CompletedProcess[str]:
    return subprocess.run([binary or options.binary, *command.split(), "--dir", "c"], capture_output=True, text=True)


def start_process(log_name: str, *command: object) -> subprocess.Popen[bytes]:
    with open(f"{log_name}.log", "a") as log:
        return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def write_json_lines(path: str, values: list[dict[str, Any]]) -> None:
    Path(path).write_text("".join(json.dumps(value) + "\n" for value in values))


def draw_url(generator: random.Random) -> str:
    changing = f"w{generator.randrange(WRITER_COUNT)}-{generator.randrange(HOSTS_PER_WRITER)}.example"
    stable = f"stable-{int(STABLE_COUNT ** generator.random()) - 1}.example"
    hosts = [changing, stable, f"harmless-{generator.randrange(10**6)}.example"]
    return f"https://{generator.choices(hosts, [3, 1, 6])[0]}/{generator.choice(['', 'kit'])}"


def run_writer(writer_index: int) -> None:
    """Publishes changes of its own hosts. A host and its path change together, and a marker identifies each update."""
    generator = random.Random(options.seed * 100 + writer_index)
    for step in itertools.count():
        if stop_event.wait(generator.choice([0, 0, 1, 3, 8, 20]) * options.tick_ms / 4000):
            return
        changes = [
            {"op": "upsert", "url": f"marker-{writer_index}-{step}.example/", "threat_type": "other", "detail": ""}
        ]
        for host_index in generator.sample(range(HOSTS_PER_WRITER), 20):
            record = {"op": "upsert", "threat_type": generator.choice(THREAT_TYPES), "detail": f"step {step}"}
            fields = record if generator.random() < 0.5 else {"op": "delete"}
            changes += [{"url": f"w{writer_index}-{host_index}.example/{path}", **fields} for path in ["", "kit"]]
        if writer_index == 0 and step % 4 < 2:
            fields = record if step % 4 == 0 else {"op": "delete"}
            changes += [{"url": f"bulk-{index}.example/", **fields} for index in range(options.bulk_count)]
        write_json_lines(f"update-{writer_index}.jsonl", changes)
        publish_until_saved(f"publish --update update-{writer_index}.jsonl", changes)


def run_publisher_command(command: str) -> subprocess.CompletedProcess[str]:
    arguments = [*command.split(), "--config", "c/nodes/publisher-0/config.toml", "--timeout", "60"]
    return subprocess.run([publisher_binary, *arguments], capture_output=True, text=True)


def publish_until_saved(command: str, changes: list[dict[str, Any]]) -> None:
    log_event("submitted", changes=changes)
    for attempt in itertools.count():
        result = run_publisher_command(command)
        if result.returncode == 0:
            return log_event(
                "saved", url=changes[0]["url"], attempt=attempt, version=json.loads(result.stdout)["version"]
            )
        log_event("publish_error", message=result.stderr[-200:])
        time.sleep(1)


def run_editor() -> None:
    """Allowlists stable hosts, and submits files that must change nothing."""
    Path("shrunk.txt").write_text("".join(f"stable-{index}.example\n" for index in range(STABLE_COUNT // 2)))
    Path("truncated.txt").write_text("refused.example\nhttps://docs.example/")
    for step in itertools.count():
        if stop_event.wait(3 * options.tick_ms / 1000):
            return
        url = f"stable-{2 * step + 1}.example/"
        publish_until_saved(f"allow {url}", [{"op": "delete", "url": url}])
        Path("allowlisted.txt").write_text(f"{url}\n")
        commands = ["publish --update allowlisted.txt", "publish --dry-run --allow-shrink shrunk.txt"]
        if publisher_binary == options.binary:
            commands += ["publish shrunk.txt", "publish --update truncated.txt"]
        for command in commands:
            log_event("guarded", command=command, exit_code=run_publisher_command(command).returncode)


def watch_filter_files() -> None:
    seen = set()
    while not stop_event.wait(0.5):
        for path in Path("c/filters").glob("[0-9]*"):
            try:
                if (key := (path.name, path.stat().st_mtime_ns)) not in seen:
                    log_event("filter_file", name=path.name, digest=hashlib.sha256(path.read_bytes()).hexdigest())
                    seen.add(key)
            except FileNotFoundError:
                pass


def start_agent(name: str, binary: Path) -> None:
    config: dict[str, object] = {
        "client_file": "c/public/client.toml",
        "api_socket": f"{name}.sock",
        "filter_source": f"http://127.0.0.1:{MIRROR_PORT}",
        "state_directory": f"state-{name}",
        "bind_address": f"127.0.0.1:{FIRST_AGENT_PORT + next(agent_start_counter)}",
    }
    if name == "no-links":
        config |= {"disable_links": True, "filter_update_interval_ms": 5000}
    Path(f"{name}.toml").write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))
    agent_processes[name] = start_process(name, binary, "agent", "--config", f"{name}.toml")


def run_caller(agent: str, caller_index: int) -> None:
    generator = random.Random(f"{options.seed} {agent} {caller_index}")
    for connection_index in itertools.count():
        try:
            with socket.socket(socket.AF_UNIX) as connection:
                connection.connect(f"{agent}.sock")
                reader = connection.makefile()
                reader.readline()
                while not stop_event.wait(0.1):
                    url, start, is_suspected = draw_url(generator), time.time(), False
                    connection.sendall(json.dumps({"id": 1, "url": url}).encode() + b"\n")
                    while (result := json.loads(reader.readline()))["event"] == "suspected":
                        is_suspected = True
                    client = f"{agent}/{caller_index}/{connection_index}"
                    log_event("check", client=client, start=start, url=url, result=result, is_suspected=is_suspected)
                return
        except (OSError, json.JSONDecodeError):
            time.sleep(0.1)


def list_nodes() -> list[dict[str, Any]]:
    return list(json.loads(run_command("cluster status --json").stdout)["nodes"])


def inject_fault(action: str, prefixes: str, seconds: float, binary: Path | None = None) -> None:
    """Applies `action` for `seconds` to the nodes whose names start with one of `prefixes`."""
    nodes = [node for node in list_nodes() if node["name"].startswith(tuple(prefixes.split()))]
    log_event("fault", action=action, nodes=prefixes, seconds=seconds)
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP if action == "pause" else signal.SIGKILL)
    time.sleep(seconds)
    for node in nodes:
        data_directory, backup_directory = f"c/data/{node['name']}", f"backup/nodes/{node['name']}"
        if action == "pause":
            os.kill(node["pid"], signal.SIGCONT)
        if action == "backup":
            shutil.copytree(data_directory, backup_directory)
        if action in ("wipe", "restore"):
            shutil.rmtree(data_directory)
        if action == "restore":
            shutil.copytree(backup_directory, data_directory)
    if action != "pause":
        run_command("cluster down " + " ".join(node["name"] for node in nodes))
        run_command("cluster start --no-wait " + " ".join(node["name"] for node in nodes), binary).check_returncode()


def wait_for_recovery() -> None:
    start, result = time.time(), run_command("status --wait 90")
    log_event("recovery", seconds=round(time.time() - start, 1), failure=result.stdout if result.returncode else None)
    time.sleep(2 * options.tick_ms / 1000)


def restart_agents() -> None:
    """Restarts two agents in turn with their present, an old, a damaged and an empty state directory."""
    for action in itertools.chain(["backup"], itertools.cycle(["keep", "restore", "damage", "restore", "wipe"])):
        if stop_event.wait(10 * options.tick_ms / 1000):
            return
        for name in ["restarted", "no-links"]:
            agent_processes[name].kill()
            agent_processes[name].wait()
            directory = Path(f"state-{name}")
            if action == "backup":
                shutil.copytree(directory, f"backup/{name}")
            if action in ("restore", "wipe"):
                shutil.rmtree(directory)
            if action == "restore":
                shutil.copytree(f"backup/{name}", directory)
            for path in directory.glob("*/*.snapshot") if action == "damage" else []:
                contents = bytearray(path.read_bytes())
                contents[len(contents) // 2] ^= 1
                path.write_bytes(contents)
            log_event("agent_restart", name=name, action=action)
            start_agent(name, options.binary)


def run_faults() -> None:
    for fault in [
        ("backup", "a- b- publisher", 1),
        ("kill", "a-frontend-0 b-worker-1 a-store-1", 4),
        ("wipe", "b-store-0 a-worker-0 publisher", 2),
        ("kill", "b-", 6),
        ("pause", "a-store-0 b-frontend-1 a-worker-2", 7),
        ("restore", "a-store-2 b-worker publisher", 1),
        ("pause", "b-frontend b-worker", options.freshness_ms / 1000 + 12),
        ("restore", "a-", 2),
        ("kill", "a-store publisher", 1),
        ("wipe", "b-", 2),
    ]:
        inject_fault(*fault)
        wait_for_recovery()


def partition_nodes(names: str) -> None:
    """Replaces the partition by one between the nodes `names` and all others."""
    log_event("fault", action="partition", nodes=names, seconds=0)
    addresses = [address for node in list_nodes() if node["name"] in names.split() for address in node["addresses"]]
    ports = "{" + ",".join(["1", *(address.split(":")[1] for address in addresses)]) + "}"
    rules = f"udp sport {ports} udp dport != {ports} drop; udp sport != {ports} udp dport {ports} drop;"
    table = f"table ip partition {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
    subprocess.run(["nft", f"table ip partition; delete table ip partition; {table}"], check=True)


def run_partitions() -> None:
    """Leaves each operator's frontends one store that misses versions, and then adds a second with an old or intact disk."""
    for action in ["restore", "kill"]:
        shutil.rmtree("backup/nodes", ignore_errors=True)
        inject_fault("backup", "a-store-1 b-store-1", 0.2)
        wait_for_recovery()
        partition_nodes("a-store-1 a-store-2 b-store-1 b-store-2 publisher-0")
        agent_processes["steady"].send_signal(signal.SIGSTOP)
        time.sleep(options.freshness_ms / 2000)
        restart = start_thread(inject_fault, action, "a-store-1 b-store-1", 4)
        time.sleep(2)
        partition_nodes("a-store-2 b-store-2 publisher-0")
        restart.join()
        time.sleep(options.freshness_ms / 2000 + 15)
        agent_processes["steady"].send_signal(signal.SIGCONT)
        time.sleep(10)
        partition_nodes("")
        wait_for_recovery()


def run_restarts() -> None:
    """Kills and pauses random sets of nodes, whose disks stay intact, without waiting for the previous recovery."""
    generator, names = random.Random(options.seed), [node["name"] for node in list_nodes()]
    names += 2 * [name for name in names if "store" in name or "publisher" in name]
    end = time.time() + options.seconds - 30
    while time.time() < end:
        for _ in range(4):
            prefixes = " ".join(generator.sample(names, generator.randint(1, 6)))
            inject_fault(generator.choice(["kill", "kill", "pause"]), prefixes, generator.uniform(0.1, 3))
            time.sleep(generator.uniform(0, 1.5))
        wait_for_recovery()


def run_operator_restarts() -> None:
    for prefixes in ["b-", "a- publisher"]:
        inject_fault("kill", prefixes, 10)
        wait_for_recovery()


def run_upgrade() -> None:
    global publisher_binary
    for prefix in ["a-store-0", "a-frontend", "b-worker", "a-store", "publisher", "a-worker", "b-store", "b-frontend"]:
        names = " ".join(node["name"] for node in list_nodes() if node["name"].startswith(prefix))
        log_event("fault", action="upgrade", nodes=prefix, seconds=0)
        result = run_command(f"rolling-restart --timeout 90 {names}")
        log_event("recovery", seconds=0, failure=result.stdout + result.stderr if result.returncode else None)
        if prefix == "publisher":
            publisher_binary = options.binary
        wait_for_recovery()
    log_event("fault", action="upgrade", nodes="agent", seconds=0)
    agent_processes["old"].kill()
    agent_processes["old"].wait()
    start_agent("old", options.binary)


def run_scenario() -> None:
    subprocess.run("ip link set lo up".split(), check=True)
    rule = f"udp sport {FIRST_AGENT_PORT + AGENTS.index('stream')} drop"
    subprocess.run(
        ["nft", f"table ip test {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"], check=True
    )
    Path("w").mkdir()
    records = [
        {"url": f"stable-{index}.example/", "threat_type": "malware", "detail": str(index)}
        for index in range(STABLE_COUNT)
    ]
    write_json_lines("w/list.jsonl", records)
    Path("w/workload.json").write_text(
        json.dumps({"client_count": SESSION_COUNT, "max_refused_share": 1, "max_missed_slot_share": 1})
    )
    generator, offsets = random.Random(options.seed), range(0, 1000 * options.seconds, options.tick_ms // SESSION_COUNT)
    Path("w/lookups.csv").write_text(
        "".join(f"{offset},{generator.randrange(SESSION_COUNT)},{draw_url(generator)}\n" for offset in offsets)
    )
    settings = f"--tick-ms {options.tick_ms} --set generation.freshness_ms={options.freshness_ms}"
    result = run_command(
        f"cluster up --profile fleet --list w/list.jsonl --clients 400 --no-agent --worker-threads 1 --base-port 11000 {settings}",
        publisher_binary,
    )
    assert result.returncode == 0, result.stderr
    capture = start_process(
        "tcpdump", *"tcpdump -i lo -s 128 -B 65536 -Z root -w links.pcap portrange 11000-11026".split()
    )
    start_process("mirror", *f"python3 -m http.server --bind 127.0.0.1 --directory c/filters {MIRROR_PORT}".split())
    for name in AGENTS:
        start_agent(name, options.old_binary if name == "old" else options.binary)
    start = int(time.time()) + 12 + 2 * options.tick_ms // 1000
    log_event("start", replay_start=start, freshness_ms=options.freshness_ms)
    arguments = f"replay w --history history.jsonl --client-config c/public/client.toml --filter-source c/filters --link-threads 2 --start-unix-ms {start}000"
    replay = start_process("replay", publisher_binary, *arguments.split())
    threads = [start_thread(run_caller, name, index) for name in AGENTS for index in range(2)]
    time.sleep(start - time.time())
    threads += [start_thread(run_writer, index) for index in range(WRITER_COUNT)]
    threads += map(start_thread, [run_editor, watch_filter_files, restart_agents])
    time.sleep(20)
    SCENARIOS[options.scenario]()
    log_event("fault", action="none", nodes="", seconds=0)
    replay.wait()
    stop_event.set()
    deadline = time.time() + 30 + 10 * options.tick_ms / 1000
    for thread in threads:
        thread.join(max(0, deadline - time.time()))
    log_event(
        "end",
        blocked_threads=[thread.name for thread in threads if thread.is_alive()],
        dead_nodes=[node["name"] for node in list_nodes() if not node["pid"]],
    )
    capture.terminate()
    capture.wait()
    run_command("cluster down")


SCENARIOS = {
    "faults": run_faults,
    "partitions": run_partitions,
    "restarts": run_restarts,
    "operators": run_operator_restarts,
    "upgrade": run_upgrade,
}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("scenario", choices=SCENARIOS)
for argument in ["binary", "old_binary", "output_directory"]:
    parser.add_argument(argument, type=lambda text: Path(text).resolve())
for argument, default in [
    ("--seed", 1),
    ("--bulk-count", 0),
    ("--seconds", 270),
    ("--tick-ms", 4000),
    ("--freshness-ms", 40_000),
]:
    parser.add_argument(argument, type=int, default=default)
options = parser.parse_args()
if os.getpid() != 1:
    parser.error("expected to be process 1 of new PID and network namespaces")
publisher_binary = options.old_binary if options.scenario == "upgrade" else options.binary
agent_start_counter = itertools.count()
for variable in [name for name in os.environ if name.lower().endswith("_proxy")]:
    del os.environ[variable]
options.output_directory.mkdir()
os.chdir(options.output_directory)
run_scenario()
