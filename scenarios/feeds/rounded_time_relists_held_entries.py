"""PUB11, PUB12 (bug 1104): an old copy that has been imported before does not undo a later withdrawal.

Trigger: as in old_copy_of_held_file_relists_entries.py, but the copy returns from a tar archive, which keeps only the
whole seconds of its modification time.
Control: the archive has the POSIX format, which keeps the nanoseconds.
"""

import subprocess
import time

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario


def test_scenario():
    cluster = FeedCluster()
    cluster.start_cluster()
    now, hosts, withdrawn_hosts = int(time.time()) + 0.5, create_hosts("a", 100), create_hosts("withdrawn", 5)
    archive_options = ["--file=backup.tar", f"--directory={cluster.feed_directories[0]}"]
    cluster.write_feed("feed", hosts, modification_time=now - 900)
    cluster.write_feed("feed", encode_lines(hosts + withdrawn_hosts)[:-1], modification_time=now - 600)
    archive_format = "posix" if IS_CONTROL else "gnu"
    subprocess.run(["tar", "--create", f"--format={archive_format}", *archive_options, "feed"], check=True)
    cluster.write_feed("feed", hosts, modification_time=now - 300)
    assert cluster.count_listed(withdrawn_hosts) == 0
    subprocess.run(["tar", "--extract", *archive_options], check=True)
    cluster.wait_for_poll()
    cluster.get_faults()
    count, status = cluster.count_listed(withdrawn_hosts), cluster.check_url(withdrawn_hosts[0])
    return count > 0, f"{count} withdrawn entries are listed; {withdrawn_hosts[0]} is {status}"


run_scenario(test_scenario)
