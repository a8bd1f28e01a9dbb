"""PUB9, PUB12: a watched feed that is cut at a line end removes entries without a fault.

Control: the downloads are whole.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    with open(cluster.get_feed_path("feeds.toml"), "w") as file:
        file.write('["window.txt"]\nrolling_window = true\n')
    cluster.start_cluster()
    plain, window = create_hosts("plain", 1000), create_hosts("window", 1000)
    cluster.write_feed("plain.txt", plain, wait=False)
    cluster.write_feed("window.txt", window)
    assert cluster.count_listed(plain + window) == 2000
    # Each feed's next export has one new entry at its start and withdraws nothing.
    cluster.write_feed("plain.txt", (["new-plain.example"] + plain)[: None if IS_CONTROL else 901], wait=False)
    cluster.write_feed("window.txt", (["new-window.example"] + window)[: None if IS_CONTROL else 11])
    faults = cluster.get_faults()
    cluster.check_url(plain[-1])
    plain_count, window_count = cluster.count_listed(plain), cluster.count_listed(window)
    return (
        plain_count + window_count < 2000,
        f"listed: {plain_count} of 1000 of the plain feed, {window_count} of 1000 of the rolling window; faults: {faults}",
    )


run_scenario(test_scenario)
