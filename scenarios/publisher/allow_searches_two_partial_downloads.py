# expected-failure: 2343
"""PUB13 (bug 2343, rest of bug 2141): `allow HOST` fails if a feed lists a narrower entry.

The feed `a` always lists the narrower entry in its last line. A second, large feed `z` makes each search slow.
Trigger: two downloads in place overlap the command's two searches, and each poll sees a complete file. Control: one download.
"""

import ctypes
import os
import threading
import time

from common import Cluster, create_hosts, encode_lines, run_scenario

IN_OPEN, IN_CLOSE_NOWRITE = 0x20, 0x10
LIBC = ctypes.CDLL(None)


def wait_for_event(path: str, mask: int) -> None:
    descriptor = LIBC.inotify_init()
    LIBC.inotify_add_watch(descriptor, path.encode(), mask)
    os.read(descriptor, 4096)
    os.close(descriptor)


def run_case(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    def create_feed(added_count: int) -> bytes:
        return encode_lines(
            [*create_hosts("added", added_count), *create_hosts("site", 300), "http://host.example/kit"]
        )

    cluster.write_feed("a", create_feed(0), wait=False)
    cluster.write_feed("z", encode_lines(create_hosts("other", 50)) + b"# comment\n" * 3_000_000, wait=False)
    cluster.start_cluster("--set", "generation.min_version_interval_ms=4000", poll_interval_seconds=280)
    assert not cluster.get_faults()
    path = cluster.get_feed_path("a")

    def download_feed() -> None:
        for added_count in (2,) if is_control else (2, 3):
            wait_for_event(path, IN_CLOSE_NOWRITE)
            time.sleep(0.1)
            contents = create_feed(added_count)
            with open(path, "wb", buffering=0) as file:
                file.write(contents[:2000])
                wait_for_event(cluster.get_feed_path("z"), IN_OPEN)
                file.write(contents[2000:])

    cluster.write_feed("a", create_feed(1), wait=False)
    threading.Thread(target=download_feed, daemon=True).start()
    cluster.save_version()
    exit_status = cluster.log_command("allow", "host.example", check=False).returncode
    status = cluster.check_url("http://host.example/kit")
    return exit_status == 0 and status == "listed", f"exit_status={exit_status}; the narrower entry is {status}"


run_scenario(run_case)
