"""CLI2, CLI4, PUB3: a URL that more entries cover than the queue has room for is always refused with `too_many_lookups`,
although the state is `protected` and the prefilter is current. The queue of `fleet` holds 5 lookups. --control lists 5 entries, not 6.
"""

import time

from harness.c_api import Client
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

URL = "https://www.evil.test/kit/login.php"
ENTRIES = [
    "evil.test",
    "www.evil.test",
    "evil.test/kit/",
    "www.evil.test/kit/",
    "www.evil.test/kit/login.php",
    "evil.test/kit/login.php",
]


def test_check():
    # From a tick of 3 s the queue has the capacity that it has at the production tick of 30 s.
    cluster = start_fleet(tick_ms=3000)
    version = cluster.publish_urls(ENTRIES[:5] if IS_CONTROL else ENTRIES)
    client = Client(cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: client.is_protected() and client.get_status()["filter_version"] == version, 40)
    for _ in range(3):
        result = client.check_url(URL)
        print_log(result, client.get_status())
        if result["verdict"] == "listed":
            return False
        time.sleep(6)
    return client.is_protected()


run_scenario(test_check)
