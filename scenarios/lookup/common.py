"""Cluster control, network faults and agent clients for the lookup path. Imports no product code.

Environment: BLINDLIST_BIN (directory of the programs), BLINDLIST_SRC (checkout, only for deploy/rehearsal.sh),
KEEP_DIRECTORY (optional: receives the deployment and its logs). Needs root, unshare, ip, tc and nft.
Exit status: 1 if the bug shows, 0 if the promise holds, 2 if the harness failed. --control leaves out the trigger.
"""

import collections
import contextlib
import heapq
import http.client
import itertools
import json
import multiprocessing
import os
import random
import re
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback

IS_CONTROL = "--control" in sys.argv
START_TIME = time.time()


def run_isolated(test_function, timeout_seconds=295):
    """Runs test_function in new network, mount and PID namespaces. It returns whether the promise is broken."""
    if "BLINDLIST_ISOLATED" not in os.environ:
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = os.path.abspath(os.environ.get("KEEP_DIRECTORY", temporary_directory))
            os.makedirs(directory, exist_ok=True)
            environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
            environment |= {
                "BLINDLIST_ISOLATED": directory,
                "NO_COLOR": "1",
                "PATH": os.path.abspath(os.environ["BLINDLIST_BIN"]) + ":" + os.environ["PATH"],
                "REHEARSAL": os.path.abspath(os.environ.get("BLINDLIST_SRC", ".")) + "/deploy/rehearsal.sh",
            }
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
                    f'timeout {timeout_seconds} "$@"; exit $?',
                    "_",
                    sys.executable,
                    "-B",
                    "-u",
                    os.path.abspath(sys.argv[0]),
                    *sys.argv[1:],
                ],
                env=environment,
            )
        exit_status = {10: 0, 11: 1}.get(status, 2)
        print(["RESULT: the promise holds", "RESULT: the promise is broken", "RESULT: the harness failed"][exit_status])
        sys.exit(exit_status)
    try:
        assert os.getpid() < 50, "the script is not in its own PID namespace"
        os.chdir(os.environ["BLINDLIST_ISOLATED"])
        run_shell("ip link set lo up gso_max_segs 1")
        status = 11 if test_function() else 10
    except Exception:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)


def get_option(name, default):
    """Returns the value of the argument --name=VALUE, converted to the type of default."""
    return next(
        (type(default)(argument.split("=", 1)[1]) for argument in sys.argv if argument.startswith(f"--{name}=")),
        default,
    )


def print_log(text):
    sys.stdout.write(f"[{time.time() - START_TIME:6.1f}] {text}\n")


def run_shell(script, must_succeed=True):
    result = subprocess.run(["bash", "-ec", script], capture_output=True, text=True, errors="replace")
    assert result.returncode == 0 or not must_succeed, f"{script}: {result.stdout[-1500:]} {result.stderr[-1500:]}"
    return result


def start_thread(function, *arguments):
    def run():
        try:
            function(*arguments)
        except Exception:
            traceback.print_exc()
            os._exit(2)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    deadline = time.time() + timeout_seconds
    while not predicate():
        if time.time() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def fetch_status(address):
    with (
        contextlib.suppress(OSError, ValueError, http.client.HTTPException),
        contextlib.closing(http.client.HTTPConnection(address, timeout=1)) as connection,
    ):
        connection.request("GET", "/status")
        return json.loads(connection.getresponse().read())
    return {}


def is_process_running(pid):
    try:
        return (
            open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False


def set_firewall_rules(*rules):
    """Replaces the input rules of the network namespace."""
    text = (
        "flush ruleset\ntable ip faults {\nchain input {\ntype filter hook input priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def format_ports(ports):
    return "{ " + ", ".join(map(str, ports)) + " }"


def get_cut_rules(source_ports, destination_ports, is_two_way=True):
    pairs = [(source_ports, destination_ports)] + [(destination_ports, source_ports)] * is_two_way
    return [
        f"udp sport {format_ports(source)} udp dport {format_ports(destination)} drop" for source, destination in pairs
    ]


def limit_rate(rate, queue_length, source_ports=(), destination_ports=()):
    """Sends the UDP datagrams from source_ports and for destination_ports through one queue. Without a rate it ends."""
    run_shell("tc qdisc del dev lo root", False)
    if rate:
        filters = [
            f"tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip protocol 17 0xff match ip {field} {port} 0xffff flowid 1:2"
            for field, ports in (("sport", source_ports), ("dport", destination_ports))
            for port in ports
        ]
        run_shell(
            "\n".join(
                [
                    "tc qdisc add dev lo root handle 1: htb direct_qlen 100000",
                    f"tc class add dev lo parent 1: classid 1:2 htb rate {rate} quantum 65536",
                    f"tc qdisc add dev lo parent 1:2 pfifo limit {queue_length}",
                    *filters,
                ]
            )
        )


def run_relay(ports, rule_connection):
    """Forwards UDP between the published addresses on 127.0.0.1 and the nodes on 127.0.0.2, under the newest rules."""
    selector, sockets, bursts, queue, rules, counter = selectors.DefaultSelector(), {}, {}, [], [], itertools.count()

    def get_socket(address):
        if address not in sockets:
            sockets[address] = socket.socket(type=socket.SOCK_DGRAM)
            sockets[address].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
            sockets[address].bind(address)
            sockets[address].setblocking(False)
            selector.register(sockets[address], selectors.EVENT_READ, address)
        return sockets[address]

    for port in ports:
        get_socket(("127.0.0.1", port))
    selector.register(rule_connection, selectors.EVENT_READ)
    while True:
        for key, _ in selector.select(max(0, queue[0][0] - time.monotonic()) if queue else None):
            if key.data is None:
                rules = rule_connection.recv()
                continue
            with contextlib.suppress(OSError):
                while True:
                    datagram, (_, source_port) = key.fileobj.recvfrom(65536)
                    port = key.data[1]
                    output = get_socket(("127.0.0.1" if source_port in ports else "127.0.0.3", source_port))
                    destination = ("127.0.0.2" if port in ports else "127.0.0.1", port)
                    rule = next(
                        (
                            rule
                            for rule in rules
                            if source_port in rule.get("sources", [source_port])
                            and port in rule.get("destinations", [port])
                        ),
                        {},
                    )
                    burst_time, burst_share = bursts.get((source_port, port), (0, 0))
                    if time.monotonic() - burst_time > 0.05:
                        burst_time, burst_share = bursts[source_port, port] = time.monotonic(), random.random()
                    delay = (
                        rule.get("delay", 0)
                        + random.random() * rule.get("jitter", 0)
                        + burst_share * rule.get("burst_jitter", 0)
                    )
                    if random.random() >= rule.get("loss", 0):
                        heapq.heappush(queue, (time.monotonic() + delay, next(counter), output, datagram, destination))
                    if random.random() < rule.get("duplicate", 0):
                        heapq.heappush(
                            queue,
                            (
                                time.monotonic() + random.random() * rule.get("duplicate_delay", 0),
                                next(counter),
                                output,
                                datagram,
                                destination,
                            ),
                        )
        while queue and queue[0][0] <= time.monotonic():
            _, _, output, datagram, destination = heapq.heappop(queue)
            with contextlib.suppress(OSError):
                output.sendto(datagram, destination)


def insert_relay(cluster, has_server_links=True):
    """Pass it to Cluster. cluster.set_relay_rules then takes dictionaries with the optional keys sources and destinations
    (ports), delay, jitter, burst_jitter and duplicate_delay (seconds), and loss and duplicate (shares). The first match
    applies. jitter is drawn for each datagram, and burst_jitter once for the datagrams of 50 ms.
    Without has_server_links, only the clients' links pass through the relay."""
    fields = ["bind_ip", "public_bind_ip"] if has_server_links else ["public_bind_ip"]
    ports = cluster.get_ports("") if has_server_links else cluster.get_ports("frontend", 0)
    for name in cluster.nodes:
        path = f"cluster/nodes/{name}/config.toml"
        text = open(path).read()
        open(path, "w").write("".join(f'{field} = "127.0.0.2"\n' for field in fields) + text)
    receiver, sender = multiprocessing.Pipe(False)
    multiprocessing.get_context("fork").Process(target=run_relay, args=(set(ports), receiver), daemon=True).start()
    cluster.set_relay_rules = lambda *rules: sender.send(rules)


class Agent:
    """An agent process with its own ports. self.checks records each check of start_checks."""

    def __init__(self, index, client_file, filter_source):
        self.name, self.port, self.checks, self.is_checking = f"agent-{index}", 15000 + index, [], True
        os.makedirs(self.name, exist_ok=True)
        filter_lines = f'filter_source = "../{filter_source}"\nstate_directory = "state"\n' if filter_source else ""
        open(f"{self.name}/agent.toml", "w").write(
            f'client_file = "../{client_file}"\napi_socket = "api.sock"\n'
            f'bind_address = "127.0.0.1:{self.port}"\nmanagement_address = "127.0.0.1:{self.port}"\n{filter_lines}'
        )
        log_file = open(f"{self.name}/log", "a")
        self.process = subprocess.Popen(
            ["blindlist", "agent", "--config", f"{self.name}/agent.toml"], stdout=log_file, stderr=log_file
        )
        assert wait_until(self.get_details, 10, 0.02), f"{self.name} did not start"

    def get_details(self):
        return fetch_status(f"127.0.0.1:{self.port}").get("details", {})

    def get_slots(self):
        return collections.Counter(self.get_details()["slots"])

    def count_verified_slots(self):
        slots = self.get_slots()
        return slots["on_time"] + slots["late"]

    def get_protection(self):
        return "/".join(self.get_details()["protection"].values())

    def check_url(self, url, caller=None):
        """Returns the final event. The default caller is new, so that no cache answers."""
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(f"{self.name}/api.sock")
            with connection.makefile("rb") as reader:
                reader.readline()
                start_time = time.time()
                connection.sendall(
                    json.dumps({"id": 0, "url": url, "caller": caller or f"caller-{time.time_ns()}"}).encode() + b"\n"
                )
                while (event := json.loads(reader.readline()))["event"] != "result":
                    pass
                return event | {"url": url, "start": start_time, "end": time.time()}

    def start_checks(self, get_url, pause_seconds):
        """Keeps one check in flight, with pause_seconds between a result and the next check."""

        def run():
            while self.is_checking:
                self.checks.append(self.check_url(get_url(len(self.checks))))
                time.sleep(pause_seconds)

        return start_thread(run)


def count_results(checks):
    return dict(
        collections.Counter(
            check["status"] + (":" + check.get("code", check["reason"]) if check["status"] == "refused" else "")
            for check in checks
        )
    )


def wait_for_agents(agents, timeout_seconds):
    assert wait_until(
        lambda: all(agent.count_verified_slots() and agent.get_protection() == "protected" for agent in agents),
        timeout_seconds,
    ), f"the agents are not protected after timeout_seconds={timeout_seconds}"


def start_load(client_file, filter_source, options, name="load"):
    arguments = [
        "blindlist",
        "load",
        "--client-config",
        client_file,
        "--updated-share",
        "0",
        "--series",
        f"{name}.series",
        *options.split(),
    ]
    return subprocess.Popen(
        arguments + ["--filter-source", filter_source] * bool(filter_source),
        stdout=open(f"{name}.json", "w"),
        stderr=open(f"{name}.log", "w"),
    )


def stop_load(process, name="load"):
    """Ends a load of start_load, and returns its summary."""
    process.send_signal(signal.SIGINT)
    process.wait(120)
    return json.loads(open(f"{name}.json").read().splitlines()[-1])


def read_series(name="load"):
    return (
        [json.loads(line) for line in open(f"{name}.series") if line.endswith("\n")]
        if os.path.exists(f"{name}.series")
        else []
    )


def sum_slots(rows):
    return {key: sum(row["slots"][key] for row in rows) for key in ("on_time", "late", "refused", "lost", "invalid")}


class Cluster:
    """A cluster of `blindlist cluster` in the directory `cluster`, without its agent."""

    def __init__(self, options, edit_configuration=None, has_standbys=False):
        options += "" if has_standbys else " --set publisher_count=1"
        run_shell(f"blindlist cluster generate --dir cluster --base-port 14000 --no-agent --worker-threads 1 {options}")
        self.spec = tomllib.load(open("cluster/public/spec.toml", "rb"))
        self.tick_seconds = self.spec["generation"]["request_interval_ms"] / 1000
        self.nodes = {node["name"]: node for node in tomllib.load(open("cluster/cluster.toml", "rb"))["processes"]}
        self.filter_source = "cluster/filters" if "prefilter_bits" in self.spec["generation"] else None
        if edit_configuration:
            edit_configuration(self)
        run_shell("blindlist cluster up --dir cluster --timeout 90")
        self.pids = {
            node["name"]: node["pid"]
            for node in json.loads(run_shell("blindlist cluster status --dir cluster --json").stdout)["nodes"]
        }
        self.agents = []

    def add_agent(self):
        self.agents.append(Agent(len(self.agents), "cluster/public/client.toml", self.filter_source))
        return self.agents[-1]

    def start_load(self, options, name="load"):
        return start_load("cluster/public/client.toml", self.filter_source, options, name)

    def get_names(self, pattern):
        return [name for name in self.nodes if re.search(pattern, name)]

    def get_ports(self, pattern, index=None):
        """A frontend's port at index 0 serves the clients, and the one at index 1 its operator's links."""
        addresses = [self.nodes[name]["addresses"] for name in self.get_names(pattern)]
        return [
            int(address.split(":")[1])
            for group in addresses
            for address in (group if index is None else group[index : index + 1])
        ]

    def get_status(self, name):
        return fetch_status(self.nodes[name]["management_address"])

    def get_details(self, name):
        return self.get_status(name).get("details", {})

    def is_ready(self, *names):
        return all(self.get_status(name).get("is_ready") for name in names)

    def send_signal(self, signal_number, *names):
        for pid in [self.pids[name] for name in names if is_process_running(self.pids[name])]:
            os.kill(pid, signal_number)

    def kill_nodes(self, *names):
        self.send_signal(signal.SIGKILL, *names)
        assert wait_until(lambda: not any(is_process_running(self.pids[name]) for name in names), 10, 0.01)

    def start_nodes(self, *names):
        for name in names:
            log_file = open(f"cluster/logs/{name}.log", "a")
            self.pids[name] = subprocess.Popen(
                ["blindlist", "node", "--config", f"cluster/nodes/{name}/config.toml"], stdout=log_file, stderr=log_file
            ).pid

    def publish_records(self, details_by_url, timeout_seconds=30):
        """Lists each URL with its detail, or deletes it if that is None. Returns the version, or None after a failure."""
        with open("update.jsonl", "w") as file:
            for url, detail in details_by_url.items():
                file.write(
                    json.dumps(
                        {"op": "upsert", "url": url, "threat_type": "malware", "detail": detail}
                        if detail
                        else {"op": "delete", "url": url}
                    )
                    + "\n"
                )
        result = run_shell(
            f"blindlist publish --config cluster/nodes/publisher-0/config.toml --update --timeout {timeout_seconds} update.jsonl",
            False,
        )
        return json.loads(result.stdout)["version"] if result.returncode == 0 else None

    def export_backup(self):
        run_shell("blindlist export --config cluster/nodes/publisher-0/config.toml --seed-file - >backup.seed")

    def restore_backup(self):
        """Replaces the data of all stores and of the publisher with the seed file of export_backup."""
        names = self.get_names("store|publisher-0")
        self.kill_nodes(*names)
        for name in names:
            shutil.rmtree(f"cluster/data/{name}")
            os.makedirs(f"cluster/data/{name}")
        subprocess.run(["blindlist", "cluster", "restore", "--dir", "cluster", "--seed", "backup.seed"], check=True)
        self.start_nodes(*names)
        assert wait_until(lambda: self.is_ready(*names), 60), "the stores are not ready after the restore"


class Sites:
    """The three parties of docs/operations.md, deployed by its commands."""

    PRELUDE = """source "$REHEARSAL"; site=g1
sign_offline() {
    copy_site $1/$site $1/medium/$site
    blindlist init sign --dir $1/medium/$site --root-key $1/offline/root.toml "${@:2}"
    copy_site $1/medium/$site $1/$site
}
update_parties() { for party in publisher a b; do blindlist init push --dir $party/$site; reload_nodes $party; done; }
"""
    client_file, filter_source = "client.toml", "publisher/data/g1/publisher-0/filters"

    def __init__(self, plan_options, record_count=1000):
        self.run_shell(f"""blindlist plan --publishers 1 --records 10000 --machines 3 --machine-cpus 2 --scan-rate 1 {plan_options} --output plan
            for party in publisher a b; do
                blindlist init site --dir $party/$site --party $party --plan plan --addresses <(print_addresses) --base-port 20000 "${{rehearsal_options[@]}}"
                blindlist init push --dir $party/$site; sign_offline $party --new-root; done
            for party in a b; do send_files $party $party-{{root,addresses,directory}}.toml; done
            blindlist init push --dir publisher/$site""")
        threat_types = ["malware", "phishing", "unwanted", "other"]
        open("first.jsonl", "w").writelines(
            json.dumps(
                {
                    "url": f"listed-{index}.example/",
                    "threat_type": threat_types[index % 4],
                    "detail": f"synthetic record {index}",
                }
            )
            + "\n"
            for index in range(record_count)
        )
        self.run_shell("""on_host publisher blindlist init seed --dir $site --list - <first.jsonl >publisher/$site/public/first.seed
            send_files publisher publisher-{root,addresses,generation}.toml first.seed
            for party in a b; do blindlist init push --dir $party/$site --seed $party/$site/public/first.seed; done
            for party in publisher a b; do start_nodes $party; done
            for party in publisher a b; do blindlist status --dir $party/$site --wait 60; done
            cp publisher/$site/public/client.toml client.toml""")
        self.spec = tomllib.load(open("plan/spec.toml", "rb"))
        self.tick_seconds, self.agents = self.spec["generation"]["request_interval_ms"] / 1000, []

    def run_shell(self, script, must_succeed=True):
        return run_shell(self.PRELUDE + script, must_succeed)

    def add_agent(self):
        self.agents.append(
            Agent(
                len(self.agents),
                self.client_file,
                self.filter_source if "prefilter_bits" in self.spec["generation"] else None,
            )
        )
        return self.agents[-1]

    def get_details(self, name):
        return fetch_status(
            tomllib.load(open(f"{name[0]}/g1/nodes/{name}/config.toml", "rb"))["management_address"]
        ).get("details", {})

    def add_cell(self):
        self.run_shell("""for party in a b; do
                blindlist init cell 1 --dir $party/$site --addresses <(print_addresses) >>$party/$site/site.toml
                sed -i 's/^cells = .*/cells = [0, 1]/' $party/$site/site.toml
                blindlist init push --dir $party/$site; sign_offline $party; blindlist init push --dir $party/$site
                reload_nodes $party "$party-store-*"
                start_nodes $party --host=$party-{0,1,2}-c1
                blindlist status --dir $party/$site --wait 60
                send_files $party $party-directory.toml; done
            update_parties""")

    def drain_cell(self, cell_index):
        self.run_shell(f"""for party in a b; do
                sed -i 's/^drained_cells = .*/drained_cells = [{cell_index}]/' $party/$site/site.toml
                sign_offline $party; send_files $party $party-directory.toml; done
            update_parties""")
