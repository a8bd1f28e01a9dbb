"""Control of clusters, mirrors, agents and embedded clients.

Exit status of run_test: 1 if the bug shows, 0 if the promise holds, 2 if the harness failed.
"""

import collections
import ctypes
import http.server
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request

BINARY_DIRECTORY = os.path.abspath(os.environ["BLINDLIST_BIN"])
BINARY = os.path.join(BINARY_DIRECTORY, "blindlist")
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
# With this option of strace, no block of the snapshot is in the page cache.
UNCACHED_READS = "-einject=preadv2:error=EAGAIN"


def run_test(test_function, timeout_seconds=285):
    """Runs test_function(directory) in new network, mount and PID namespaces. It returns whether the bug shows."""
    if "BLINDLIST_ISOLATED" not in os.environ:
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        with tempfile.TemporaryDirectory() as directory:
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
                    f'ip link set lo up && timeout {timeout_seconds} "$@"; exit $?',
                    "_",
                    sys.executable,
                    "-B",
                    "-u",
                    *sys.argv,
                ],
                env=environment | {"BLINDLIST_ISOLATED": directory},
            )
        exit_status = {10: 0, 11: 1}.get(status, 2)
        print(["RESULT: the promise holds", "RESULT: the bug shows", "RESULT: the harness failed"][exit_status])
        sys.exit(exit_status)
    try:
        os._exit(11 if test_function(os.environ["BLINDLIST_ISOLATED"]) else 10)
    except Exception:
        traceback.print_exc()
        os._exit(2)


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values)


def run_command(*arguments, input_text=None):
    result = subprocess.run([str(argument) for argument in arguments], input=input_text, capture_output=True, text=True)
    assert result.returncode == 0, f"{arguments}: {result.stdout} {result.stderr}"
    return result.stdout


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            if predicate():
                return True
        except OSError:
            pass
        time.sleep(0.1)
    return False


def capture_request_ports(port_range, duration_seconds):
    """Returns the number of UDP datagrams from each ephemeral source port to the loopback ports in port_range."""
    counts, deadline = collections.Counter(), time.monotonic() + duration_seconds
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as capture:
        capture.settimeout(0.1)
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        # A socket filter (BPF) that accepts only source ports from 32768, so that the servers' traffic cannot overflow the buffer.
        program = ctypes.create_string_buffer(
            b"".join(
                struct.pack("HBBI", *instruction)
                for instruction in [(0x28, 0, 0, 20), (0x35, 0, 1, 32768), (0x06, 0, 0, 64), (0x06, 0, 0, 0)]
            )
        )
        capture.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HL", 4, ctypes.addressof(program)))
        while time.monotonic() < deadline:
            try:
                source_port, destination_port = struct.unpack_from("!HH", capture.recv(64), 20)
            except TimeoutError:
                continue
            if source_port >= 32768 and destination_port in port_range:
                counts[source_port] += 1
    return dict(counts)


def write_update_file(path, added, removed):
    with open(path, "w") as file:
        file.writelines(json.dumps({"op": "upsert", "url": url, "threat_type": "phishing"}) + "\n" for url in added)
        file.writelines(json.dumps({"op": "delete", "url": url}) + "\n" for url in removed)


class Cluster:
    """A local cluster in profile `fleet`, with the records listed-N.example."""

    def __init__(self, directory, options="", record_count=2000, base_port=14000, tick_ms=500):
        self.directory, self.filter_directory = directory, f"{directory}/filters"
        self.client_file, self.base_port = f"{directory}/public/client.toml", base_port
        run_command(
            BINARY,
            "cluster",
            "up",
            "--dir",
            directory,
            *(
                f"--profile fleet --no-agent --tick-ms {tick_ms} --clients 40 --synthetic {record_count} "
                f"--worker-threads 1 --base-port {base_port} --set publisher_count=1 {options}"
            ).split(),
        )

    def get_status(self):
        return json.loads(
            subprocess.run([BINARY, "cluster", "status", "--dir", self.directory, "--json"], capture_output=True).stdout
        )

    def list_nodes(self, *roles):
        return [node for node in self.get_status()["nodes"] if node["role"] in roles]

    def publish_update(self, added=(), removed=()):
        """Returns the number of the saved version."""
        write_update_file(f"{self.directory}/update.jsonl", added, removed)
        output = run_command(
            BINARY, "publish", "--dir", self.directory, "--update", "--timeout", 90, f"{self.directory}/update.jsonl"
        )
        return int(re.search(r'version"?:? ?(\d+)', output)[1])

    def export_backup(self):
        run_command(BINARY, "export", "--dir", self.directory, "--seed-file", f"{self.directory}/backup.seed")

    def restore_backup(self, roles=("store", "publisher", "worker", "frontend")):
        """Erases the data of the nodes of `roles` and the prefilter files, and starts the nodes from the exported seed file."""
        nodes = self.list_nodes(*roles)
        for node in nodes:
            if node["pid"]:
                os.kill(node["pid"], signal.SIGKILL)
        assert wait_until(lambda: not any(node["pid"] for node in self.list_nodes(*roles)), 20)
        shutil.rmtree(self.filter_directory)
        os.makedirs(self.filter_directory)
        for node in nodes:
            if node["role"] != "frontend":
                shutil.rmtree(node["data_directory"], ignore_errors=True)
                os.makedirs(node["data_directory"])
        run_command(BINARY, "cluster", "restore", "--dir", self.directory, "--seed", f"{self.directory}/backup.seed")
        run_command(BINARY, "cluster", "start", "--dir", self.directory, *[node["name"] for node in nodes])
        assert wait_until(
            lambda: all((node["report"] or {}).get("is_ready") for node in self.list_nodes(*roles)), 60
        ), self.get_status()


class Deployment:
    """The three sites of docs/operations.md on loopback, with the records listed-N.example. It needs $BLINDLIST_SRC."""

    SHELL_SETUP = """
        source "$REHEARSAL"
        site=g1
        sign_offline() {
            copy_site $1/$site $1/medium/$site
            blindlist init sign --dir $1/medium/$site --root-key $1/offline/root.toml "${@:2}"
            copy_site $1/medium/$site $1/$site
        }
        update_parties() { for party in publisher a b; do blindlist init push --dir $party/$site; reload_nodes $party; done; }
        wait_for_parties() { for party in publisher a b; do blindlist status --dir $party/$site --wait 90; done; }
        run_publisher_command() { on_host publisher blindlist "$@" --config $site/nodes/publisher-0/config.toml; }
    """

    def __init__(self, directory, tick_ms=1000):
        os.makedirs(directory)
        self.directory, self.client_file = directory, f"{directory}/publisher/g1/public/client.toml"
        self.filter_directory = f"{directory}/publisher/data/g1/publisher-0/filters"
        self.run_script(f"""
            blindlist plan --publishers 1 --clients 100 --records 10000 --machines 3 --machine-cpus 2 --tick-ms {tick_ms} --generation 1 --output plan
            for party in publisher a b; do
                blindlist init site --dir $party/$site --party $party --plan plan --addresses <(print_addresses) \\
                    --base-port 20000 "${{rehearsal_options[@]}}"
                blindlist init push --dir $party/$site
                sign_offline $party --new-root
            done
            for party in a b; do send_files $party $party-{{root,addresses,directory}}.toml; done
            blindlist init push --dir publisher/$site
            print_list | on_host publisher blindlist init seed --dir $site --list - >publisher/$site/public/first.seed
            send_files publisher publisher-{{root,addresses,generation}}.toml first.seed
            for party in a b; do blindlist init push --dir $party/$site --seed $party/$site/public/first.seed; done
            for party in publisher a b; do start_nodes $party; done
            wait_for_parties""")

    def run_script(self, script):
        environment = os.environ | {
            "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
            "REHEARSAL": os.path.abspath(f"{os.environ['BLINDLIST_SRC']}/deploy/rehearsal.sh"),
        }
        result = subprocess.run(
            ["bash", "-ec", self.SHELL_SETUP + script],
            cwd=self.directory,
            env=environment,
            capture_output=True,
            text=True,
        )
        assert result.returncode == 0, f"{script}: {result.stdout[-3000:]} {result.stderr[-3000:]}"
        return result.stdout

    def publish_update(self, added=(), removed=()):
        write_update_file(f"{self.directory}/update.jsonl", added, removed)
        return self.run_script(
            f"run_publisher_command publish --update --timeout 90 {self.directory}/update.jsonl"
        ).strip()


class Mirror:
    """An HTTP/1.1 server for the files of `directory`. If `error_status` is set, every request gets that status."""

    def __init__(self, directory, port):
        self.directory, self.url = directory, f"http://127.0.0.1:{port}"
        self.error_status, self.retry_after, self.bytes_per_second, self.requests = None, None, None, []
        mirror = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                path, header = f"{mirror.directory}{self.path}", self.headers.get("Range")
                status, body = mirror.error_status or (200 if os.path.isfile(path) else 404), b""
                if status == 200:
                    body = open(path, "rb").read()
                size = len(body)
                if status == 200 and header:
                    first, last = map(int, header.removeprefix("bytes=").split("-"))
                    status, body = 206, body[first : last + 1]
                request = {
                    "time": time.monotonic(),
                    "path": self.path,
                    "range": header,
                    "status": status,
                    "port": self.client_address[1],
                    "sent_size": 0,
                }
                mirror.requests.append(request)
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                if status == 206:
                    self.send_header("Content-Range", f"bytes {first}-{last}/{size}")
                if mirror.error_status and mirror.retry_after:
                    self.send_header("Retry-After", str(mirror.retry_after))
                self.end_headers()
                try:
                    for offset in range(0, len(body), 4096):
                        request["sent_size"] += self.wfile.write(body[offset : offset + 4096])
                        time.sleep(4096 / mirror.bytes_per_second if mirror.bytes_per_second else 0)
                except OSError:
                    self.close_connection = True

            def log_message(self, *arguments):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *arguments: None
        threading.Thread(target=server.serve_forever, daemon=True).start()


class Agent:
    def __init__(self, directory, client_file, sources, extra_config=""):
        os.makedirs(directory, exist_ok=True)
        self.directory, self.extra_config = directory, extra_config
        self.write_config(client_file, sources)
        self.start_process()

    def write_config(self, client_file, sources):
        with open(f"{self.directory}/new.toml", "w") as file:
            file.write(
                f'client_file = "{client_file}"\napi_socket = "api.sock"\nstate_directory = "state"\n'
                f'filter_source = "{sources[0]}"\nfilter_mirrors = {json.dumps(sources[1:])}\n{self.extra_config}\n'
            )
        os.rename(f"{self.directory}/new.toml", f"{self.directory}/config.toml")

    def reload_config(self, client_file, sources):
        self.write_config(client_file, sources)
        self.process.send_signal(signal.SIGHUP)

    def start_process(self):
        log_file = open(f"{self.directory}/log", "a")
        self.process = subprocess.Popen(
            [BINARY, "agent", "--config", f"{self.directory}/config.toml"], stdout=log_file, stderr=log_file
        )
        assert wait_until(self.get_status, 10), self.read_log()

    def stop_process(self):
        self.process.terminate()
        self.process.wait(40)

    def read_log(self):
        return open(f"{self.directory}/log").read()

    def send_request(self, request, event_name):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(120)
            connection.connect(f"{self.directory}/api.sock")
            connection.sendall(json.dumps(request).encode() + b"\n")
            for line in connection.makefile():
                if (event := json.loads(line)).pop("event") == event_name:
                    return event
            raise OSError("the agent closed the connection")

    def get_status(self):
        return self.send_request({"command": "watch_status"}, "status")

    def is_protected(self):
        return self.get_status()["protection"]["state"] == "protected"

    def check_url(self, url):
        return self.send_request({"id": 1, "url": url}, "result")


def find_threat_matches(port: int, urls: list[str], timeout_seconds: int) -> dict:
    """Returns the body of the response to a Safe Browsing v4 request, also if that is an error."""
    body = json.dumps({"threatInfo": {"threatEntries": [{"url": url} for url in urls]}}).encode()
    headers = {"Content-Type": "application/json", "X-Server-Timeout": str(timeout_seconds)}
    request = urllib.request.Request(f"http://127.0.0.1:{port}/v4/threatMatches:find", body, headers)
    try:
        return json.load(urllib.request.urlopen(request, timeout=timeout_seconds + 10))
    except urllib.error.HTTPError as error:
        return json.load(error)


def define_structure(**fields):
    return type("Structure", (ctypes.Structure,), {"_fields_": list(fields.items())})


# The types of blindlist.h.
Text = define_structure(data=ctypes.c_void_p, size=ctypes.c_size_t)
Match = define_structure(expression=Text, threat_type=ctypes.c_int, detail=Text)
Event = define_structure(
    check_id=ctypes.c_uint64,
    verdict=ctypes.c_int,
    is_suspected=ctypes.c_bool,
    version=ctypes.c_uint64,
    matches=ctypes.POINTER(Match),
    match_count=ctypes.c_size_t,
    reason=Text,
    refusal=ctypes.c_int,
)
Protection = define_structure(
    state=ctypes.c_int,
    cause=ctypes.c_int,
    download_fault=ctypes.c_int,
    storage_fault=ctypes.c_int,
    list_age_seconds=ctypes.c_uint64,
)
Status = define_structure(
    version=ctypes.c_uint64,
    filter_version=ctypes.c_uint64,
    queued_lookups=ctypes.c_size_t,
    queue_capacity=ctypes.c_size_t,
    is_connected=ctypes.c_bool,
    needs_filter_file=ctypes.c_bool,
)
FetchRequest = define_structure(url=ctypes.c_char_p, range=ctypes.c_char_p, max_size=ctypes.c_uint64)
StartFetch = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.POINTER(FetchRequest), ctypes.c_void_p)
ResetConnections = ctypes.CFUNCTYPE(None, ctypes.c_void_p)
Fetcher = define_structure(context=ctypes.c_void_p, start_fetch=StartFetch, reset_connections=ResetConnections)
Options = define_structure(
    struct_size=ctypes.c_size_t,
    state_directory=ctypes.c_char_p,
    filter_sources=ctypes.POINTER(ctypes.c_char_p),
    filter_source_count=ctypes.c_size_t,
    check_timeout_ms=ctypes.c_uint32,
    fetcher=ctypes.POINTER(Fetcher),
    report_protection=ctypes.c_bool,
    disable_links=ctypes.c_bool,
    proxy=ctypes.c_char_p,
)
VERDICTS = "refused not_listed listed suspected protection_changed".split()
CAUSES = (
    "none other connecting operator_unreachable service_full no_fresh_version lookups_failing prefilter_loading "
    "download_failed download_deferred links_disabled stopped"
).split()
DOWNLOAD_FAULTS = "none unreachable tls stalled rejected missing invalid outdated deferred budget_exhausted".split()
STORAGE_FAULTS = "none locked read_only insecure write_failed".split()
LIBRARY = ctypes.CDLL(os.path.join(BINARY_DIRECTORY, "libblindlist_ffi.so"))
LIBRARY.blindlist_get_last_error.restype = ctypes.c_char_p
LIBRARY.blindlist_write_fetch_body.restype = ctypes.c_bool


def get_name(names, index):
    return names[index] if index < len(names) else str(index)


def convert_event(pointer):
    def read_text(text):
        return ctypes.string_at(text.data, text.size).decode()

    event = pointer.contents
    result = {
        "id": event.check_id,
        "verdict": VERDICTS[event.verdict],
        "is_suspected": event.is_suspected,
        "version": event.version,
        "matches": [read_text(event.matches[index].expression) for index in range(event.match_count)],
        "code": read_text(event.reason).partition(":")[0],
    }
    LIBRARY.blindlist_free_event(pointer)
    return result


class Client:
    """A client in this process, through the C ABI."""

    def __init__(self, client_file, sources, state_directory=None, fetcher=None, **options):
        config, self.handle, self.fetcher = open(client_file, "rb").read(), ctypes.c_void_p(), fetcher
        options = Options(
            struct_size=ctypes.sizeof(Options),
            state_directory=state_directory and state_directory.encode(),
            filter_sources=(ctypes.c_char_p * len(sources))(*[source.encode() for source in sources]),
            filter_source_count=len(sources),
            fetcher=fetcher and ctypes.pointer(fetcher),
            **options,
        )
        code = LIBRARY.blindlist_start_client_with_options(
            config, ctypes.c_size_t(len(config)), ctypes.byref(options), ctypes.byref(self.handle)
        )
        assert code == 0, LIBRARY.blindlist_get_last_error()

    def call_function(self, name, *arguments):
        code = getattr(LIBRARY, f"blindlist_{name}")(self.handle, *arguments)
        assert code == 0, f"blindlist_{name} returned {code}: {LIBRARY.blindlist_get_last_error()}"

    def stop_client(self):
        LIBRARY.blindlist_stop_client(self.handle)

    def update_config(self, client_file):
        config = open(client_file, "rb").read()
        self.call_function("update_config", config, ctypes.c_size_t(len(config)))

    def check_url(self, url, caller=0):
        event, url = ctypes.POINTER(Event)(), url.encode()
        self.call_function("check_url", ctypes.c_uint64(caller), url, ctypes.c_size_t(len(url)), ctypes.byref(event))
        return convert_event(event)

    def submit_check(self, check_id, url, caller=0):
        self.call_function(
            "submit_check",
            ctypes.c_uint64(caller),
            ctypes.c_uint64(check_id),
            url.encode(),
            ctypes.c_size_t(len(url.encode())),
        )

    def cancel_check(self, check_id, caller=0):
        self.call_function("cancel_check", ctypes.c_uint64(caller), ctypes.c_uint64(check_id))

    def receive_event(self, timeout_ms):
        """Returns None after the timeout."""
        event = ctypes.POINTER(Event)()
        return (
            None
            if LIBRARY.blindlist_receive_event(self.handle, timeout_ms, ctypes.byref(event))
            else convert_event(event)
        )

    def get_remaining_validity(self, version):
        validity_ms = ctypes.c_uint64()
        self.call_function("get_remaining_validity", ctypes.c_uint64(version), ctypes.byref(validity_ms))
        return validity_ms.value

    def get_status(self):
        protection, status = Protection(), Status()
        self.call_function("get_protection", ctypes.byref(protection))
        self.call_function("get_status", ctypes.byref(status))
        return {
            "state": ["off", "degraded", "protected"][protection.state],
            "cause": get_name(CAUSES, protection.cause),
            "download_fault": get_name(DOWNLOAD_FAULTS, protection.download_fault),
            "storage_fault": get_name(STORAGE_FAULTS, protection.storage_fault),
            **{name: getattr(status, name) for name, _ in Status._fields_},
        }

    def is_protected(self):
        return self.get_status()["state"] == "protected"

    def update_prefilter(self, timeout_seconds=10):
        """Returns whether the update of a client without links has completed within timeout_seconds."""
        self.call_function("update_prefilter")
        return wait_until(lambda: self.get_status()["cause"] == "links_disabled", timeout_seconds)
