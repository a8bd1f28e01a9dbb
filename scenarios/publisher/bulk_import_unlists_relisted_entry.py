"""PUB7 (bug 1505): a listing beats its earlier withdrawal in a long file with Unix times.

Trigger: the last 2,000 of 3,000 rows are from one bulk import of a row per second, whose times can be read as DDMMYYhhmm.
Control: that import is one hour later.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster()
    bulk_time = 1702200000 + (3600 if is_control else 0)
    rows = [f"{host},block,{1701010000 + 431 * index}" for index, host in enumerate(create_hosts("site", 1000))]
    rows += ["again.example,unblock,1701901000", "again.example,block,1702101000"]
    rows += [f"{host},block,{bulk_time + index}" for index, host in enumerate(create_hosts("bulk", 2000))]
    cluster.write_feed("feed", ["domain,action,timestamp", *rows])
    faults, status = cluster.get_faults(), cluster.check_url("again.example")
    assert faults or cluster.count_listed(["bulk-7.example"]) == 1
    return status != "listed" and not faults, f"again.example is {status}"


run_scenario(run_case)
