"""PUB14: a confirmed manual delete is not recorded while no feed has the entry. Control: the feed has it at the time of the delete."""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    base = create_hosts("base", 10)
    cluster.write_feed("a.txt", ["innocent.example"] + base)
    if not is_control:
        cluster.write_feed("a.txt", base)
    cluster.publish_lines([{"op": "delete", "url": "innocent.example"}], "--update")
    cluster.write_feed("a.txt", base)
    cluster.write_feed("a.txt", ["innocent.example"] + base)
    record = cluster.get_record("innocent.example/")
    return bool(record), f"record of the deleted entry: {record}"


run_scenario(run_case)
