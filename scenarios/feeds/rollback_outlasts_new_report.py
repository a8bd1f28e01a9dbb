"""PUB14: a rollback that restores an entry outlasts a feed's new report with another record, and its withdrawal. Control: no rollback."""

from common import run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    base = [{"url": "base.example", "threat_type": "malware"}]
    cluster.write_feed("a.jsonl", [{"url": "site.example", "threat_type": "unwanted", "detail": "report 1"}] + base)
    version = cluster.publish_lines([], "--update", "--allow-empty")
    cluster.write_feed("a.jsonl", base)
    if not is_control:
        cluster.log_command("rollback", "--to", version)
    cluster.write_feed("a.jsonl", [{"url": "site.example", "threat_type": "malware", "detail": "report 2"}] + base)
    reported = cluster.get_record("site.example/")
    cluster.write_feed("a.jsonl", base)
    withdrawn = cluster.get_record("site.example/")
    return reported != ("malware", "report 2") or bool(
        withdrawn
    ), f"after the new report: {reported}; after its withdrawal: {withdrawn}"


run_scenario(run_case)
