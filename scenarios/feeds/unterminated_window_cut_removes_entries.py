"""PUB9, PUB12: a rolling_window feed without final newlines that is cut within a line is reported as `truncated`, yet removes entries.

Control: the same cut in a feed without rolling_window.
"""

import json

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    with open(cluster.get_feed_path("feeds.toml"), "w") as file:
        file.write(f'["a.txt"]\nrolling_window = {json.dumps(not IS_CONTROL)}\n')
    cluster.start_cluster()
    urls = [f"{host}/forms/evil" for host in create_hosts("base", 1000)]
    for additions in ([], ["new-0.example"]):
        cluster.write_feed("a.txt", "\n".join(additions + urls).encode())
    cluster.log_command("feeds accept", "a.txt")
    assert cluster.count_listed(urls) == len(urls)
    cluster.write_feed("a.txt", "\n".join(create_hosts("new", 2) + urls[:11])[:-8].encode())
    faults = cluster.get_faults()
    listed_count = cluster.count_listed(urls)
    return listed_count < len(urls), f"{listed_count} of {len(urls)} entries are listed; faults: {faults}"


run_scenario(test_scenario)
