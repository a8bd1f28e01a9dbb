"""PUB12, DUR10: a running standby gets an old copy of a feed and of feeds.toml, with new modification times. Neither
applies while it follows, or after its election. The manual state stays, and the feed's next change applies.

Control: the standby has the current files.
"""

import json

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail


def test_scenario():
    cluster = FeedCluster()
    base, recent, excluded = create_hosts("base", 500), create_hosts("recent", 20), create_hosts("excluded", 20)
    settings = ['["a.csv"]', 'url_column = "url"', "is_complete = true", 'row_filter = ["group!=blue"]']

    def write_files(publisher_index, hosts, settings):
        rows = ["url,group"] + [f"{host},blue" for host in excluded] + [f"{host},green" for host in hosts]
        for name, lines in (("feeds.toml", settings), ("a.csv", rows)):
            if lines:
                cluster.write_feed(name, lines, wait=False, publisher_index=publisher_index)

    def is_successor_leading():
        nodes = json.loads(cluster.run_command("cluster status", "--json", check=False).stdout)["nodes"]
        return next(node for node in nodes if node["name"] == "publisher-1")["report"]["details"]["is_leader"]

    def count_groups():
        return [cluster.count_listed(hosts) for hosts in (recent, excluded, base[:1], ["manual.example"])]

    write_files(0, recent + base, settings)
    cluster.start_cluster()
    cluster.run_command("cluster start", "--wait", "publisher-1")
    wait_or_fail(lambda: cluster.count_listed(recent) == len(recent))
    cluster.log_command("allow", base[0])
    cluster.publish_lines(["manual.example"], "--update")
    write_files(1, *((recent + base, settings) if IS_CONTROL else (base, settings[:-1])))
    cluster.wait_for_poll()
    counts = [count_groups()]
    cluster.stop_publisher()
    wait_or_fail(is_successor_leading, 30)
    cluster.wait_for_poll()
    counts.append(count_groups())
    faults = cluster.get_faults()
    write_files(1, ["later.example"] + recent + base, None)
    wait_or_fail(lambda: cluster.count_listed(["later.example"]))
    counts.append(count_groups())
    expected_faults = set() if IS_CONTROL else {"a.csv", "feeds.toml"}
    has_bug = counts != [[len(recent), 0, 0, 1]] * 3 or set(faults) != expected_faults
    return has_bug, f"recent, excluded, allowed and manual entries: {counts}; faults: {faults}"


run_scenario(test_scenario)
