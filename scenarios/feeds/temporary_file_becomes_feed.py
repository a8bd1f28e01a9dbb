"""PUB11: a failed download under a usual temporary name becomes a feed, which keeps a withdrawn entry listed without a fault.

The names are that of the runbook (NAME.new), of mktemp, and of `NAME.tmp.$$`. Control: the name is NAME.tmp.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    names = ["a.txt.tmp"] if IS_CONTROL else ["a.txt.new", "tmp.Xk3P9aQz1b", "a.txt.tmp.4711"]
    base, lines = create_hosts("base", 500), ["innocent.example", "https://docs.shared.example/forms/evil"]
    cluster.write_feed("a.txt", lines + base)
    text = encode_lines(lines)
    for name in names:
        cluster.write_feed(name, text[: text.index(b"/forms/evil")], wait=False)
    cluster.write_feed("a.txt", lines[1:] + base)
    cluster.wait_for_poll()
    cluster.log_command("feeds status", check=False)
    urls = ["innocent.example", "https://docs.shared.example/innocent"]
    cluster.log_command("feeds which", *urls)
    listed_urls = [url for url in urls if cluster.check_url(url) == "listed"]
    return bool(listed_urls), f"listed only through temporary files: {listed_urls}; faults: {cluster.get_faults()}"


run_scenario(test_scenario)
