"""PUB14, PUB11: `publish` makes an entry manual although a feed has it, if the type or detail differs.

It reports no change, and the feed can never withdraw the entry. Control: the published records equal the feed's.
"""

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    hosts = ["innocent.example"] + create_hosts("base", 200)
    records = [{"url": host, "threat_type": "malware", "detail": "feed report"} for host in hosts]
    cluster.write_feed("a.jsonl", records)
    cluster.publish_lines(records if IS_CONTROL else hosts, check=False)
    cluster.log_command("feeds status", check=False)
    cluster.write_feed("a.jsonl", records[1:])
    cluster.log_command("feeds reset", check=False)
    cluster.log_command("feeds which", hosts[0])
    status = cluster.check_url(hosts[0])
    return status == "listed", f"after the feed's withdrawal and `feeds reset`, innocent.example is {status}"


run_scenario(test_scenario)
