"""PUB12 ("a good file ends the fault"): after a change from gzip to plain text, no good file can remove an entry.

Control: the feed stays gzipped.
"""

from common import compress_lines, create_hosts, encode_lines, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    base = create_hosts("base", 200)
    cluster.write_feed("a.txt", compress_lines(["innocent.example"] + base))
    encode = compress_lines if is_control else encode_lines
    for count in (1, 2, 3):
        cluster.write_feed("a.txt", encode(create_hosts("new", count) + base))
    faults = cluster.get_faults()
    status = cluster.check_url("innocent.example")
    return status == "listed", f"after three whole files without it, innocent.example is {status}; faults: {faults}"


run_scenario(run_case)
