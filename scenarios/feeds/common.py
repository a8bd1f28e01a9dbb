"""Runs one scenario against a local cluster in new network and PID namespaces."""

import hashlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback


def wait_until(predicate, timeout_seconds=40):
    deadline = time.time() + timeout_seconds
    while not predicate():
        if time.time() > deadline:
            raise TimeoutError(f"the condition is false after {timeout_seconds} s")
        time.sleep(0.2)


def create_hosts(prefix, count):
    return [f"{prefix}-{index}.example" for index in range(count)]


def encode_lines(lines):
    return (
        lines
        if isinstance(lines, bytes)
        else "".join((line if isinstance(line, str) else json.dumps(line)) + "\n" for line in lines).encode()
    )


class Cluster:
    def __init__(self, root):
        self.root, self.directory, self.feed_directory = root, f"{root}/run", f"{root}/feeds"
        self.binary = os.path.join(os.environ["BLINDLIST_BIN"], "blindlist")
        os.makedirs(self.feed_directory)

    def start_cluster(self, *options, has_feed_directory=True):
        options += ("--feed-directory", self.feed_directory) if has_feed_directory else ()
        self.run_command(
            "cluster generate",
            "--base-port",
            14000,
            "--max-records",
            4000,
            "--tick-ms",
            400,
            "--clients",
            2,
            "--slots-per-tick",
            16,
            "--set",
            "generation.publish_interval_ms=3000",
            "--set",
            "generation.min_version_interval_ms=500",
            *options,
        )
        self.run_command("cluster up", "--timeout", 90)

    def run_command(self, command, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *command.split(), "--dir", self.directory, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=120,
        )
        if check and result.returncode:
            raise RuntimeError(
                f"{command} {arguments} exited with {result.returncode}: {result.stdout} {result.stderr}"
            )
        return result

    def log_command(self, command, *arguments, check=True):
        result = self.run_command(command, *arguments, check=check)
        print(
            f"$ {command} {' '.join(map(str, arguments))} -> {result.returncode} {' '.join((result.stdout + result.stderr).split())}".replace(
                self.root + "/", ""
            ),
            flush=True,
        )
        return result

    def write_file(self, name, lines):
        with open(f"{self.root}/{name}", "wb") as file:
            file.write(encode_lines(lines))
        return file.name

    def publish_lines(self, lines, *options):
        return json.loads(self.log_command("publish", *options, self.write_file("input.txt", lines)).stdout)["version"]

    def count_imports(self):
        return open(f"{self.directory}/logs/publisher-0.log").read().count("published the feed directory")

    def write_feed(self, name, lines, wait=True):
        """Replaces the feed atomically, and waits until the publisher has saved its import."""
        import_count = self.count_imports()
        os.rename(self.write_file("download", lines), f"{self.feed_directory}/{name}")
        if wait:
            wait_until(lambda: self.count_imports() > import_count)

    def export_records(self, *options):
        return {
            record["hash"]: (record["threat_type"], record["detail"])
            for record in map(json.loads, self.run_command("export", *options).stdout.splitlines())
        }

    def get_record(self, expression):
        """Returns the record of expression in a version that is saved after this call starts."""
        version = json.loads(
            self.run_command("publish", "--update", "--allow-empty", self.write_file("empty.txt", [])).stdout
        )["version"]
        wait_until(lambda: self.run_command("export", "--version", version, check=False).returncode == 0)
        return self.export_records("--version", version).get(hashlib.sha256(expression.encode()).hexdigest())

    def kill_publisher(self):
        nodes = json.loads(self.run_command("cluster status", "--json", check=False).stdout)["nodes"]
        os.kill(
            self.publisher.pid
            if hasattr(self, "publisher")
            else next(node["pid"] for node in nodes if node["name"] == "publisher-0"),
            signal.SIGKILL,
        )
        time.sleep(0.5)

    def start_publisher(self):
        log_file = open(f"{self.directory}/logs/publisher-0.log", "a")
        self.publisher = subprocess.Popen(
            [self.binary, "node", "--config", f"{self.directory}/nodes/publisher-0/config.toml"],
            stdout=log_file,
            stderr=log_file,
        )


def run_scenario(scenario):
    """scenario(cluster, is_control) returns (has_bug, description). Exit status: 1 bug, 0 no bug, 2 harness failure."""
    if "BLINDLIST_ISOLATED" not in os.environ:
        with tempfile.TemporaryDirectory() as root:
            status = subprocess.run(
                [
                    "unshare",
                    *([] if os.geteuid() == 0 else ["--map-root-user"]),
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
                    *sys.argv,
                ],
                env=os.environ | {"BLINDLIST_ISOLATED": root},
            ).returncode
        sys.exit({10: 0, 11: 1}.get(status, 2))
    try:
        has_bug, description = scenario(Cluster(os.environ["BLINDLIST_ISOLATED"]), "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("RESULT: harness failure")
        sys.exit(2)
    print(f"RESULT: {'BUG' if has_bug else 'promise holds'}: {description}")
    sys.exit(10 + bool(has_bug))
