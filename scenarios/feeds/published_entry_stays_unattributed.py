"""PUB14: an entry of publish that no feed has is not manual if the list already has it. Control: it is not in the first list."""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    base = create_hosts("base", 10)
    cluster.start_cluster("--list", cluster.write_file("first.txt", base + ([] if is_control else ["manual.example"])))
    cluster.write_feed("a.txt", base)
    cluster.publish_lines(base + ["manual.example"])
    cluster.write_feed("a.txt", ["manual.example"] + base)
    cluster.write_feed("a.txt", base)
    record = cluster.get_record("manual.example/")
    return not record, f"record of the published entry: {record}"


run_scenario(run_case)
