"""PUB12: a feed that never ends with a newline and appends its entries stays `truncated` once it withdraws its last entry.

Its removals and its last line should wait only for `removal_delay`. Control: the feed withdraws its first entry instead.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.write_feed("feeds.toml", ['["a.txt"]', 'removal_delay = "2s"'], wait=False)
    cluster.start_cluster()
    base = create_hosts("base", 50)

    def write_hosts(hosts):
        cluster.write_feed("a.txt", "\n".join(hosts).encode())

    write_hosts(["innocent.example"] + base if IS_CONTROL else base + ["innocent.example"])
    for count in (2, 4, 6):
        write_hosts(base + create_hosts("new", count))
    write_hosts(["inserted.example"] + base + create_hosts("new", 6))
    cluster.wait_for_poll()
    faults = cluster.get_faults()
    withdrawn_status, repeated_status = cluster.check_url("innocent.example"), cluster.check_url("new-5.example")
    return (
        withdrawn_status == "listed" or repeated_status != "listed",
        f"after four whole files the withdrawn entry is {withdrawn_status}, the last line {repeated_status}; faults: {faults}",
    )


run_scenario(test_scenario)
