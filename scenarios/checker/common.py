"""Deploys Blindlist by the runbook, runs agents in their own network namespaces, injects faults and records all of it.

Environment: BLINDLIST_BIN (directory of the programs), BLINDLIST_SRC (checkout, for deploy/rehearsal.sh),
KEEP_DIRECTORY (optional: receives the deployment, the record and the captures), TIMEOUT_SECONDS (default 290).
Exit status of a script: 1 if a promise is broken, 0 if not, 2 if the harness failed. Imports no product code.
"""

import contextlib
import ctypes
import glob
import hashlib
import http.client
import json
import os
import random
import re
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
THREAT_TYPES = ["malware", "phishing", "unwanted", "other"]
STATIC_RECORD_COUNT = 3000
HOT_HOST_COUNT = 30
# The record of an exception. Every other record is [threat_type, detail].
EXCEPTION = [None, ""]
# In bytes, around the boundaries of a stripe's chunks.
DETAIL_SIZES = [0, 7, 49, 50, 51, 100, 101, 150, 151, 199, 200, 200]
# By hash, the entries of concurrent writers. No agent checks them, and the digest of an export omits them.
LEDGER_KEYS = {
    hashlib.sha256(key.encode()).hexdigest(): key for key in (f"ledger-{index}.test/" for index in range(200))
}
SHELL_PRELUDE = """set -e; source "$REHEARSAL"; network=10.77 site=g1
sign_offline() {
    copy_site $1/$site $1/medium/$site
    blindlist init sign --dir $1/medium/$site --root-key $1/offline/root.toml "${@:2}"
    copy_site $1/medium/$site $1/$site
}
update_parties() { for party in publisher a b; do blindlist init push --dir $party/$site; reload_nodes $party; done; }
"""


def run_isolated(test_function):
    """Runs test_function in new network, mount and PID namespaces. It returns whether a promise is broken."""
    if "BLINDLIST_ISOLATED" not in os.environ:
        with tempfile.TemporaryDirectory() as temporary_directory:
            directory = os.path.abspath(os.environ.get("KEEP_DIRECTORY", temporary_directory))
            os.makedirs(directory, exist_ok=True)
            environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
            environment |= {
                "BLINDLIST_ISOLATED": directory,
                "NO_COLOR": "1",
                "PATH": os.path.abspath(os.environ["BLINDLIST_BIN"]) + ":" + os.environ["PATH"],
                "REHEARSAL": os.path.abspath(os.environ["BLINDLIST_SRC"]) + "/deploy/rehearsal.sh",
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
                    'timeout "${TIMEOUT_SECONDS:-290}" "$@"; exit $?',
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
        print(["RESULT: the promises hold", "RESULT: a promise is broken", "RESULT: the harness failed"][exit_status])
        sys.exit(exit_status)
    try:
        assert os.getpid() < 50, "the script is not in its own PID namespace"
        os.chdir(os.environ["BLINDLIST_ISOLATED"])
        run_shell("""mount -t tmpfs tmpfs /run; ip link set lo up gso_max_segs 1; ip address add 10.77.0.1/16 dev lo
            ip link add clients address 02:00:00:00:00:01 type bridge; ip address add 10.78.0.1/16 dev clients; ip link set clients up gso_max_segs 1""")
        status = 11 if test_function() else 10
    except Exception:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)


def run_command(*arguments, **options):
    return subprocess.run(
        [str(argument) for argument in arguments], capture_output=True, text=True, errors="replace", **options
    )


def run_shell(script, must_succeed=True):
    result = run_command("bash", "-c", SHELL_PRELUDE + script)
    with open("commands.log", "a") as log_file:
        log_file.write(f"### {time.time():.1f} {script}\n{result.stdout}{result.stderr}")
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


def fetch_text(address, path):
    connection = http.client.HTTPConnection(address, timeout=1)
    try:
        connection.request("GET", path)
        return connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def apply_firewall_rules(rules, prefix=()):
    """Replaces the input rules of a namespace. Captures still show the packets that these rules drop."""
    text = (
        "flush ruleset\ntable ip faults {\nchain input {\ntype filter hook input priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run([*prefix, "nft", "-f", "-"], input=text, text=True, check=True)


def get_static_records():
    return {
        f"listed-{index}.test/": [THREAT_TYPES[index % 4], f"static record {index}"]
        for index in range(STATIC_RECORD_COUNT)
    }


def compute_list_digest(records_by_hash):
    return hashlib.sha256(json.dumps(sorted(records_by_hash.items())).encode()).hexdigest()


def list_expressions(url):
    """Returns the entries that cover url, most specific first. Supports short hosts and paths without a query or escapes."""
    host, *segments = url.removeprefix("http://").split("/")
    labels = host.split(".")
    directories = ["".join(f"{name}/" for name in segments[:count]) for count in reversed(range(len(segments)))]
    paths = dict.fromkeys(["/".join(segments), *directories])
    return [f"{'.'.join(labels[index:])}/{path}" for index in range(len(labels) - 1) for path in paths]


def create_detail(generator):
    """Returns random text, so that chunks of two versions differ. Its characters cross the boundaries of chunks."""
    size = generator.choice(DETAIL_SIZES)
    text = "".join(generator.choices("abcdefghijklmnopqrstuvwxyzé語😀", k=size)).encode()[:size].decode(errors="ignore")
    return text + "x" * (size - len(text.encode()))


def format_entry(expression, record, has_operation=True):
    fields = {"threat_type": record[0], "detail": record[1]} if record else {}
    entry = {"url": expression} | ({"exception": True} if record == EXCEPTION else fields)
    return json.dumps(entry | ({"op": "upsert" if record else "delete"} if has_operation else {})) + "\n"


def is_process_running(pid):
    try:
        return (
            open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False


class Deployment:
    """Three parties with three hosts per operator. self.record is everything that the checker may use, besides the captures."""

    def __init__(self, plan_options, tmpfs_size=None, max_records=20000, publisher_count=1, **spec_fields):
        run_shell(
            f"blindlist plan --publishers {publisher_count} --records {max_records} --machines 3 --machine-cpus 2 --scan-rate 1 {plan_options} --output plan"
        )
        text = open("plan/spec.toml").read()
        for name, value in spec_fields.items():
            text, count = re.subn(rf"(?m)^{name} = .*", f"{name} = {value}", text)
            assert count == 1, f"spec.toml has no field {name}"
        open("plan/spec.toml", "w").write(text)
        self.spec = tomllib.loads(text)
        self.tick_seconds = self.spec["generation"]["request_interval_ms"] / 1000
        self.freshness_seconds = self.spec["generation"]["freshness_ms"] / 1000
        open("first.jsonl", "w").writelines(
            format_entry(*item, False) for item in (get_static_records() | {"step.test/": ["other", "0"]}).items()
        )
        run_shell("""for party in publisher a b; do
                blindlist init site --dir $party/$site --party $party --plan plan --addresses <(print_addresses) --base-port 20000 "${rehearsal_options[@]}"
                sed -i 's/^expose_management = false/expose_management = true/' $party/$site/site.toml
                blindlist init push --dir $party/$site; sign_offline $party --new-root; done
            for party in a b; do send_files $party $party-{root,addresses,directory}.toml; done
            blindlist init push --dir publisher/$site
            on_host publisher blindlist init seed --dir $site --list - <first.jsonl >publisher/$site/public/first.seed
            send_files publisher publisher-{root,addresses,generation}.toml first.seed""")
        self.nodes, self.agents = {}, {}
        for party in ("publisher", "a", "b"):
            for name in run_shell(f"blindlist init nodes --dir {party}/g1").stdout.split():
                self.nodes[name] = {
                    "party": party,
                    "role": name.split("-")[-2],
                    "data": f"{party}/data/g1/{name}/data",
                    "config": f"{party}/g1/nodes/{name}/config.toml",
                    "addresses": [],
                }
                if tmpfs_size and self.nodes[name]["role"] != "frontend":
                    run_shell(
                        f"mkdir -p {self.nodes[name]['data']}; mount -t tmpfs -o size={tmpfs_size} tmpfs {self.nodes[name]['data']}"
                    )
        run_shell("""for party in a b; do blindlist init push --dir $party/$site --seed $party/$site/public/first.seed; done
            for party in publisher a b; do start_nodes $party; done
            for party in publisher a b; do blindlist status --dir $party/$site --wait 60; done
            cp publisher/$site/public/client.toml client.toml""")
        sockets = run_command("ss", "-Hulpn").stdout.splitlines()
        for name, node in self.nodes.items():
            node["addresses"] = [line.split()[3] for line in sockets if f"pid={self.get_pid(name)}," in line]
            node["management"] = tomllib.load(open(node["config"], "rb"))["management_address"]
        self.record = {
            "spec": self.spec,
            "nodes": self.nodes,
            "agents": {},
            "faults": [],
            "checks": [],
            "steps": [{}],
            "publications": [],
            "exports": [],
            "statuses": [],
            "protection_events": [],
            "load_phases": [],
            "restores": [],
            "revocations": [],
            "searches": [],
            "expectations": [],
            "writes": [],
            "profile_changes": [],
        }
        self.random = random.Random(os.environ.get("SEED", "1"))
        self.rules, self.captures, self.lock = {}, [], threading.Lock()
        self.state, self.states, self.unconfirmed_changes = {}, [{}], {}
        self.is_checking, self.is_publishing, self.start_time = True, True, time.time()
        self.use_leader, self.command_timeout_seconds = False, 45

    def print_log(self, text):
        sys.stdout.write(f"[{time.time() - self.start_time:6.1f}] {text}\n")

    def get_names(self, pattern):
        return [name for name in self.nodes if re.search(pattern, name)]

    def get_pid(self, name):
        if name in self.agents:
            return self.agents[name].process.pid
        with contextlib.suppress(OSError, ValueError):
            return int(open(f"{self.nodes[name]['party']}/run/g1/{name}.pid").read())

    def get_status(self, name):
        return json.loads(
            fetch_text((self.nodes.get(name) or self.record["agents"][name])["management"], "/status") or "{}"
        )

    def send_signal(self, names, signal_number):
        for pid in filter(is_process_running, filter(None, map(self.get_pid, names))):
            os.kill(pid, signal_number)

    def kill_processes(self, *names):
        self.send_signal(names, signal.SIGKILL)
        assert wait_until(lambda: not any(is_process_running(self.get_pid(name)) for name in names), 10, 0.01)

    def start_processes(self, *names):
        for name in names:
            self.agents[name].start_process() if name in self.agents else run_shell(
                f"start_nodes {self.nodes[name]['party']} {name}"
            )

    def expect(self, promise, is_met, text):
        """Records the outcome of a condition that only the scenario can state, such as a recovery."""
        self.record["expectations"].append(
            {"promise": promise, "is_met": bool(is_met), "text": text, "time": time.time()}
        )
        if not is_met:
            self.print_log(f"NOT MET: {promise} {text}")

    def wait_for_nodes(self, timeout_seconds=60):
        return all(
            run_shell(f"blindlist status --dir {party}/g1 --wait {timeout_seconds}", False).returncode == 0
            for party in ("publisher", "a", "b")
        )

    def wait_for_agents(self, timeout_seconds):
        return wait_until(lambda: all(agent.is_answering() for agent in self.agents.values()), timeout_seconds)

    @contextlib.contextmanager
    def record_fault(self, kind, names, is_tolerated=False):
        """is_tolerated states that the fault is within the redundancy, so that no check of a healthy agent may be refused."""
        fault = {
            "kind": kind,
            "names": list(names),
            "start": time.time(),
            "end": float("inf"),
            "is_tolerated": is_tolerated,
        }
        self.record["faults"].append(fault)
        self.print_log(f"{kind} {' '.join(names)}")
        yield fault
        fault["end"] = time.time()

    def set_rules(self, key, rules):
        with self.lock:
            self.rules[key] = rules
            apply_firewall_rules([rule for rule_list in self.rules.values() for rule in rule_list])

    def get_data_directory(self, name):
        return f"{name}/state" if name in self.agents else self.nodes[name]["data"]

    def wipe_disk(self, name):
        for entry in list(os.scandir(self.get_data_directory(name))):
            shutil.rmtree(entry.path) if entry.is_dir() else os.remove(entry.path)

    def corrupt_files(self, name):
        for path in glob.glob(self.get_data_directory(name) + "/**", recursive=True):
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                if (size := os.path.getsize(path)) and self.random.random() < 0.5:
                    offset = self.random.randrange(size)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x10]), offset)

    def inject_fault(self, kind, names, seconds, is_tolerated=False):
        """Kinds: kill, pause, cut, cut_inbound, cut_outbound, wipe, old_disk, corrupt, corrupt_live, delete_live, full_disk."""
        if kind == "old_disk":
            for name in names:
                run_command("rm", "-rf", f"old-{name}")
                run_command("cp", "-a", self.get_data_directory(name), f"old-{name}")
            time.sleep(seconds)
        with self.record_fault(kind, names, is_tolerated) as fault:
            if kind in ("kill", "wipe", "old_disk", "corrupt"):
                self.kill_processes(*names)
                for name in names:
                    if kind in ("wipe", "old_disk"):
                        self.wipe_disk(name)
                    if kind == "old_disk":
                        run_command("cp", "-a", f"old-{name}/.", self.get_data_directory(name))
                    if kind == "corrupt":
                        self.corrupt_files(name)
                time.sleep(0 if kind == "old_disk" else seconds)
                self.start_processes(*names)
            elif kind == "pause":
                self.send_signal(names, signal.SIGSTOP)
                time.sleep(seconds)
                self.send_signal(names, signal.SIGCONT)
            elif kind in ("cut", "cut_inbound", "cut_outbound"):
                rules = []
                for name in names:
                    if name in self.agents:
                        self.agents[name].set_rules(["ip saddr 10.77.0.0/16 drop"] * (kind != "cut_outbound"))
                        rules += [f"ip saddr {self.agents[name].ip} ip daddr 10.77.0.0/16 drop"] * (
                            kind != "cut_inbound"
                        )
                    for ip, port in (address.split(":") for address in self.nodes.get(name, {}).get("addresses", [])):
                        rules += [
                            f"ip daddr {ip} meta l4proto {{ tcp, udp }} th dport {port} ip saddr 10.78.0.0/16 drop",
                            f"ip daddr {ip} udp dport {port} drop",
                        ] * (kind != "cut_outbound")
                        rules += [f"ip saddr {ip} udp sport {port} drop"] * (kind != "cut_inbound")
                self.set_rules(id(fault), rules)
                time.sleep(seconds)
                self.set_rules(id(fault), [])
                for name in set(names) & set(self.agents):
                    self.agents[name].set_rules([])
            elif kind == "full_disk":
                for directory in map(self.get_data_directory, names):
                    assert os.path.ismount(directory), f"{directory} is not a tmpfs"
                    run_command("dd", "if=/dev/zero", f"of={directory}/filler", "bs=4k")
                time.sleep(seconds)
                for name in names:
                    run_command("rm", "-f", f"{self.get_data_directory(name)}/filler")
            else:
                for name in names:
                    {"corrupt_live": self.corrupt_files, "delete_live": self.wipe_disk}[kind](name)
                time.sleep(seconds)

    def find_leader(self):
        details = {name: self.get_status(name).get("details", {}) for name in self.get_names("publisher")}
        leaders = [(status["epoch"], name) for name, status in details.items() if status.get("is_leader")]
        return max(leaders)[1] if leaders else None

    def run_publisher_command(self, *arguments):
        """Runs at a random publisher, which takes over for a write, or at the leader if there is one and use_leader is set."""
        name = self.use_leader and self.find_leader() or self.random.choice(self.get_names("publisher"))
        result = run_command("blindlist", *arguments, "--config", self.nodes[name]["config"])
        match = re.search(r'"version":\s*(\d+)', result.stdout)
        return (int(match[1]) if match and result.returncode == 0 else None), result.stderr

    def create_changes(self, bulk_count):
        """Rewrites the entries and exceptions of some hot hosts. bulk_count entries replace those of the previous bulk change."""
        changes, step = {}, len(self.states)
        for index in self.random.sample(range(HOT_HOST_COUNT), 15):
            host = f"hot-{index}.test"
            for expression in (f"{host}/", f"{host}/p/", f"{host}/p/x.html", f"www.{host}/"):
                # The publisher stores an exception only while an entry covers it.
                is_covered = any(changes.get(other) not in (None, EXCEPTION) for other in list_expressions(expression))
                threat = [self.random.choice(THREAT_TYPES), create_detail(self.random)]
                changes[expression] = self.random.choice(
                    [None, None, threat, threat, EXCEPTION if is_covered else threat]
                )
        if bulk_count:
            changes |= {expression: None for expression in self.state if expression.startswith("bulk-")}
            changes |= {
                f"bulk-{index}.test/": ["malware", f"step {step}"]
                for index in self.random.sample(range(2 * bulk_count), bulk_count)
            }
        return changes

    def publish_step(self, changes=None, rollback_target=None):
        """Repeats one update, or a rollback to a recorded publication, until it is acknowledged. Returns its version."""
        step = len(self.states)
        if rollback_target:
            target = self.states[rollback_target["step"]]
            changes = dict.fromkeys(self.state) | target
            arguments = [
                "rollback",
                "--to",
                rollback_target["version"],
                "--store-directory",
                self.nodes["b-store-0"]["data"],
            ]
        else:
            changes = self.unconfirmed_changes | changes | {"step.test/": ["other", str(step)]}
            open("update.jsonl", "w").writelines(format_entry(*item) for item in changes.items())
            arguments = ["publish", "--update", "update.jsonl"]
        self.state = {expression: record for expression, record in (self.state | changes).items() if record}
        self.states.append(self.state)
        self.record["steps"].append(changes)
        publication = {
            "step": step,
            "history": len(self.record["restores"]),
            "start": time.time(),
            "end": None,
            "version": None,
        }
        self.record["publications"].append(publication)
        self.unconfirmed_changes = changes
        while self.is_publishing:
            version, publication["error"] = self.run_publisher_command(
                *arguments, "--timeout", self.command_timeout_seconds
            )
            if version:
                publication.update(version=version, end=time.time())
                self.unconfirmed_changes = {}
                return version
            time.sleep(0.3)

    def publish_step_to_completion(self, changes=None):
        """Publishes while no other publication runs, and returns the step."""
        self.is_publishing = True
        self.publish_step(self.create_changes(0) if changes is None else changes)
        return len(self.states) - 1

    def record_restore(self, backup_step, is_declared=True):
        """Starts a new history, whose first step has the contents of backup_step."""
        self.record["steps"].append(dict.fromkeys(self.state) | self.states[backup_step])
        self.state, self.unconfirmed_changes = self.states[backup_step], {}
        self.states.append(self.state)
        self.record["restores"].append({"time": time.time(), "step": len(self.states) - 1, "is_declared": is_declared})

    def start_publishing(self, interval_seconds, bulk_share=0.1, rollback_share=0.0):
        def run():
            while self.is_publishing:
                done = [
                    item
                    for item in self.record["publications"][-5:]
                    if item["version"] and item["history"] == len(self.record["restores"])
                ]
                if done and self.random.random() < rollback_share:
                    self.publish_step(rollback_target=self.random.choice(done))
                else:
                    self.publish_step(self.create_changes(1500 if self.random.random() < bulk_share else 0))
                wait_until(lambda: not self.is_publishing, interval_seconds * self.random.uniform(0.2, 1.8), 0.05)

        self.is_publishing = True
        self.publisher_thread = start_thread(run)

    def stop_publishing(self):
        self.is_publishing = False
        if hasattr(self, "publisher_thread"):
            self.publisher_thread.join()

    def record_exports(self):
        """Exports every version of the current history from the disk of every store."""

        def export_store(name):
            config, _digests = self.nodes[name]["config"], {}
            for line in run_command("blindlist", "versions", "list", "--json", "--config", config).stdout.splitlines():
                listing = json.loads(line)
                result = run_command("blindlist", "export", "--config", config, "--version", listing["version"])
                rows = map(json.loads, result.stdout.splitlines())
                records = {row["hash"]: [row["threat_type"], row["detail"]] for row in rows}
                ledger = {key: records.pop(hash)[1] for hash, key in LEDGER_KEYS.items() if hash in records}
                digest = None if result.returncode else compute_list_digest(records)
                self.record["exports"].append(
                    {
                        "history": len(self.record["restores"]),
                        "store": name,
                        "digest": digest,
                        "ledger": ledger,
                        "listing": listing,
                        "error": result.stderr[-200:],
                    }
                )

        for thread in [start_thread(export_store, name) for name in self.get_names("store")]:
            thread.join()

    def add_agent(self, name, load="light", uses_streams=False, has_tmpfs=False, extra_config=""):
        self.agents[name] = Agent(self, name, load, uses_streams, has_tmpfs, extra_config)
        return self.agents[name]

    def start_captures(self, has_servers=True):
        for name, interface, size, expression in [("clients", "clients", 96, "net 10.77.0.0/16")] + [
            ("servers", "lo", 42, "udp")
        ] * has_servers:
            self.captures.append(
                subprocess.Popen(
                    [
                        "tcpdump",
                        "-Z",
                        "root",
                        "-i",
                        interface,
                        "-s",
                        str(size),
                        "-B",
                        "65536",
                        "-w",
                        f"{name}.pcap",
                        expression,
                    ],
                    stderr=open(f"{name}.tcpdump.log", "w"),
                )
            )
        time.sleep(1)

    def stop_captures(self):
        self.record.setdefault("capture_end", time.time())
        time.sleep(1.2)
        for capture in self.captures:
            capture.terminate()
            capture.wait()

    def finish_record(self):
        """Stops the load, waits for every result, kills all nodes, exports what their disks hold, and writes record.json."""
        self.stop_publishing()
        self.is_checking = False
        timeout_seconds = max(agent.check_timeout_seconds for agent in self.agents.values()) + 3
        wait_until(
            lambda: all(check["results"] or check.get("is_aborted") for check in self.record["checks"]),
            timeout_seconds,
            1,
        )
        self.stop_captures()
        self.record["end"] = time.time()
        self.kill_processes(*self.nodes)
        self.record_exports()
        text = json.dumps(self.record | {key: list(self.record[key]) for key in ("statuses", "protection_events")})
        open("record.json", "w").write(text)
        return json.loads(text)


class Agent:
    """An agent in its own network namespace. load is idle, serial (one check at a time), light (a quarter of its slots) or overload (20 times its slots)."""

    def __init__(self, deployment, name, load, uses_streams, has_tmpfs, extra_config):
        self.deployment, self.name, self.record, self.random = deployment, name, deployment.record, random.Random(name)
        index = len(deployment.agents)
        self.ip, self.prefix, self.check_timeout_seconds = f"10.78.1.{index + 1}", ["ip", "netns", "exec", name], 0
        run_shell(f"""mkdir -p {name}/state; ip netns add {name}; ip link add v{index} type veth peer name eth0 netns {name}
            ip link set v{index} master clients up gso_max_segs 1; ip -n {name} link set lo up; ip -n {name} address add {self.ip}/16 dev eth0
            ip -n {name} link set eth0 up gso_max_segs 1; ip -n {name} route add default via 10.78.0.1""")
        if has_tmpfs:
            run_shell(f"mount -t tmpfs -o size=2m tmpfs {name}/state")
        self.base_rules = ["meta l4proto udp drop"] * uses_streams
        self.set_rules([])
        self.record["agents"][name] = {
            "ip": self.ip,
            "management": f"{self.ip}:9000",
            "uses_streams": uses_streams,
            "starts": [],
        }
        sources = [os.path.abspath(f"publisher/data/g1/{node}/filters") for node in deployment.get_names("publisher")]
        open(f"{name}/agent.toml", "w").write(
            f'client_file = "../client.toml"\napi_socket = "api.sock"\nstate_directory = "state"\n'
            f'management_address = "{self.ip}:9000"\nsafe_browsing_address = "127.0.0.1:983"\n'
            + (
                ""
                if "filter_source" in extra_config
                else f'filter_source = "{sources[0]}"\nfilter_mirrors = {json.dumps(sources[1:])}\n'
            )
            + extra_config
        )
        self.set_load(load)
        self.start_process()
        start_thread(self.run_connections)
        start_thread(self.poll_status)

    def set_rules(self, rules):
        apply_firewall_rules(self.base_rules + rules, self.prefix)

    def set_load(self, load):
        self.load = load
        self.record["load_phases"].append({"agent": self.name, "load": load, "start": time.time()})

    def start_process(self):
        self.record["agents"][self.name]["starts"].append(time.time())
        log_file = open(f"{self.name}/log", "a")
        self.process = subprocess.Popen(
            [*self.prefix, "blindlist-agent", "--config", f"{self.name}/agent.toml"], stdout=log_file, stderr=log_file
        )

    def is_answering(self):
        details = self.deployment.get_status(self.name).get("details", {})
        return (
            details.get("protection", {}).get("state") == "protected"
            and details["slots"]["on_time"] + details["slots"]["late"] > 0
        )

    def poll_status(self):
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

    def connect_api(self):
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(f"{self.name}/api.sock")
        reader = connection.makefile("rb")
        self.check_timeout_seconds = json.loads(reader.readline())["check_timeout_ms"] / 1000
        return connection, reader

    def check_url(self, url):
        """Returns the events of one check that is not recorded."""
        connection, reader = self.connect_api()
        with connection, reader:
            connection.sendall(json.dumps({"id": 0, "url": url}).encode() + b"\n")
            events = [json.loads(reader.readline())]
            while events[-1]["event"] != "result":
                events.append(json.loads(reader.readline()))
            return events

    def choose_url(self, needs_slot):
        draw = self.random.randrange
        hosts = (
            [f"hot-{draw(HOT_HOST_COUNT)}.test", f"www.hot-{draw(HOT_HOST_COUNT)}.test"] * 3
            + [f"listed-{draw(STATIC_RECORD_COUNT)}.test"] * 2
            + ["step.test", f"bulk-{draw(3000)}.test"]
        )
        has_prefilter = "prefilter_bits" in self.deployment.spec["generation"]
        host = self.random.choice(hosts) if needs_slot else f"clean-{draw(10**6) if has_prefilter else 0}.test"
        return f"http://{host}/p/x.html"

    def run_connections(self):
        while self.deployment.is_checking:
            try:
                pid = self.process.pid
                connection, reader = self.connect_api()
            except (OSError, ValueError):
                time.sleep(0.02)
                continue
            pending = []
            reader_thread = start_thread(self.read_events, reader, pending, pid)
            with contextlib.suppress(OSError):
                connection.sendall(b'{"command":"watch_status"}\n')
                self.send_checks(connection, pending, pid, reader_thread)
            if self.deployment.is_checking:
                reader_thread.join()
                for check in pending:
                    check["is_aborted"] = not check["results"]

    def send_checks(self, connection, pending, pid, reader_thread):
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
                check = {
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

    def read_events(self, reader, pending, pid):
        with contextlib.suppress(OSError, ValueError):
            for line in reader:
                event = json.loads(line) | {"time": time.time()}
                if event["event"] == "status":
                    self.record["protection_events"].append(event | {"agent": self.name, "pid": pid})
                else:
                    pending[event["id"]]["suspected" if event["event"] == "suspected" else "results"].append(event)

    def start_safe_browsing_client(self, interval_seconds):
        def run():
            with open(f"/run/netns/{self.name}") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0, "setns failed"
            while self.deployment.is_checking:
                search = {"agent": self.name, "url": self.choose_url(True), "start": time.time()}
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
