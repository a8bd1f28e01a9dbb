"""PRE7: the library calls reset_connections after a change of network, so that a mirror cannot recognize the device.

With disable_links, blindlist_notify_network_change does nothing: the retries continue on the same connections and TLS sessions.
--control uses a client with links.
"""

import ctypes
import time

from harness.c_api import LIBRARY, Client, Fetcher, ResetConnections, StartFetch
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_network_change():
    cluster = start_fleet()
    calls = []

    def start_fetch(context, request, fetch):
        calls.append("start_fetch")
        LIBRARY.blindlist_set_fetch_status(ctypes.c_void_p(fetch), 503, 0)
        LIBRARY.blindlist_finish_fetch(ctypes.c_void_p(fetch), 0)

    mirror = Mirror(cluster.filter_directory, 8001)
    mirror.error_status = 503
    fetcher = Fetcher(
        None, StartFetch(start_fetch), ResetConnections(lambda context: calls.append("reset_connections"))
    )
    clients = [
        Client(cluster.client_file, [mirror.url], fetcher=choice, disable_links=not IS_CONTROL)
        for choice in (fetcher, None)
    ]
    assert wait_until(lambda: calls.count("start_fetch") >= 2 and len(mirror.requests) >= 2, 20)
    time.sleep(0.2)
    call_count, request_count = len(calls), len(mirror.requests)
    for client in clients:
        client.call_function("notify_network_change")
    time.sleep(12)
    ports_before, ports_after = (
        {request["port"] for request in part}
        for part in (mirror.requests[:request_count], mirror.requests[request_count + 1 :])
    )
    print_log(f"custom fetcher, after the change: {calls[call_count:]}")
    print_log(f"built-in fetcher, TCP source ports: before={ports_before} after={ports_after}")
    return "reset_connections" not in calls[call_count:] or bool(ports_before & ports_after)


run_scenario(test_network_change)
