"""A cluster whose scenario starts, stops and inspects each store and publisher itself."""

import json
import time
from collections.abc import Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.network import JsonObject
from harness.processes import find_faketime_library
from harness.scenario import wait_or_fail

STORES = [f"{operator}-store-{index}" for operator in "ab" for index in range(3)]
REPLICAS = [*STORES, "publisher-0"]


class StoreCluster(Cluster):
    """The constructor starts no node. Each of settings is an argument of --set."""

    def __init__(self, settings: Sequence[str] = (), options: Sequence[object] = (), max_records: int = 2000) -> None:
        super().__init__()
        defaults = "--clients 2 --slots-per-tick 16" * ("fleet" not in options)
        self.generate_files(
            *f"--max-records {max_records} --base-port 20000 --pool-workers 2 --worker-threads 1 {defaults}".split(),
            *options,
            *(f"--set={setting}" for setting in ["publisher_count=1", *settings]),
        )

    def set_clock_offset(self, name: str, offset_seconds: int) -> None:
        """Steps the wall clock of the node with libfaketime. The first call must precede the node's start."""
        path = Path(f"{name}.clock").absolute()
        path.with_suffix(".new").write_text(f"{offset_seconds:+d}\n")
        path.with_suffix(".new").replace(path)
        self.environments[name] = {
            "LD_PRELOAD": find_faketime_library(),
            "FAKETIME_TIMESTAMP_FILE": str(path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        time.sleep(2 if name in self.processes else 0)

    def start_with_list(self, names: Sequence[str] = ()) -> None:
        """Starts the nodes, publishes version 1 with 200 records, and waits until every node is ready."""
        self.start_nodes(*names)
        wait_or_fail(lambda: self.get_status("publisher-0"), 30, "publisher-0 does not respond")
        self.publish_records({f"initial-{index}.example": "initial" for index in range(200)})
        self.wait_until_ready()

    def declare_restore(self, backup: Path, names: Sequence[str] = REPLICAS) -> None:
        """Erases names, and gives them the seed file backup and its certificate. All replicas must be stopped."""
        for name in names:
            if self.get_data_directory(name).exists():
                self.erase_data(name)
        self.run_command("cluster restore", "--seed", backup, "--discard-later-versions")
        for name in self.nodes.keys() - names:
            for file_name in ("seed", "next-history"):
                (self.get_data_directory(name) / file_name).unlink(missing_ok=True)

    def list_exited_nodes(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def wait_for_common_version(self, min_version: int = 1) -> int:
        """Returns the version at which all of REPLICAS are ready.

        One node's status does not tell that: a publisher is ready at the base of a restore, and a renewal may follow any version.
        """

        def get_common_version() -> int | None:
            statuses = [self.get_status(name) for name in REPLICAS]
            versions: set[int] = {status["version"] if status.get("is_ready") else 0 for status in statuses}
            return min(versions) if len(versions) == 1 and min(versions) >= min_version else None

        return wait_or_fail(get_common_version, 60, f"the replicas are not ready at one version from {min_version} on")

    def export_details(self, name: str, version: int | None = None) -> set[str] | None:
        """Returns the set of the records' details, or None if export fails."""
        result = self.run_node_command(name, "export", *(["--version", version] if version else []), check=False)
        return {json.loads(line)["detail"] for line in result.stdout.splitlines()} if result.returncode == 0 else None

    def list_versions(self, name: str) -> list[int]:
        result = self.run_node_command(name, "versions list", "--json", check=False)
        return [json.loads(line)["version"] for line in result.stdout.splitlines()]

    def check_hosts(self, *hosts: str) -> list[JsonObject]:
        result = self.run_node_command("agent", "check", "--json", *hosts, check=False)
        return [json.loads(line) for line in result.stdout.splitlines()]
