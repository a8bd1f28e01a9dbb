# variant: --column
"""PUB13 (bug 1003): `allow HOST` fails and names the narrower entries in a feed's present file.

Trigger: that file is refused, because it is a truncated JSON document or has an unknown status, and still has the entry.
Control: the file is valid.
"""

import json
import sys

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario

URL = "https://shop.example/cart"


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    urls = [URL] + [f"https://{host}/login" for host in create_hosts("site", 50)]
    if "--column" in sys.argv:
        valid = ["url,status"] + [f"{url},online" for url in urls]
        refused = valid + ["https://new.example/login,pending"]
    else:
        valid = json.dumps([{"url": url} for url in urls], indent=1).encode()
        refused = valid[:-200]
    cluster.write_feed("feed", valid)
    if not IS_CONTROL:
        cluster.write_feed("feed", refused)
        assert cluster.get_faults()["feed"].startswith("refused")
    result = cluster.log_command("allow", "shop.example", check=False)
    status = cluster.check_url(URL)
    return (
        result.returncode == 0 and status == "listed",
        f"allow exited with {result.returncode}, and {URL} is {status}",
    )


run_scenario(test_scenario)
