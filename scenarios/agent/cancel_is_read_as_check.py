"""AGE2, INP2, LIB2: at the total of 64 MiB the agent refuses only large requests, and each check gets one result.

Trigger: other connections hold 64 MiB of unanswered requests, and this one holds a listed URL of 300 KB.
It then checks a short listed URL, cancels the first check, and sends `watch_status`.
Expected: the short URL is suspected, the first check ends once as `cancelled`, and a status follows.
Observed: the short URL is refused without `suspected`. The cancellation cancels nothing, but yields an unsuspected `queue_full` result
for the first check, whose real result follows later. `watch_status` is an "invalid request", which ends the connection.
With --control the other connections hold 32 MiB.
"""

import json
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.records import encode_lines
from harness.scenario import IS_CONTROL, ignore_os_errors, print_log, run_scenario, start_thread, wait_or_fail


def test_commands() -> bool:
    cluster = start_fleet(tick_ms=4000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    wait_or_fail(agent.is_protected)
    # These peers do not read their results. Each holds 1,024 requests of 8 KiB.
    others = [agent.connect_api() for _ in range(4 if IS_CONTROL else 12)]
    connection, reader = agent.connect_api()
    connection.sendall(encode_lines([{"id": 1, "url": "listed-1.example/?" + "a" * 300_000}]))
    events = [json.loads(reader.readline())]
    for other, _ in others:
        lines = encode_lines({"id": index, "url": "unlisted.test/?" + "a" * 8150} for index in range(1100))
        start_thread(ignore_os_errors(lambda other=other, lines=lines: other.sendall(lines)))
    time.sleep(2)
    # A further connection uses its guaranteed bytes, which count towards the total.
    last_connection, _ = agent.connect_api()
    last_connection.sendall(encode_lines([{"id": 1, "url": "listed-3.example/?" + "a" * 100_000}]))
    time.sleep(0.3)
    connection.sendall(
        encode_lines(
            [{"id": 2, "url": "listed-2.example"}, {"command": "cancel", "id": 1}, {"command": "watch_status"}]
        )
    )
    connection.shutdown(1)
    events += map(json.loads, reader)
    for event in events:
        print_log(
            {key: event[key] for key in ("event", "id", "status", "code", "suspected", "message") if key in event}
        )
    result_count = sum(event["event"] == "result" and event["id"] == 1 for event in events)
    is_suspected = any(event["event"] == "suspected" and event["id"] == 2 for event in events)
    return result_count != 1 or not is_suspected or any(event["event"] == "error" for event in events)


run_scenario(test_commands)
