"""FRE1: a batch that outlasts the freshness bound returns the answers that its first URLs got at its start.

The first URL is added and the second removed 3 s into a `blindlist_check_urls` and a Safe Browsing request of 40 s. The freshness bound
is 20 s. --control publishes before both start.
"""

import ctypes
import time
from concurrent.futures import Future, ThreadPoolExecutor

from harness.agent import Agent, find_threat_matches
from harness.c_api import Client, Event, Text, convert_event
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

FRESHNESS_SECONDS = 20
URLS = ["http://added.test/", *(f"http://listed-{index}.example/" for index in range(40))]


def check_batch(client: Client) -> list[dict]:
    buffers = [ctypes.create_string_buffer(url.encode()) for url in URLS]
    urls = (Text * len(URLS))(*[Text(ctypes.addressof(buffer), len(buffer.value)) for buffer in buffers])
    events = (ctypes.POINTER(Event) * len(URLS))()
    client.call_function("check_urls", ctypes.c_uint64(0), urls, ctypes.c_size_t(len(URLS)), events)
    return [convert_event(event) for event in events]


def test_batch() -> bool:
    cluster = start_fleet(f"--set generation.freshness_ms={FRESHNESS_SECONDS}000", tick_ms=1000)
    sources = [cluster.filter_directory]
    if IS_CONTROL:
        version = cluster.publish_urls(URLS[:1], URLS[1:2])
    agent = Agent("agent", cluster.client_file, sources, 'safe_browsing_address = "127.0.0.1:983"')
    client = Client(cluster.client_file, sources)
    assert wait_until(lambda: agent.is_protected() and client.is_protected(), 30)
    with ThreadPoolExecutor() as executor:
        futures: list[Future] = [
            executor.submit(check_batch, client),
            executor.submit(find_threat_matches, 983, URLS, 120),
        ]
        if not IS_CONTROL:
            time.sleep(3)
            version = cluster.publish_urls(URLS[:1], URLS[1:2])
        time.sleep(FRESHNESS_SECONDS)
        assert not any(future.done() for future in futures)
        events, response = [future.result() for future in futures]
    print_log(events[:2], events[-1], str(response)[:300])
    matched_urls = [match["threat"]["url"] for match in response.get("matches", [])]
    is_response_fresh = URLS[0] in matched_urls or "threatEntries[0]" in response.get("error", {}).get("message", "")
    is_batch_fresh = all(event["verdict"] == "refused" or event["version"] >= version for event in events)
    is_blocked = all(event["verdict"] == "listed" or event["is_suspected"] for event in [events[0], *events[2:]])
    return not (is_response_fresh and is_batch_fresh and is_blocked and events[1]["verdict"] == "not_listed")


run_scenario(test_batch)
