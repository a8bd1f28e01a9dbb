"""PRI12: on an agent with a canary, the unauthenticated metric canary_listed_checks depends on the checks of other callers.

Seventy callers check listed URLs, and the canary's checks are refused meanwhile. --control: they check unlisted URLs.
"""

import re
import threading
import time
import urllib.request

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_metric():
    cluster = start_fleet(tick_ms=3000)
    agent = Agent(
        "agent",
        cluster.client_file,
        [cluster.filter_directory],
        'management_address = "127.0.0.1:8001"\n'
        '[canary]\nlisted = ["listed-0.example"]\nunlisted = ["unlisted.example"]\ninterval_ms = 6000',
    )
    assert wait_until(agent.is_protected, 30)

    def repeat_check(url):
        while True:
            agent.check_url(url)
            time.sleep(1)

    for index in range(1, 71):
        threading.Thread(
            target=repeat_check, args=[f"{'unlisted' if IS_CONTROL else 'listed'}-{index}.example"], daemon=True
        ).start()
    time.sleep(70)
    metrics = urllib.request.urlopen("http://127.0.0.1:8001/metrics").read().decode()
    counts = dict(re.findall(r'canary_listed_checks\w*\{[^}]*result="(\w+)"[^}]*\} (\d+)', metrics))
    print_log(counts, agent.get_status())
    return int(counts["refused"]) > 0


run_scenario(test_metric)
