"""Cluster control, an independent list model, agent clients and a history checker. Imports no product code."""

import bisect
import collections
import glob
import hashlib
import json
import os
import pickle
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
import traceback
import urllib.request

if "BLINDLIST_ISOLATED" not in os.environ:
    # Run the calling script again in new network, mount and PID namespaces.
    with tempfile.TemporaryDirectory() as temporary_directory:
        environment = (
            {"SCRATCH_DIRECTORY": temporary_directory}
            | dict(os.environ)
            | {"BLINDLIST_ISOLATED": "1", "PYTHONDONTWRITEBYTECODE": "1", "PYTHONUNBUFFERED": "1"}
        )
        environment = {key: value for key, value in environment.items() if not key.lower().endswith("_proxy")}
        exit_status = subprocess.call(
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
                'ip link set lo up gso_max_segs 1; timeout 600 "$@"; exit $(($? + 10))',
                "_",
                sys.executable,
                *sys.argv,
            ],
            env=environment,
        )
    sys.exit(exit_status - 10 if exit_status in (10, 11) else 2)
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))
BINARY = os.environ["BLINDLIST_BIN"] + "/blindlist"
SCRATCH_DIRECTORY = os.environ["SCRATCH_DIRECTORY"]
IS_CONTROL = "--control" in sys.argv
THREAT_TYPES = ["malware", "phishing", "unwanted", "other"]
HOT_HOST_COUNT = 60
OTHER_HOSTS = [f"other-{index}.test" for index in range(12)]


def run_command(*arguments, **options):
    return subprocess.run(
        [str(argument) for argument in arguments], capture_output=True, text=True, errors="replace", **options
    )


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Returns the elapsed seconds, or None after timeout_seconds."""
    start_time = time.time()
    while time.time() - start_time < timeout_seconds:
        if predicate():
            return round(time.time() - start_time, 2)
        time.sleep(interval_seconds)


def get_percentiles(values):
    values = sorted(values)
    return (
        {
            name: round(values[min(len(values) - 1, int(len(values) * share))], 3)
            for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1))
        }
        if values
        else {}
    )


def apply_firewall_rules(*rules):
    """Replaces the input rules of the current network namespace."""
    text = (
        "flush ruleset\ntable ip faults {\nchain input {\ntype filter hook input priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Cluster:
    def __init__(self, name, options, tmpfs_names=(), tmpfs_size="48m"):
        assert os.getpid() < 50, "the script is not in its own PID namespace"
        self.directory = f"{SCRATCH_DIRECTORY}/{name}"
        shutil.rmtree(self.directory, ignore_errors=True)
        result = self.run_cluster_command("generate", "--base-port", 14000, *options.split())
        assert result.returncode == 0, result.stderr
        for node_name in tmpfs_names:
            os.makedirs(self.get_data_directory(node_name), exist_ok=True)
            run_command(
                "mount",
                "-t",
                "tmpfs",
                "-o",
                f"size={tmpfs_size}",
                "tmpfs",
                self.get_data_directory(node_name),
                check=True,
            )
        result = self.run_cluster_command("up", "--timeout", 180)
        assert result.returncode == 0, result.stderr
        self.nodes = {
            node["name"]: node for node in json.loads(self.run_cluster_command("status", "--json").stdout)["nodes"]
        }
        self.processes = {}

    def run_cluster_command(self, verb, *arguments):
        return run_command(BINARY, "cluster", verb, "--dir", self.directory, *arguments)

    def get_data_directory(self, name):
        return f"{self.directory}/data/{name}"

    def get_names(self, pattern):
        return [name for name in self.nodes if re.search(pattern, name)]

    def get_ports(self, name):
        return [int(address.split(":")[1]) for address in self.nodes[name]["addresses"]]

    def get_pid(self, name):
        return self.nodes[name]["pid"]

    def is_running(self, name):
        try:
            return (
                open(f"/proc/{self.get_pid(name)}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
                or len(os.listdir(f"/proc/{self.get_pid(name)}/task")) > 1
            )
        except OSError:
            return False

    def send_signal(self, name, signal_number):
        if self.is_running(name):
            os.kill(self.get_pid(name), signal_number)

    def kill_nodes(self, *names):
        for name in names:
            self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: not any(map(self.is_running, names)), 10, 0.01)

    def start_nodes(self, *names, prefix=()):
        for name in names:
            role = "agent" if name.startswith("agent") else "node"
            log_file = open(f"{self.directory}/logs/{name}.log", "a")
            process = subprocess.Popen(
                [*prefix, BINARY, role, "--config", f"{self.directory}/nodes/{name}/config.toml"],
                stdout=log_file,
                stderr=log_file,
            )
            self.processes[name] = process
            self.nodes[name]["pid"] = process.pid

    def add_agent(self, index, prefix=(), filter_source="../../filters"):
        name = f"agent{index}"
        os.makedirs(f"{self.directory}/nodes/{name}")
        text = open(f"{self.directory}/nodes/agent/config.toml").read()
        filter_line = (
            f'filter_source = "{filter_source}"\nstate_directory = "../../data/{name}"\n'
            if "filter_source" in text
            else ""
        )
        open(f"{self.directory}/nodes/{name}/config.toml", "w").write(
            f'client_file = "../../public/client.toml"\napi_socket = "../../run/{name}.sock"\n'
            f'bind_address = "127.0.0.1:{15000 + index}"\nmanagement_address = "127.0.0.1:{15000 + index}"\n{filter_line}'
        )
        self.nodes[name] = {
            "addresses": [f"127.0.0.1:{15000 + index}"],
            "management_address": f"127.0.0.1:{15000 + index}",
        }
        self.start_nodes(name, prefix=prefix)
        return name

    def get_status(self, name, timeout_seconds=1):
        try:
            return json.load(
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://{self.nodes[name]['management_address']}/status", timeout=timeout_seconds
                )
            )
        except Exception:
            return {}

    def is_ready(self, *names):
        return all(self.get_status(name).get("is_ready") for name in names)

    def get_resources(self, name):
        pid = self.get_pid(name)
        fields = dict(line.split(":", 1) for line in open(f"/proc/{pid}/status"))
        return {
            "rss_kb": int(fields["VmRSS"].split()[0]),
            "peak_kb": int(fields["VmHWM"].split()[0]),
            "thread_count": int(fields["Threads"]),
            "fd_count": len(os.listdir(f"/proc/{pid}/fd")),
        }

    def wipe_disk(self, name):
        for entry in list(os.scandir(self.get_data_directory(name))):
            shutil.rmtree(entry.path) if entry.is_dir() else os.remove(entry.path)

    def copy_disk(self, name):
        files = {}
        for file_name in glob.glob("**", root_dir=self.get_data_directory(name), recursive=True):
            try:
                if file_name != "filler":
                    files[file_name] = open(f"{self.get_data_directory(name)}/{file_name}", "rb").read()
            except OSError:
                pass
        return files

    def restore_disk(self, name, files):
        self.wipe_disk(name)
        for file_name, content in files.items():
            os.makedirs(os.path.dirname(f"{self.get_data_directory(name)}/{file_name}"), exist_ok=True)
            open(f"{self.get_data_directory(name)}/{file_name}", "wb").write(content)

    def fill_disk(self, name):
        assert os.path.ismount(self.get_data_directory(name)), f"the data directory of {name} is not a tmpfs"
        run_command("dd", "if=/dev/zero", f"of={self.get_data_directory(name)}/filler", "bs=4k")

    def publish_update(self, path, timeout_seconds=20):
        """Returns (version or None, stderr)."""
        result = run_command(
            BINARY,
            "publish",
            "--config",
            f"{self.directory}/nodes/publisher-0/config.toml",
            "--update",
            "--timeout",
            timeout_seconds,
            path,
        )
        match = re.search(r'"version":\s*(\d+)', result.stdout)
        return (int(match[1]) if result.returncode == 0 and match else None), result.stderr

    def publish_rollback(self, version):
        store_name = random.choice(self.get_names("store"))
        result = run_command(
            BINARY,
            "rollback",
            "--config",
            f"{self.directory}/nodes/publisher-0/config.toml",
            "--store-directory",
            self.get_data_directory(store_name),
            "--timeout",
            20,
            "--to",
            version,
        )
        match = re.search(r'"version":\s*(\d+)', result.stdout)
        return (int(match[1]) if result.returncode == 0 and match else None), result.stderr

    def start_load(self, name, options):
        arguments = [
            BINARY,
            "load",
            "--client-config",
            f"{self.directory}/public/client.toml",
            "--updated-share",
            "0",
            "--series",
            f"{self.directory}/{name}.series",
            *options.split(),
        ]
        if os.path.exists(f"{self.directory}/filters/filter.pointer"):
            arguments += ["--filter-source", f"{self.directory}/filters"]
        return subprocess.Popen(
            arguments,
            stdout=open(f"{self.directory}/{name}.json", "w"),
            stderr=open(f"{self.directory}/{name}.log", "w"),
        )

    def read_series(self, name="load"):
        return [json.loads(line) for line in open(f"{self.directory}/{name}.series") if line.endswith("\n")]

    def get_details(self, name):
        return self.get_status(name).get("details", {})

    def sample_resources(self):
        sample = {name: self.get_resources(name) for name in self.nodes if self.is_running(name)}
        for name, directory in [(name, self.get_data_directory(name)) for name in self.nodes] + [
            ("filters", f"{self.directory}/filters"),
            ("logs", f"{self.directory}/logs"),
        ]:
            if os.path.isdir(directory):
                sample.setdefault(name, {}).update(
                    disk_kb=int(run_command("du", "-sk", directory).stdout.split()[0]),
                    file_count=sum(len(files) for _, _, files in os.walk(directory)),
                )
        return sample

    def start_capture(self, expression="udp"):
        process = subprocess.Popen(
            [
                "tcpdump",
                "-Z",
                "root",
                "-i",
                "lo",
                "-s",
                "42",
                "-B",
                "131072",
                "--time-stamp-precision=nano",
                "-w",
                f"{self.directory}/capture.pcap",
                expression,
            ],
            stderr=open(f"{self.directory}/tcpdump.log", "w"),
        )
        time.sleep(1)
        return process


def summarize_slots(rows):
    slots = {key: sum(row["slots"][key] for row in rows) for key in ("on_time", "late", "refused", "lost", "invalid")}
    return f"on_time_share={slots['on_time'] / max(1, sum(slots.values())):.4f} {slots} generator_drops={sum(row['socket_drops'] for row in rows)} generator_lateness_ms={max([0] + [row['max_link_lateness_ms'] for row in rows]):.0f}"


class ListModel:
    """The expected list after each update step. The record step.test/ holds the step number."""

    def __init__(self, synthetic_count, seed):
        self.synthetic_count, self.random = synthetic_count, random.Random(seed)
        self.history = collections.defaultdict(lambda: ([0], [None]))
        self.step = 0

    def get_record(self, expression, step):
        match = re.fullmatch(r"listed-(\d+)\.example/", expression)
        if match and int(match[1]) < self.synthetic_count:
            return (THREAT_TYPES[int(match[1]) % 4], f"synthetic record {match[1]}")
        if expression not in self.history:
            return None
        steps, records = self.history[expression]
        return records[bisect.bisect_right(steps, step) - 1]

    def record_rollback(self, target_step):
        records_by_expression = {
            expression: self.get_record(expression, target_step) for expression in list(self.history)
        }
        for expression, record in records_by_expression.items():
            steps, records = self.history[expression]
            if records[-1] != record:
                steps.append(self.step + 1)
                records.append(record)
        self.step += 1

    def write_next_update(self, path, churn_count=10, extra_changes=None):
        if extra_changes is None:
            extra_changes = {}
        self.step += 1
        changes = {"step.test/": ("other", str(self.step))} | extra_changes
        for host in self.random.sample(OTHER_HOSTS, len(OTHER_HOSTS) // 3):
            changes[host + "/"] = None if self.random.random() < 0.4 else ("phishing", f"{host} {self.step}")
        for host_index in self.random.sample(range(HOT_HOST_COUNT), 20):
            for expression in (f"hot-{host_index}.test/", f"hot-{host_index}.test/p/"):
                detail = f"step {self.step} " + "x" * self.random.choice([0, 5, 180])
                changes[expression] = (
                    None if self.random.random() < 0.35 else (self.random.choice(THREAT_TYPES), detail.strip())
                )
        for index in range(churn_count):
            changes[f"churn-{self.step}-{index}.test/"] = ("malware", f"churn {self.step}")
            if self.step > 10:
                changes[f"churn-{self.step - 10}-{index}.test/"] = None
        with open(path, "w") as file:
            for expression, record in changes.items():
                steps, records = self.history[expression]
                steps.append(self.step)
                records.append(record)
                file.write(
                    json.dumps(
                        {"op": "upsert", "url": expression, "threat_type": record[0], "detail": record[1]}
                        if record
                        else {"op": "delete", "url": expression}
                    )
                    + "\n"
                )

    def get_expected_matches(self, url, step):
        """Supports only URLs of the form http://HOST/p/x.html whose HOST has 2 or 3 labels."""
        labels = url.split("/")[2].split(".")
        expressions = [
            ".".join(labels[index:]) + path for index in range(len(labels) - 1) for path in ("/", "/p/", "/p/x.html")
        ]
        return sorted(
            (expression, *record) for expression in expressions if (record := self.get_record(expression, step))
        )

    def get_expected_export(self, step):
        if not hasattr(self, "synthetic_export"):
            self.synthetic_export = {
                hashlib.sha256(f"listed-{index}.example/".encode()).hexdigest(): self.get_record(
                    f"listed-{index}.example/", 0
                )
                for index in range(self.synthetic_count)
            }
        return self.synthetic_export | {
            hashlib.sha256(expression.encode()).hexdigest(): record
            for expression in list(self.history)
            if (record := self.get_record(expression, step))
        }


class AgentConnection:
    def __init__(self, cluster, name="agent", timeout_seconds=None):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(timeout_seconds)
        self.socket.connect(f"{cluster.directory}/run/{name}.sock")
        self.reader = self.socket.makefile("rb")
        self.hello = json.loads(self.reader.readline())

    def send_check(self, check_id, url, caller="default"):
        self.socket.sendall(json.dumps({"id": check_id, "url": url, "caller": caller}).encode() + b"\n")

    def read_result(self):
        while line := self.reader.readline():
            if (event := json.loads(line))["event"] != "suspected":
                return event

    def check_url(self, url, caller="default"):
        self.send_check(0, url, caller)
        return self.read_result()

    def close(self):
        self.reader.close()
        self.socket.close()


class Workload:
    """Publishes model updates, sends checks to agents, and records both."""

    def __init__(self, cluster, model):
        self.cluster, self.model = cluster, model
        self.checks, self.publications, self.publish_errors = [], [], collections.Counter()
        self.is_checking = self.is_publishing = True
        self.publish_timeout_seconds = 20

    def publish_next_update(self, deadline=float("inf"), churn_count=10, extra_changes=None, rollback_target=None):
        """rollback_target is an element of self.publications."""
        if extra_changes is None:
            extra_changes = {}
        path = f"{self.cluster.directory}/update.jsonl"
        self.model.record_rollback(rollback_target["step"]) if rollback_target else self.model.write_next_update(
            path, churn_count, extra_changes
        )
        start_time = time.time()
        while time.time() < deadline:
            version, error = (
                self.cluster.publish_rollback(rollback_target["version"])
                if rollback_target
                else self.cluster.publish_update(path, self.publish_timeout_seconds)
            )
            if version:
                self.publications.append(
                    {"version": version, "step": self.model.step, "start": start_time, "end": time.time()}
                )
                return version
            self.publish_errors[error.strip()[-110:]] += 1
            time.sleep(0.2)

    def run_publisher(self, interval_seconds):
        while self.is_publishing:
            self.publish_next_update()
            time.sleep(interval_seconds)

    def run_client(self, name, listed_rate, unlisted_rate):
        """Reconnects after a restart of the agent. The checks that its process did not finish get is_aborted."""
        generator = random.Random(name)
        while self.is_checking:
            try:
                self.run_connection(
                    AgentConnection(self.cluster, name),
                    f"{name}/{self.cluster.get_pid(name)}",
                    generator,
                    listed_rate,
                    unlisted_rate,
                )
            except (OSError, ValueError):
                time.sleep(0.05)

    def run_connection(self, connection, client, generator, listed_rate, unlisted_rate):
        pending = {}

        def read_results():
            try:
                for line in connection.reader:
                    event = json.loads(line)
                    check = pending[event["id"]]
                    if event["event"] == "suspected":
                        check["has_suspected_event"] = True
                        if event.get("matches"):
                            check["provisional"] = event
                    else:
                        check["result_count"] += 1
                        check["end"] = time.time()
                        check["result"] = event
            except (OSError, ValueError):
                pass
            time.sleep(1)
            for check in list(pending.values()):
                if not check["result_count"]:
                    check["is_aborted"] = True

        reader_thread = start_thread(read_results)
        while self.is_checking and reader_thread.is_alive():
            time.sleep(generator.expovariate(listed_rate + unlisted_rate))
            if generator.random() < unlisted_rate / (listed_rate + unlisted_rate):
                host = generator.choice(
                    [
                        f"clean-{generator.randrange(10**6)}.test",
                        f"churn-{self.model.step + generator.randrange(1, 3)}-0.test"
                        if generator.random() < 0.03
                        else "clean.test",
                    ]
                )
            else:
                host = generator.choice(
                    [f"www.hot-{generator.randrange(HOT_HOST_COUNT)}.test", generator.choice(OTHER_HOSTS)] * 2
                    + [
                        f"listed-{generator.randrange(self.model.synthetic_count)}.example",
                        "step.test",
                        f"churn-{self.model.step - generator.randrange(14)}-1.test",
                        f"bulk-{generator.randrange(1000)}.test",
                    ]
                )
            check = {
                "client": client,
                "url": f"http://{host}/p/x.html",
                "start": time.time(),
                "result_count": 0,
                "timeout_seconds": connection.hello["check_timeout_ms"] / 1000,
            }
            check_id = len(pending)
            pending[check_id] = check
            connection.send_check(check_id, check["url"], f"caller-{generator.randrange(3)}")
            self.checks.append(check)

    def save_history(self):
        pickle.dump(
            (self.checks, self.publications, dict(self.model.history), self.model.step, self.model.synthetic_count),
            open(f"{self.cluster.directory}/history.pickle", "wb"),
        )

    def get_candidate_steps(self, version):
        """A version between two acknowledged versions may or may not contain the update that was being retried."""
        index = bisect.bisect_left(self.publications, version, key=lambda publication: publication["version"])
        if index == len(self.publications):
            return {self.publications[-1]["step"] if self.publications else 0, self.model.step}
        publication = self.publications[index]
        return (
            {publication["step"]}
            if publication["version"] == version
            else {publication["step"] - 1, publication["step"]}
        )

    def verify_history(self, freshness_seconds):
        counts, violations, steps_by_version = collections.Counter(), [], {}
        answers = [check for check in self.checks if check.get("result", {}).get("version")]
        # Upper bounds on the time at which each version was saved: its acknowledgement or its first answer.
        saved_times = {}
        for version, end_time in [(publication["version"], publication["end"]) for publication in self.publications] + [
            (check["result"]["version"], check["end"]) for check in answers
        ]:
            saved_times[version] = min(saved_times.get(version, end_time), end_time)
        superseded_times, earliest_time = {}, float("inf")
        for version in range(max(saved_times, default=0), 0, -1):
            superseded_times[version] = earliest_time
            earliest_time = min(earliest_time, saved_times.get(version, earliest_time))
        max_staleness = 0
        for check in self.checks:
            if check.get("is_aborted"):
                counts["aborted"] += 1
                continue
            if check["result_count"] != 1:
                violations.append(("result_count", check))
                continue
            result = check["result"]
            if check["end"] - check["start"] > check["timeout_seconds"] + 1.5 and not check.get("overlaps_pause"):
                violations.append(("late_result", check))
            if provisional := check.get("provisional"):
                counts["provisional_records"] += 1
                match = provisional["matches"][0]
                if not any(
                    self.model.get_record(match["expression"], step) == (match["threat_type"], match["detail"])
                    for step in self.get_candidate_steps(provisional["version"])
                ):
                    violations.append(("wrong_provisional_record", check))
            if result["status"] == "refused":
                counts["refused:" + result["reason"].split(":")[0]] += 1
                if "version" in result or (check.get("has_suspected_event") and not result.get("suspected")):
                    violations.append(("malformed_refusal", check))
                continue
            counts[result["status"]] += 1
            version, matches = (
                result["version"],
                sorted(
                    (match["expression"], match["threat_type"], match["detail"]) for match in result.get("matches", [])
                ),
            )
            counts["multiple_matches"] += len(matches) > 1
            if "//pair-" in check["url"] and check.get("has_suspected_event"):
                counts["same_prefix_" + result["status"]] += 1
            if version not in steps_by_version:
                steps_by_version[version] = self.get_candidate_steps(version)
            steps = {
                step
                for step in steps_by_version[version]
                if self.model.get_expected_matches(check["url"], step) == matches
            }
            if not steps or bool(matches) != (result["status"] == "listed"):
                violations.append(("wrong_answer", check))
                continue
            steps_by_version[version] = steps
            staleness = check["start" if check.get("overlaps_pause") else "end"] - superseded_times[version]
            max_staleness = max(max_staleness, staleness)
            if staleness > freshness_seconds:
                violations.append(("stale_answer", round(staleness, 2), check))
        for client in {check["client"] for check in answers}:
            events = sorted(
                [(check["start"], 0, index) for index, check in enumerate(answers) if check["client"] == client]
                + [(check["end"], 1, index) for index, check in enumerate(answers) if check["client"] == client]
            )
            newest_version = 0
            for _, is_end, index in events:
                if is_end:
                    newest_version = max(newest_version, answers[index]["result"]["version"])
                elif answers[index]["result"]["version"] < newest_version:
                    violations.append(("version_regression", newest_version, answers[index]))
        versions = [publication["version"] for publication in self.publications]
        if versions != sorted(set(versions)):
            violations.append(("version_number_reused", versions))
        self.steps_by_version = steps_by_version
        return {
            "check_count": len(self.checks),
            "counts": dict(counts),
            "acknowledged_versions": len(versions),
            "max_staleness_seconds": round(max_staleness, 2),
            "violation_counts": dict(collections.Counter(violation[0] for violation in violations)),
            "first_violations": violations[:3],
        }

    def verify_exports(self, versions, store_names):
        failures, export_count = [], 0
        for version in versions:
            steps = getattr(self, "steps_by_version", {}).get(version) or self.get_candidate_steps(version)
            verified_output = None
            for name in store_names:
                result = run_command(
                    BINARY,
                    "export",
                    "--config",
                    f"{self.cluster.directory}/nodes/{name}/config.toml",
                    "--version",
                    version,
                )
                export_count += 1
                if result.returncode == 0 and result.stdout == verified_output:
                    continue
                records = {
                    record["hash"]: (record["threat_type"], record["detail"])
                    for record in map(json.loads, result.stdout.splitlines())
                }
                if (
                    result.returncode
                    or verified_output
                    or not any(records == self.model.get_expected_export(step) for step in steps)
                ):
                    failures.append((name, version, result.stderr.strip()[-150:]))
                else:
                    verified_output = result.stdout
        return {"export_count": export_count, "failure_count": len(failures), "first_failures": failures[:4]}
