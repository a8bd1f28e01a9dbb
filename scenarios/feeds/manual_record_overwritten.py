"""PUB14: a feed replaces a manual record of type other, and its record stays after it drops the entry. Control: type unwanted."""

from common import run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    expected = ("unwanted" if is_control else "other", "ticket 17")
    base = [{"url": "base.example", "threat_type": "malware"}]
    cluster.publish_lines(
        [{"op": "upsert", "url": "site.example", "threat_type": expected[0], "detail": expected[1]}], "--update"
    )
    cluster.write_feed("a.jsonl", [{"url": "site.example", "threat_type": "malware", "detail": "feed error"}] + base)
    cluster.write_feed("a.jsonl", base)
    cluster.log_command("feeds which", "site.example", check=False)
    record = cluster.get_record("site.example/")
    return record != expected, f"expected {expected}, observed {record}"


run_scenario(run_case)
