"""PUB9 ("shrunk: it falls by more than 5 and the file lacks its former end"): `publish a.txt b.txt` applies an a.txt that is
truncated at a line end, without a warning, if b.txt also has a.txt's last entry. Control: b.txt shares another entry.
"""

from common import create_hosts, run_scenario


def run_case(cluster, is_control):
    cluster.start_cluster(has_feed_directory=False)
    hosts = create_hosts("a", 2000)
    other_path = cluster.write_file("b.txt", [hosts[0 if is_control else -1]] + create_hosts("b", 1000))
    cluster.log_command("publish", "--allow-growth", cluster.write_file("a.txt", hosts), other_path)
    result = cluster.log_command("publish", cluster.write_file("a.txt", hosts[:1400]), other_path, check=False)
    listed_count = cluster.count_listed(hosts)
    return (
        listed_count < len(hosts),
        f"exit status {result.returncode}, warning: {'warning' in result.stderr}, {listed_count} of {len(hosts)} entries are listed",
    )


run_scenario(run_case)
