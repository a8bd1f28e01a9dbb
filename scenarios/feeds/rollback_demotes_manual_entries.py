"""PUB14: rollback restores manual entries and deletes as temporary overrides, so feeds reset undoes them. Control: no mistaken publish."""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    base = create_hosts("base", 10)
    cluster.write_feed("a.txt", ["innocent.example"] + base)
    version = cluster.publish_lines(
        [
            {"op": "upsert", "url": "manual.example", "threat_type": "malware"},
            {"op": "delete", "url": "innocent.example"},
        ],
        "--update",
    )
    if not is_control:
        cluster.publish_lines(["innocent.example"] + base)
    cluster.get_record("manual.example/")
    cluster.log_command("rollback", "--to", version)
    assert cluster.get_record("manual.example/") and not cluster.get_record("innocent.example/")
    cluster.log_command("feeds reset")
    manual, deleted = cluster.get_record("manual.example/"), cluster.get_record("innocent.example/")
    return not manual or bool(deleted), f"manual entry: {manual}; manually deleted entry: {deleted}"


run_scenario(run_case)
