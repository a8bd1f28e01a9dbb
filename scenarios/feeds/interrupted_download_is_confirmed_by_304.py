"""PUB12: a failed or partial download changes nothing, and is repeated at the next poll.

Trigger: the server sends an ETag and no Content-Length, and the connection of one download is reset 15 entries before its end.
The server is healthy afterwards, and its file does not change again. `removal_delay` is 10 s instead of an hour.
Expected: the publisher downloads the whole file again, and all 100 entries stay listed.
The bug: it keeps the ETag of the partial body, and gets 304 from then on. After `removal_delay` 15 entries are removed,
the cut line lists all of shared.example, and the fault ends.
With --without-etag the server sends no validator, and `interval` is 40 s: the same happens, since no earlier request follows.
Control: the connection is not reset.
"""

import socket
import struct
import sys
import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail
from harness.scripted_server import ScriptedHandler, ScriptedServer, write_settings

ENTRIES = [*create_hosts("a", 85), "shared.example/kit/login.html", *create_hosts("b", 14)]
HAS_ETAG = "--without-etag" not in sys.argv


def test_scenario() -> tuple[bool, str]:
    body, etag = encode_lines(ENTRIES), '"1"'
    reset_offsets: list[int] = []
    statuses: list[int] = []

    def handle_get(handler: ScriptedHandler) -> None:
        statuses.append(304 if handler.headers.get("If-None-Match") == etag else 200)
        handler.send_head({"ETag": etag} if HAS_ETAG else {}, statuses[-1])
        if statuses[-1] == 200 and reset_offsets:
            handler.wfile.write(body[: reset_offsets.pop()])
            time.sleep(0.3)
            handler.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            socket.close(handler.connection.detach())
        elif statuses[-1] == 200:
            handler.wfile.write(body)

    cluster = FeedCluster()
    cluster.start_cluster()
    server = ScriptedServer(8080, handle_get)
    settings = {"url": f"{server.url}/feed.txt", "interval": "2s" if HAS_ETAG else "40s", "removal_delay": "10s"}
    write_settings(cluster, {"feed": settings})
    wait_or_fail(
        lambda: cluster.count_listed(ENTRIES) == 100 and not cluster.get_faults(), 60, "the first file is not imported"
    )
    new_body = encode_lines(["new.example", *ENTRIES])
    reset_offsets += [] if IS_CONTROL else [new_body.index(b"kit/login.html")]
    body, etag, download_count = new_body, '"2"', statuses.count(200)
    wait_or_fail(lambda: statuses.count(200) > download_count)
    cluster.wait_for_poll()
    cluster.get_faults()
    time.sleep(15)
    print_log(f"{statuses=}")
    listed_count, faults = cluster.count_listed(ENTRIES), cluster.get_faults()
    entry_status, harmless_status = map(cluster.check_url, ["http://b-13.example/", "https://shared.example/harmless"])
    is_broken = listed_count < 100 or harmless_status != "not_listed"
    return is_broken, f"{listed_count} of 100 entries are listed; {entry_status=} {harmless_status=} {faults=}"


run_scenario(test_scenario)
