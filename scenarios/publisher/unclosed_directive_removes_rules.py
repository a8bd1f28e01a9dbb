"""PUB5, PUB8, PUB12: an `!#if false` without `!#endif` disables all later rules, and a watched feed removes them without a fault.

Control: `!#endif` is spelled correctly.
"""

from common import compress_lines, create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    hosts = create_hosts("base", 1000)
    rules = [f"||{host}^" for host in hosts]
    cluster.write_feed("a.txt.gz", compress_lines(rules))
    assert cluster.count_listed(hosts) == len(hosts)
    block = ["!#if false", "||disabled.example^", "!#endif" if is_control else "#!endif"]
    cluster.write_feed("a.txt.gz", compress_lines(rules[:10] + block + rules[10:]))
    faults = cluster.get_faults()
    cluster.check_url(hosts[-1])
    listed_count = cluster.count_listed(hosts)
    return listed_count < len(hosts), f"{listed_count} of {len(hosts)} rules are listed; faults: {faults}"


run_scenario(run_case)
