"""PUB16, PUB1, PUB2: a publisher without feeds saves a record with a reserved hash, which it later refuses to delete.

Once it has a feed_directory, every `publish`, `rollback` and `feeds reset` fails. Control: the hash is 32 bytes of 0xfe.
"""

import socket

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def send_change(cluster, record_hash, code):
    header = dict(replace=False, dry_run=False, rollback=False, hold_popular_sites=True, change_count=1)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"{cluster.directory}/run/publisher-0.sock")
        connection.sendall(encode_lines([header]) + record_hash + bytes([code, 0]))
        print(f"socket, code {code}: {connection.makefile().readline().strip()}", flush=True)


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster("--synthetic", 200, has_feed_directory=False)
    record_hash = (b"\xfe" if IS_CONTROL else b"\xff") * 32
    send_change(cluster, record_hash, 1)
    cluster.stop_publisher()
    setting = f'[publisher]\nfeed_directory = "{cluster.feed_directories[0]}"'
    cluster.edit_config("publisher-0", lambda text: text.replace("[publisher]", setting))
    cluster.start_publisher()
    statuses = [
        cluster.log_command("rollback", "--to", 1, check=False).returncode,
        cluster.publish_lines(create_hosts("new", 200), check=False).returncode,
    ]
    send_change(cluster, record_hash, 0)
    return any(statuses), f"exit statuses of rollback and publish: {statuses}"


run_scenario(test_scenario)
