"""Shared by the scripts of this directory. Each script runs as root in new network, mount and PID namespaces.

Environment: BLINDLIST_BIN (directory of the programs), BLINDLIST_SRC (checkout, for docs/ and deploy/).
Exit status: 1 if the bug shows, 0 if the promise holds, 2 if the harness failed. `--control` leaves out the trigger.
"""

import ctypes
import json
import os
import re
import subprocess
import sys
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
TIMEOUT_SECONDS = 290
START_TIME = time.monotonic()
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def print_log(message):
    print(f"[{time.monotonic() - START_TIME:5.1f} s] {message}", flush=True)


def get_source_path(relative_path):
    return Path(os.environ["BLINDLIST_SRC"]) / relative_path


def run_shell(command, check=True, timeout=120):
    result = subprocess.run(["bash", "-c", command], capture_output=True, text=True, timeout=timeout)
    if check and result.returncode != 0:
        raise RuntimeError(
            f"{command!r} exited with {result.returncode}: {result.stdout[-1500:]}{result.stderr[-1500:]}"
        )
    return result


def start_process(command, log_name):
    with open(log_name, "a") as log:
        return subprocess.Popen(["bash", "-c", f"exec {command}"], stdout=log, stderr=log, stdin=subprocess.DEVNULL)


def wait_until(predicate, timeout_seconds, interval_seconds=0.25):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return value


def require(value, message):
    if not value:
        raise RuntimeError(message)
    return value


def fetch_text(url):
    with HTTP_OPENER.open(url, timeout=5) as response:
        return response.read().decode()


def get_cluster_nodes(directory="cluster"):
    output = run_shell(f"blindlist cluster status --json --dir {directory}", check=False).stdout
    return {node["name"]: node for node in json.loads(output)["nodes"]}


def create_client_network(name, index, families=(4,)):
    """Creates the namespace `name` at 10.9.INDEX.2 and fd00:INDEX::2, with a default route for each of `families`."""
    run_shell(f"""set -e; ip netns add {name}
        for prefix in "" "ip netns exec {name}"; do $prefix sysctl -qw net.ipv6.conf.default.accept_dad=0; done
        ip link add {name} up type veth peer eth0 netns {name}
        ip address add 10.9.{index}.1/24 dev {name}; ip address add fd00:{index}::1/64 dev {name}
        ip -n {name} address add 10.9.{index}.2/24 dev eth0; ip -n {name} address add fd00:{index}::2/64 dev eth0
        ip -n {name} link set lo up; ip -n {name} link set eth0 up""")
    for family in families:
        run_shell(f"ip -n {name} route add default via " + (f"10.9.{index}.1" if family == 4 else f"fd00:{index}::1"))


def start_placed_cluster(address, host_fields="", options="--synthetic 1000"):
    """Starts all servers of a `fleet` cluster on one host with `address`. The tick is 2 s."""
    processes = ["publisher-0"] + [f"{party}-{role}-*" for party in "ab" for role in ("store", "worker", "frontend")]
    Path("placement.toml").write_text(
        f'[hosts.server]\naddress = "{address}"\n{host_fields}\nprocesses = {json.dumps(processes)}\n'
    )
    run_shell(
        "blindlist cluster generate --dir cluster --placement placement.toml --base-port 7000 --profile fleet "
        f"--tick-ms 2000 --clients 16 --worker-threads 1 {options}"
    )
    run_shell("blindlist cluster start --dir cluster --host server --wait", timeout=200)


class Agent:
    """An agent with the file NAME.toml. `prefix` precedes its command line, and `network` is its namespace."""

    def __init__(self, name, network=None, prefix="", **fields):
        self.name, self.namespace_prefix = name, f"ip netns exec {network} " if network else ""
        fields = {
            "client_file": "cluster/public/client.toml",
            "filter_source": "cluster/filters",
            "api_socket": f"{name}.sock",
            "management_address": "127.0.0.1:9000",
        } | fields
        self.management_address = fields["management_address"]
        Path(f"{name}.toml").write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items()))
        self.process = start_process(
            f"{self.namespace_prefix}{prefix} blindlist agent --config {name}.toml", f"{name}.log"
        )

    def get_status(self):
        command = f"{self.namespace_prefix}curl -s -m 3 http://{self.management_address}/status"
        return json.loads(run_shell(command, check=False).stdout or '{"details": {}}')

    def get_details(self):
        return self.get_status()["details"]

    def describe_status(self):
        details = self.get_details()
        return {key: details.get(key) for key in ("protection", "stream_count", "download_fault", "filter_version")}

    def check_url(self, url, timeout_seconds=20):
        output = run_shell(
            f"timeout {timeout_seconds} blindlist check --json --config {self.name}.toml {url}", check=False
        )
        return json.loads(output.stdout.splitlines()[-1]) if output.stdout.strip() else {"status": "none"}

    def is_listed(self, url):
        return self.check_url(url)["status"] == "listed"

    def print_log_tail(self, line_count=3):
        for line in Path(f"{self.name}.log").read_text().splitlines()[-line_count:]:
            print_log(f"{self.name}.log: {line[:260]}")


def read_unit_setting(name):
    """Returns the last value of the setting `name` in the packaged server unit, or None."""
    values = re.findall(rf"^{name}=(.*)$", get_source_path("deploy/systemd/blindlist-g1@.service").read_text(), re.M)
    return values[-1] if values else None


def read_runbook_blocks(*headings):
    """Returns the first sh block after each of `headings` in docs/operations.md."""
    text = get_source_path("docs/operations.md").read_text()
    text = text.replace("blindlist plan ", "blindlist plan --publishers 1 ")
    pattern = r"^#+ {}\n.*?^```sh\n(.*?)^```"
    return "".join(re.search(pattern.format(re.escape(heading)), text, re.M | re.S)[1] for heading in headings)


class Prometheus:
    """Evaluates the shipped rules with each duration below a day divided by `speedup`. It needs `prometheus` on PATH."""

    def __init__(self, name, port, target_groups, speedup=10):
        self.address = f"127.0.0.1:{port}"
        rules = get_source_path("deploy/prometheus/alerts.yml").read_text()

        def convert(match):
            return f"{int(match[1]) * {'m': 60, 'h': 3600}[match[2]] // speedup}s"

        rules = re.sub(r"\* 60\b", f"* 60 / {speedup}", re.sub(r"\b(\d+)([mh])\b", convert, rules))
        Path("alerts.yml").write_text(rules)
        interval = f"{15_000 // speedup}ms"
        Path(f"{name}.yml").write_text(
            json.dumps(
                {
                    "global": {"scrape_interval": interval, "evaluation_interval": interval},
                    "rule_files": ["alerts.yml"],
                    "scrape_configs": [
                        {"job_name": "blindlist", "honor_labels": True, "static_configs": target_groups}
                    ],
                }
            )
        )
        start_process(
            f"prometheus --web.listen-address={self.address} --config.file={name}.yml "
            f"--storage.tsdb.path={name}-data --log.level=error",
            f"{name}.log",
        )
        require(wait_until(lambda: self.run_query("up"), 60), "Prometheus has not scraped within 60 s")

    def run_query(self, query):
        try:
            text = fetch_text(f"http://{self.address}/api/v1/query?{urllib.parse.urlencode({'query': query})}")
        except (OSError, urllib.error.URLError):
            return []
        return json.loads(text)["data"]["result"]

    def list_fired_alerts(self, kind_pattern=".*", window_seconds=3600):
        series = self.run_query(f'ALERTS{{alertstate="firing", kind=~"{kind_pattern}"}}[{int(window_seconds)}s]')
        return sorted({f"{entry['metric']['alertname']}({entry['metric'].get('node', '')})" for entry in series})


def run_script(has_bug):
    """Calls `has_bug` in new namespaces, in a temporary working directory, and exits with the verdict."""
    if os.getpid() != 1:
        command = [
            "timeout",
            "-s",
            "KILL",
            str(TIMEOUT_SECONDS),
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            "-B",
            os.path.abspath(sys.argv[0]),
            *sys.argv[1:],
        ]
        result = subprocess.run(command)
        sys.exit(result.returncode - 10 if result.returncode in (10, 11) else 2)
    try:
        for name in list(os.environ):
            if name.lower().endswith("_proxy") or name == "BLINDLIST_OWNER_PID":
                del os.environ[name]
        if "BLINDLIST_SRC" in os.environ:
            os.environ["BLINDLIST_SRC"] = os.path.realpath(os.environ["BLINDLIST_SRC"])
        executable = os.path.realpath(Path(os.environ["BLINDLIST_BIN"]) / "blindlist")
        run_shell("ip link set lo up && mount -t tmpfs -o mode=755 none /run && mkdir /run/bin /run/test")
        # A bind mount, so that unprivileged users can execute the program wherever it is stored.
        Path("/run/bin/blindlist").touch()
        subprocess.run(["mount", "--bind", executable, "/run/bin/blindlist"], check=True)
        os.environ["PATH"] = "/run/bin:" + os.environ["PATH"]
        os.chdir("/run/test")
        os.umask(0o022)
        is_bug = has_bug()
        print_log("RESULT: the bug shows" if is_bug else "RESULT: the promise holds")
        os._exit(11 if is_bug else 10)
    except BaseException:
        traceback.print_exc()
        print_log("RESULT: the harness failed")
        os._exit(2)


class Runbook:
    """Runs the blocks of docs/operations.md in one shell per call, with the stand-ins of deploy/rehearsal.sh."""

    def __init__(self, overrides="", prefix=""):
        Path("rehearsal.sh").write_text(get_source_path("deploy/rehearsal.sh").read_text())
        self.preamble = f"export REHEARSAL=$PWD/rehearsal.sh\n{read_runbook_blocks('Set up the shell')}{overrides}\n"
        self.prefix = prefix

    def run_commands(self, commands, check=True, timeout=150):
        Path("step.sh").write_text(self.preamble + ("set -e\n" if check else "") + commands)
        return run_shell(f"{self.prefix} bash step.sh", check=check, timeout=timeout)

    def run_sections(self, *headings):
        return self.run_commands(read_runbook_blocks(*headings))


def start_fast_cluster(directory="cluster", base_port=20000, options="", agent_lines=""):
    """Starts a `fleet` cluster whose tick, freshness bound and publication interval are a tenth of the defaults."""
    run_shell(
        f"blindlist cluster generate --dir {directory} --profile fleet --synthetic 1000 --max-records 20000 --clients 16 "
        f"--worker-threads 1 --base-port {base_port} --tick-ms 3000 --set generation.freshness_ms=60000 "
        f"--set generation.publish_interval_ms=30000 --set publisher_count=1 {options}"
    )
    if agent_lines:
        with open(f"{directory}/nodes/agent/config.toml", "a") as file:
            file.write(agent_lines)
    run_shell(f"blindlist cluster start --dir {directory} --wait", timeout=150)


def list_target_groups(directory="cluster", pattern=""):
    nodes = get_cluster_nodes(directory).items()
    return [
        {"targets": [node["management_address"]], "labels": {"node": name}}
        for name, node in nodes
        if re.match(pattern, name)
    ]


CANARY_LINES = '\n[canary]\nlisted = ["listed-1.example"]\nunlisted = ["unlisted.example"]\ninterval_ms = 6000\n'


def mount_stalled_share(path):
    """Mounts a FUSE file system whose server never reads, so each access blocks like one to an unreachable NFS server."""
    options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0".encode()
    require(ctypes.CDLL(None).mount(b"none", path.encode(), b"fuse", 0, options) == 0, "cannot mount FUSE")
