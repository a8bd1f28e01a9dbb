# release: da2446a
"""OPS7: after the upgrade from 0.1.0, an entry that the watched feed has withdrawn is removed, as it was before.

Trigger: the feed's file is delivered again while the nodes are stopped for the upgrade, without two of its entries.
Expected: both are not_listed once the new file is imported.
Broken: they stay listed as "unattributed", also after later deliveries, and `feeds status` exits with 0.
--control delivers the same file after the first import of the new release.
"""

import json
import os
import time
from pathlib import Path

from harness.processes import run_command, select_release
from harness.scenario import BINARY_DIRECTORY, IS_CONTROL, SOURCE_DIRECTORY, print_log, run_scenario, wait_or_fail


def run_cluster_command(*arguments: object, check: bool = True) -> str:
    return run_command("blindlist", *arguments, "--dir", "run", check=check).stdout


def get_status(index: int) -> str:
    return str(json.loads(run_cluster_command("check", "--json", f"feed-{index}.example", check=False))["status"])


def deliver_feed(indices: range) -> None:
    Path("feeds/feed.tmp").write_text("".join(f"feed-{index}.example\n" for index in indices))
    os.rename("feeds/feed.tmp", "feeds/feed.txt")


def test_scenario() -> str | None:
    select_release(run_command(SOURCE_DIRECTORY / ".ci" / "build-release", "da2446a").stdout.strip())
    os.mkdir("feeds")
    deliver_feed(range(300))
    interval = "generation.publish_interval_ms=5000"
    run_cluster_command("cluster", "up", "--feed-directory", "feeds", "--prefilter", "--set", interval)
    wait_or_fail(lambda: get_status(0) == "listed", 60, "the feed is not imported")
    time.sleep(2)
    run_cluster_command("cluster", "down")
    if not IS_CONTROL:
        deliver_feed(range(2, 301))

    select_release(BINARY_DIRECTORY)
    run_cluster_command("cluster", "up")
    wait_or_fail(lambda: "feed.txt" in run_cluster_command("feeds", "which", "feed-5.example", check=False), 60)
    deliver_feed(range(2, 302))
    wait_or_fail(lambda: get_status(301) == "listed", 60, "the later file is not imported")
    statuses = [get_status(0), get_status(1)]
    print_log(statuses, run_cluster_command("feeds", "status"))
    return "the withdrawn entries stay listed" if "listed" in statuses else None


run_scenario(test_scenario)
