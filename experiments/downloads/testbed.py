"""A publisher, nginx as origin and caching proxy, and real agents behind a link with delay, in network namespaces."""

import contextlib
import dataclasses
import fcntl
import json
import os
import queue
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
SERVER_IP = "10.9.0.1"
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
CDN_PORT, FAULTY_PORT, NO_RANGE_PORT, GZIP_PORT = 14443, 14444, 14445, 14446

NGINX_CONFIG = """
daemon off; user root; worker_processes 8; worker_priority -19; worker_rlimit_nofile 20000;
pid {root}/nginx.pid; error_log {root}/error.log;
events {{ worker_connections 16000; }}
http {{
  log_format requests '$msec $server_port $status $body_bytes_sent $uri $http_range';
  access_log {root}/access.log requests;
  ssl_certificate {root}/server.pem; ssl_certificate_key {root}/server.key; ssl_protocols TLSv1.3;
  proxy_cache_path {root}/cache keys_zone=files:8m use_temp_path=off;
  server {{ listen unix:{root}/origin.sock; root {root}/files; access_log off; include {hosting}; }}
  server {{
    listen {ip}:14443 ssl backlog=4096;
    location / {{
      proxy_pass http://unix:{root}/origin.sock; proxy_cache files; proxy_cache_valid 404 3m; proxy_cache_lock on;
    }}
  }}
  server {{ listen {ip}:14444 ssl; root {root}/faulty; include {root}/fault.conf; include {hosting}; }}
  server {{ listen {ip}:14445 ssl; root {root}/faulty; max_ranges 0; include {hosting}; }}
  server {{ listen {ip}:14446 ssl; root {root}/faulty; gzip_static always; }}
}}
"""


@dataclasses.dataclass
class Request:
    end_time: float
    port: int
    status: int
    size: int
    path: str
    range_header: str


def run_command(command: str) -> bytes:
    return subprocess.run(command.split(), check=True, capture_output=True).stdout


def wait_until(condition: Callable[[], object], timeout: float, interval: float = 0.02) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {timeout} s")
        time.sleep(interval)


class Agent:
    def __init__(self, process: subprocess.Popen[str], socket_path: Path, start_time: float) -> None:
        self.process, self.socket_path, self.start_time = process, socket_path, start_time
        self.peak_private_kib = 0

    def is_current(self, version: int) -> bool:
        """Returns whether a new unlisted URL is answered at once, and so by a prefilter, from `version` or later."""
        if self.process.poll() is not None:
            raise RuntimeError((self.socket_path.parent / "agents.log").read_text())
        self.peak_private_kib = max(self.peak_private_kib, self.read_counter("status", "RssAnon:"))
        with contextlib.suppress(OSError, ValueError), socket.socket(socket.AF_UNIX) as stream:
            stream.settimeout(0.1)
            stream.connect(str(self.socket_path))
            stream.sendall(b'{"id":1,"url":"probe-%d.test"}\n' % time.monotonic_ns())
            with stream.makefile() as lines:
                lines.readline()
                event = json.loads(lines.readline())
            return str(event.get("status")) == "not_listed" and int(event["version"]) >= version
        return False

    def wait_for_version(self, version: int, timeout: float = 300) -> float:
        """Returns the seconds from the start of the process until it answers from `version`."""
        wait_until(lambda: self.is_current(version), timeout)
        return time.monotonic() - self.start_time

    def read_counter(self, file_name: str, key: str) -> int:
        words = Path(f"/proc/{self.process.pid}/{file_name}").read_text().split()
        return int(words[words.index(key) + 1])

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def stop_process(self) -> float:
        """Returns the seconds that the agent took to exit."""
        start_time = time.monotonic()
        self.process.terminate()
        self.process.wait()
        return time.monotonic() - start_time


class Testbed(contextlib.ExitStack):
    """Needs its own network namespace. Leaving the context ends every process that it has started."""

    def __init__(self, root: Path, build_directory: Path, max_records: int) -> None:
        super().__init__()
        self.root, self.build_directory, self.max_records = root, build_directory, max_records

    def start_process(self, *arguments: object, **options: Any) -> subprocess.Popen[str]:
        process = self.enter_context(subprocess.Popen([str(argument) for argument in arguments], text=True, **options))
        self.callback(process.terminate)
        return process

    def start_service(self, added_count: int) -> None:
        """Starts with a list that has room for `added_count` more records."""
        run_command("ip link set lo up")
        holder = self.start_process("unshare", "-n", "sh", "-c", "echo; exec sleep 3h", stdout=subprocess.PIPE)
        assert holder.stdout
        holder.stdout.readline()
        self.enter_client = f"nsenter -n -t {holder.pid}"
        run_command(f"{self.enter_client} ip link set lo up")
        devices = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
        for device, name in zip(devices, ("server", "client"), strict=True):
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_HEADER))
        run_command(f"ip link set client netns {holder.pid}")
        for prefix, name, ip in (("", "server", SERVER_IP), (self.enter_client, "client", "10.9.0.2")):
            run_command(f"{prefix} ip address add {ip}/24 dev {name}")
            run_command(f"{prefix} ip link set {name} txqueuelen 10000 up")
        for source, destination in (devices, reversed(devices)):
            forward_packets(source, destination, delay=0.05)
        self.publisher = self.start_process(
            *(self.build_directory / "examples/measure_client", "serve"),
            *(self.max_records, self.max_records - added_count, SERVER_IP, self.root),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )

    def publish_versions(self, version_count: int, change_count: int, age_seconds: int = 0) -> int:
        print(version_count, change_count, age_seconds, file=self.publisher.stdin, flush=True)
        assert self.publisher.stdout
        return int(self.publisher.stdout.readline())

    def start_nginx(self, fault_directives: str = "") -> None:
        """The agents trust its certificate only through the system's roots, which SSL_CERT_FILE names."""
        create = "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256"
        run_command(f"{create} -subj /CN=root -keyout {self.root}/root.key -out {self.root}/root.pem")
        run_command(
            f"{create} -subj /CN=mirror -keyout {self.root}/server.key -out {self.root}/server.pem"
            f" -CA {self.root}/root.pem -CAkey {self.root}/root.key"
            f" -addext subjectAltName=IP:{SERVER_IP} -addext basicConstraints=CA:false"
        )
        hosting = REPOSITORY / "deploy/nginx/blindlist-filters.conf"
        (self.root / "fault.conf").write_text(fault_directives)
        (self.root / "nginx.conf").write_text(NGINX_CONFIG.format(root=self.root, ip=SERVER_IP, hosting=hosting))
        self.start_process("nginx", "-c", self.root / "nginx.conf")
        wait_until((self.root / "nginx.pid").exists, 10)

    def start_agent(self, name: str, ports: tuple[int, ...] = (CDN_PORT,), has_delay: bool = True) -> Agent:
        urls = [f"https://{SERVER_IP}:{port}" for port in ports]
        settings: dict[str, object] = {
            "client_file": "client.toml",
            "api_socket": f"{name}.sock",
            "state_directory": name,
        }
        settings |= {"filter_source": urls[0], "filter_mirrors": urls[1:]}
        config_path = self.root / f"{name}.toml"
        config_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        prefix, start_time = self.enter_client.split() if has_delay else [], time.monotonic()
        environment = {"PATH": os.environ["PATH"], "SSL_CERT_FILE": str(self.root / "root.pem")}
        with open(self.root / "agents.log", "a") as log:
            command = (*prefix, self.build_directory / "blindlist", "agent", "--config", config_path)
            process = self.start_process(*command, env=environment, stderr=log)
        return Agent(process, self.root / f"{name}.sock", start_time)

    def limit_rate(self, kilobits: int) -> None:
        run_command(f"tc qdisc replace dev server root tbf rate {kilobits}kbit burst {3000 + kilobits} latency 500ms")

    def change_address(self) -> None:
        run_command(f"{self.enter_client} ip address flush dev client")
        run_command(f"{self.enter_client} ip address add 10.9.0.3/24 dev client")

    def take_requests(self) -> list[Request]:
        """Returns the requests that have ended since the last call."""
        path = self.root / "access.log"
        rows = [line.split() for line in path.read_text().splitlines()]
        path.write_text("")
        return [Request(float(row[0]), int(row[1]), int(row[2]), int(row[3]), row[4], row[5]) for row in rows]


def forward_packets(source: int, destination: int, delay: float) -> None:
    packets: queue.SimpleQueue[tuple[bytes, float]] = queue.SimpleQueue()

    def read_packets() -> None:
        with contextlib.suppress(OSError):
            while True:
                packets.put((os.read(source, 2000), time.monotonic() + delay))

    def write_packets() -> None:
        while True:
            packet, send_time = packets.get()
            if (remaining := send_time - time.monotonic()) > 0:
                time.sleep(remaining)
            with contextlib.suppress(OSError):
                os.write(destination, packet)

    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()
