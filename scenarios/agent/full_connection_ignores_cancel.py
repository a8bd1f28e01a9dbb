"""AGE2, INP2: a connection may have 1,024 checks in flight, and may cancel them.

Trigger: 1,024 checks of one listed URL wait for a lookup at the 30 s tick. The caller then cancels all of them.
Expected: every check ends as `cancelled` at once. Observed: the agent reads no command until a check has ended by itself.
With --control the connection has 1,023 checks.
"""

import json
import time

from harness.agent import Agent, count_results
from harness.cluster import start_fleet
from harness.records import encode_lines
from harness.scenario import IS_CONTROL, print_log, run_scenario, start_thread, wait_or_fail


def test_cancellation() -> bool:
    cluster = start_fleet(tick_ms=30000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    wait_or_fail(agent.is_protected, 90)
    time.sleep(5)
    check_ids = range(1023 if IS_CONTROL else 1024)
    checks = [{"id": check_id, "url": "listed-1.example"} for check_id in check_ids]
    connection, reader = agent.connect_api()
    start_time, results = time.monotonic(), []
    start_thread(
        connection.sendall, encode_lines(checks + [{"command": "cancel", "id": check_id} for check_id in check_ids])
    )
    while len(results) < len(checks):
        if (event := json.loads(reader.readline()))["event"] == "result":
            results.append(event)
    seconds = time.monotonic() - start_time
    print_log(f"{count_results(results)} after {seconds:.2f} s")
    return any(result.get("code") != "cancelled" for result in results)


run_scenario(test_cancellation)
