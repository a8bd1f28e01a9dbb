"""A cluster for the publisher's feeds and commands."""

import gzip
import json
import os
import re
import time
from collections.abc import Iterable
from pathlib import Path

from harness.cluster import Cluster
from harness.network import JsonObject
from harness.processes import Result
from harness.records import Lines, encode_lines, find_version, hash_entry
from harness.scenario import print_log, require, wait_or_fail

POLL_INTERVAL_SECONDS = 2


def compress_lines(lines: Lines) -> bytes:
    return gzip.compress(encode_lines(lines))


def write_file(name: str, lines: Lines) -> Path:
    Path(name).write_bytes(encode_lines(lines))
    return Path(name).absolute()


class FeedCluster(Cluster):
    """A cluster with publisher-0 and the stopped standby publisher-1. The constructor only creates their feed directories."""

    def __init__(self) -> None:
        super().__init__()
        self.active_index = 0
        self.feed_directories = [os.path.abspath(f"feeds-{index}") for index in range(2)]
        for directory in self.feed_directories:
            os.makedirs(directory)

    def generate_cluster(
        self,
        *options: object,
        max_records: int = 4000,
        has_feed_directory: bool = True,
        poll_interval_seconds: int = POLL_INTERVAL_SECONDS,
    ) -> None:
        self.generate_files(
            *f"--base-port 14000 --max-records {max_records} --tick-ms 400 --clients 2 --slots-per-tick 32".split(),
            # The publisher is under test, so each operator has the fewest workers.
            *"--pool-workers 2 --worker-threads 1".split(),
            *"--set publisher_count=2 --set generation.min_version_interval_ms=500".split(),
            f"--set=generation.publish_interval_ms={poll_interval_seconds * 1000}",
            *options,
            *["--feed-directory", self.feed_directories[0]] * has_feed_directory,
        )
        self.edit_config("publisher-1", lambda text: text.replace(self.feed_directories[0], self.feed_directories[1]))

    def start_cluster(
        self,
        *options: object,
        max_records: int = 4000,
        has_feed_directory: bool = True,
        poll_interval_seconds: int = POLL_INTERVAL_SECONDS,
    ) -> None:
        """The arguments apply unless `generate_cluster` has run."""
        if not self.nodes:
            self.generate_cluster(
                *options,
                max_records=max_records,
                has_feed_directory=has_feed_directory,
                poll_interval_seconds=poll_interval_seconds,
            )
        # A running standby could succeed a publisher whose restart is slow.
        self.launch_nodes("--wait", "--timeout", 90, *sorted(self.nodes.keys() - {"publisher-1"}))

    def log_command(self, command: str, *arguments: object, check: bool = True) -> Result:
        result = self.run_command(command, *arguments, check=check)
        output = re.sub(r'waiting for both operators[^\n]*|"files":\[.*?\}\],', "", result.stdout + result.stderr)
        line = f"$ {command} {' '.join(map(str, arguments))} -> {result.returncode} {' '.join(output.split())[:600]}"
        print_log(line.replace(f"{os.getcwd()}/", ""))
        return result

    def publish_lines(self, lines: Lines, *options: str, check: bool = True) -> Result:
        return self.log_command("publish", *options, write_file("input.txt", lines), check=check)

    def get_feed_path(self, name: str, publisher_index: int | None = None) -> str:
        return f"{self.feed_directories[self.active_index if publisher_index is None else publisher_index]}/{name}"

    def write_feed(
        self,
        name: str,
        lines: Lines,
        wait: bool = True,
        publisher_index: int | None = None,
        modification_time: float | None = None,
    ) -> None:
        """Replaces the feed atomically. The default modification_time is 3 s ago, which is beyond the debounce interval."""
        path, modification_time = write_file("download", lines), modification_time or time.time() - 3
        os.utime(path, (modification_time, modification_time))
        path.rename(self.get_feed_path(name, publisher_index))
        if wait:
            self.wait_for_poll()

    def import_feed(self, name: str, lines: Lines) -> None:
        """Like `write_feed`, but fails unless publisher-0 saves an import."""

        def count_imports() -> int:
            return self.read_log("publisher-0").count("published the feed directory")

        import_count = count_imports()
        self.write_feed(name, lines, wait=False)
        wait_or_fail(lambda: count_imports() > import_count, 40, f"{name} is not imported")

    def save_version(self) -> int:
        """Saves a version without changes, and returns its number."""
        result = self.run_command("publish", "--update", "--allow-empty", write_file("empty.txt", []))
        return require(find_version(result), result)

    def wait_for_poll(self) -> None:
        """Returns after a complete poll of the feed directory, whether or not it has imported a file."""
        for _ in range(2):
            time.sleep(POLL_INTERVAL_SECONDS + 0.3)
            self.save_version()

    def get_faults(self) -> dict[str, str]:
        """Returns the fault of each feed that has one."""
        status = json.loads(self.run_command("feeds status", "--json", check=False).stdout)
        faults = {name: feed["fault"] for name, feed in status.get("report", status)["feeds"].items() if feed["fault"]}
        print_log(f"feed faults: {faults}")
        return faults

    def export_records(self) -> dict[str, tuple[str, str]]:
        """Returns the threat types and details, by hash, of a version that is saved after this call starts."""
        version = self.save_version()

        def export_version() -> Result | None:
            result = self.run_command("export", "--version", version, check=False)
            return None if result.returncode else result

        records = map(json.loads, wait_or_fail(export_version).stdout.splitlines())
        return {record["hash"]: (record["threat_type"], record["detail"]) for record in records}

    def get_record(self, entry: str) -> tuple[str, str] | None:
        return self.export_records().get(hash_entry(entry))

    def count_listed(self, entries: Iterable[str]) -> int:
        records = self.export_records()
        return sum(hash_entry(entry) in records for entry in entries)

    def check_url(self, url: str) -> str:
        """Returns the agent's status for url, from a version that is saved after this call starts."""
        version = self.save_version()

        def get_answer() -> JsonObject | None:
            answer: JsonObject = json.loads(self.run_command("check", "--json", url, check=False).stdout)
            return answer if answer.get("version", 0) >= version else None

        status: str = wait_or_fail(get_answer)["status"]
        print_log(f"check {url}: {status}")
        return status

    def stop_publisher(self) -> None:
        self.stop_launched_nodes(f"publisher-{self.active_index}")

    def start_publisher(self, publisher_index: int | None = None) -> None:
        """Returns once the publisher answers a query, which needs a leader."""
        self.active_index = self.active_index if publisher_index is None else publisher_index
        self.run_command("cluster start", f"publisher-{self.active_index}")
        wait_or_fail(lambda: self.run_command("allow", "--list", check=False).returncode == 0)
        print_log(f"publisher-{self.active_index} has started")
