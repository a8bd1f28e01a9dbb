"""A `fleet` cluster with three running publishers that each have a feed directory, and an HTTP server for feeds."""

import email.utils
import hashlib
import http.server
import json
import os
import time
from collections.abc import Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.feed_cluster import write_file
from harness.network import JsonObject
from harness.processes import Result
from harness.records import Lines, encode_lines
from harness.scenario import print_log, require, start_thread, wait_or_fail

PUBLISHERS = [f"publisher-{index}" for index in range(3)]
FEED_PORT = 8080


class FeedServer:
    """Serves feeds with Content-Length, ETag and Last-Modified. A name without a body gets 404."""

    def __init__(self) -> None:
        feeds: dict[str, tuple[bytes, int]] = {}
        self.feeds = feeds

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                body, modification_time = feeds.get(self.path[1:], (None, 0))
                tag = f'"{hashlib.sha256(body or b"").hexdigest()}-{modification_time}"'
                status = 404 if body is None else 304 if self.headers["If-None-Match"] == tag else 200
                self.send_response(status)
                if body is not None:
                    self.send_header("ETag", tag)
                    self.send_header("Last-Modified", email.utils.formatdate(modification_time, usegmt=True))
                if status != 304:
                    self.send_header("Content-Length", str(len(body or b"")))
                self.end_headers()
                self.wfile.write(body if body and status == 200 else b"")

            def log_message(self, format: str, *arguments: object) -> None:
                pass

        start_thread(http.server.ThreadingHTTPServer(("127.0.0.1", FEED_PORT), Handler).serve_forever)

    def set_feed(self, name: str, lines: Lines) -> None:
        self.feeds[name] = (encode_lines(lines), int(time.time()) - 3)

    def remove_feed(self, name: str) -> None:
        del self.feeds[name]


def format_download(name: str) -> list[str]:
    return [f'["{name}"]', f'url = "http://127.0.0.1:{FEED_PORT}/{name}"', 'interval = "1s"']


class MaintainedCluster(Cluster):
    """The tick is 0.5 s and the feeds are read every `poll_seconds`. All other settings are those of the profile."""

    def __init__(
        self, *options: object, max_records: int = 4000, poll_seconds: int = 2, has_agent: bool = True
    ) -> None:
        super().__init__()
        self.poll_seconds = poll_seconds
        self.feed_directories = {name: Path(f"feeds-{name}").absolute() for name in PUBLISHERS}
        for directory in self.feed_directories.values():
            directory.mkdir()
        first_directory = str(self.feed_directories[PUBLISHERS[0]])
        self.generate_files(
            *f"--profile fleet --base-port 14000 --max-records {max_records} --tick-ms 500 --clients 8".split(),
            *"--worker-threads 1 --set publisher_count=3 --set generation.min_version_interval_ms=500".split(),
            f"--set=generation.publish_interval_ms={poll_seconds * 1000}",
            *["--feed-directory", first_directory, *["--no-agent"] * (not has_agent), *options],
        )
        for name, directory in self.feed_directories.items():
            self.edit_config(name, lambda text: text.replace(first_directory, str(directory)))

    def start_cluster(self) -> None:
        self.launch_nodes("--wait", "--timeout", 120)

    def find_leader(self) -> str:
        def get_leader() -> str | None:
            leaders = [name for name in PUBLISHERS if self.get_details(name).get("is_leader")]
            return leaders[0] if len(leaders) == 1 else None

        return wait_or_fail(get_leader, 60, "there is not exactly one leader")

    def find_standby(self) -> str:
        leader = self.find_leader()
        return next(name for name in PUBLISHERS if name != leader)

    def restart_leader(self) -> str:
        """Kills the leader, and starts it again once a standby has taken over. Returns its name."""
        leader = self.find_leader()
        self.stop_launched_nodes(leader)
        print_log(f"killed {leader}; {self.find_leader()} leads")
        self.launch_nodes("--wait", "--timeout", 60, leader)
        return leader

    def deliver_feed(self, name: str, lines: Lines) -> None:
        """Renames the same file, with the same modification time, into the directory of every publisher."""
        modification_time = time.time() - 3
        for directory in self.feed_directories.values():
            path = directory / f"{name}.tmp"
            path.write_bytes(encode_lines(lines))
            os.utime(path, (modification_time, modification_time))
            path.rename(directory / name)

    def remove_feed(self, name: str) -> None:
        for directory in self.feed_directories.values():
            (directory / name).unlink()

    def run_at(self, publisher: str | None, command: str, *arguments: object, check: bool = True) -> Result:
        """Runs command with the node file of publisher, or of the leader if that is None."""
        publisher = publisher or self.find_leader()
        result = self.run_node_command(publisher, command, *arguments, check=check)
        lines = [line for line in (result.stderr + result.stdout).splitlines() if "waiting for both" not in line]
        output = " | ".join(lines).split(',"files"')[0][:500]
        print_log(f"{publisher}$ {command} {' '.join(map(str, arguments))} -> {result.returncode} {output}")
        return result

    def publish_update(self, lines: Lines, *options: str, publisher: str | None = None) -> Result:
        return self.run_at(publisher, "publish", "--update", *options, write_file("update.jsonl", lines).name)

    def read_list(self) -> tuple[int, dict[str, JsonObject]]:
        """Returns the newest saved version, and its records by expression."""

        def export_urls() -> Result | None:
            result = self.run_command("export", "--urls", check=False)
            return None if result.returncode else result

        result = wait_or_fail(export_urls)
        records = {record["url"]: record for record in map(json.loads, result.stdout.splitlines())}
        return int(result.stderr.split("exported version ")[1].split()[0]), records

    def count_listed(self, hosts: Sequence[str]) -> int:
        records = self.read_list()[1]
        return sum(f"{host}/" in records and not records[f"{host}/"].get("exception") for host in hosts)

    def wait_for_count(self, hosts: Sequence[str], expected_count: int) -> int:
        """Returns the number of a version that lists expected_count of hosts."""
        wait_or_fail(lambda: self.count_listed(hosts) == expected_count, 60, f"{hosts[0]}: not {expected_count} listed")
        return self.read_list()[0]

    def wait_for_polls(self, poll_count: int = 3) -> None:
        time.sleep(poll_count * self.poll_seconds + 2)

    def get_faults(self, publisher: str | None = None) -> dict[str, str]:
        result = self.run_node_command(publisher or self.find_leader(), "feeds status", "--json", check=False)
        status = json.loads(require(result.stdout, result))
        return {name: feed["fault"] for name, feed in status.get("report", status)["feeds"].items() if feed["fault"]}

    def check_url(self, url: str) -> str:
        """Returns the agent's status for url, from the newest saved version or a later one."""
        version = self.read_list()[0]

        def get_answer() -> JsonObject | None:
            answer: JsonObject = json.loads(self.run_command("check", "--json", url, check=False).stdout)
            return answer if (answer.get("version") or 0) >= version else None

        status: str = wait_or_fail(get_answer)["status"]
        print_log(f"check {url}: {status}")
        return status
