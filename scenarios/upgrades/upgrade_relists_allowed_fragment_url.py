# release: 384b76a
# release: a0def54
# release: 302496a
# variant: --release=a0def54
# variant: --release=302496a
"""OPS7, PUB9, PUB10: a URL that was allowed or deleted before the upgrade stays unlisted.

Trigger: a watched feed reports URLs with a fragment, such as https://shop.example/#/login. With the earlier release, a
person allows one and deletes another, and both are not_listed. The cluster is upgraded, and the file does not change.
Expected: both stay not_listed.
Broken: the first import lists both again, while `allow --list` still has the entry and `feeds status` exits with 0.
--control uses a path in place of the fragment.
"""

import json
import os
import time
from pathlib import Path

from harness.processes import run_command, select_release
from harness.scenario import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    SOURCE_DIRECTORY,
    get_option,
    print_log,
    run_scenario,
    wait_or_fail,
)

URLS = [f"https://{host}.example/{'' if IS_CONTROL else '#/'}login" for host in ("allowed", "deleted")]


def run_cluster_command(*arguments: object, **options: object) -> str:
    return run_command("blindlist", *arguments, "--dir", "run", **options).stdout


def get_statuses(*urls: str) -> list[str]:
    lines = run_cluster_command("check", "--json", *urls, check=False).splitlines()
    return [json.loads(line)["status"] for line in lines]


def test_scenario() -> str | None:
    commit = get_option("release", "384b76a")
    select_release(run_command(SOURCE_DIRECTORY / ".ci" / "build-release", commit).stdout.strip())
    feed_path = Path("feeds/feed.txt")
    feed_path.parent.mkdir()
    feed_path.write_text("".join(f"{url}\n" for url in URLS + [f"feed-{index}.example" for index in range(300)]))
    os.utime(feed_path, (time.time() - 60,) * 2)
    run_cluster_command("cluster", "up", "--feed-directory", "feeds", "--prefilter")
    wait_or_fail(lambda: get_statuses(*URLS) == ["listed"] * 2, 60, "the feed is not imported")
    run_cluster_command("allow", URLS[0])
    delete = json.dumps({"op": "delete", "url": URLS[1]}) + "\n"
    run_cluster_command("publish", "--update", "/dev/stdin", input_text=delete)
    wait_or_fail(lambda: get_statuses(*URLS) == ["not_listed"] * 2, 60, f"{commit} still lists the URLs")
    run_cluster_command("cluster", "down")

    select_release(BINARY_DIRECTORY)
    run_cluster_command("cluster", "up")
    is_imported = lambda: "feed-1.example" in run_cluster_command("search", "feed-1.example", check=False)  # noqa: E731
    wait_or_fail(is_imported, 60, "the feed is not imported again")
    run_cluster_command("publish", "--update", "/dev/stdin", input_text="marker.example\n")
    wait_or_fail(lambda: get_statuses("marker.example") == ["listed"], 60, "the agent does not follow")
    statuses = get_statuses(*URLS)
    print_log(dict(zip(URLS, statuses, strict=True)), "allowlist:", run_cluster_command("allow", "--list").split())
    print_log(run_cluster_command("feeds", "status"))
    return "the upgrade has listed the URLs again" if "listed" in statuses else None


run_scenario(test_scenario)
