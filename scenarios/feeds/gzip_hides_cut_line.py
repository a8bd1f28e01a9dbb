"""PUB9, PUB5: text that ends within a line passes the guard once it is gzipped, as after a failed `curl URL | gzip`.

The cut line lists a whole shared host, and all later entries are removed. Control: the same text without gzip.
"""

import gzip

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    hosts = create_hosts("base", 2000)
    text = encode_lines(hosts[:20] + ["https://docs.shared.example/forms/evil"] + hosts[20:])
    encode = (lambda text: text) if IS_CONTROL else gzip.compress
    cluster.write_feed("feed", encode(text))
    assert cluster.count_listed(hosts) == len(hosts)
    cluster.write_feed("feed", encode(text[: text.index(b"/forms/evil")]))
    faults = cluster.get_faults()
    status, listed_count = cluster.check_url("https://docs.shared.example/innocent"), cluster.count_listed(hosts)
    return (
        status == "listed" or listed_count < len(hosts),
        f"an innocent page of the shared host is {status}; {listed_count} of {len(hosts)} entries are listed; faults: {faults}",
    )


run_scenario(test_scenario)
