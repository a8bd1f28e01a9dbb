# variant: --late-file
"""PUB13 (bug 2141): `allow HOST` does not succeed while a feed still lists a narrower entry that its new file lacks.

`feeds.toml` is a FIFO, so that each reading of the directory waits for this script.
Trigger: `feeds.toml` is invalid during the poll of `allow`, or (--late-file) the new file arrives between that poll and the search.
Control: the poll imports the new file.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from common import create_hosts, run_scenario

URL = "https://shop.example/cart"


def run_case(cluster, is_control):
    hosts, settings_path = create_hosts("site", 50), cluster.get_feed_path("feeds.toml")
    cluster.write_feed("feed", [URL, *hosts], wait=False)
    cluster.start_cluster(poll_interval_seconds=280)
    assert not cluster.get_faults() and cluster.check_url(URL) == "listed"
    is_file_late = "--late-file" in sys.argv and not is_control
    if not is_file_late:
        cluster.write_feed("feed", hosts, wait=False)
    os.mkfifo(settings_path)
    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.log_command, "allow", "shop.example", check=False)
        with open(settings_path, "w") as settings_of_poll:
            os.remove(settings_path)
            if is_file_late:
                os.mkfifo(settings_path)
            elif not is_control:
                settings_of_poll.write("[")
        if is_file_late:
            with open(settings_path, "w"):
                os.remove(settings_path)
                cluster.write_feed("feed", hosts, wait=False)
        exit_status = command.result().returncode
    status = cluster.check_url(URL)
    return exit_status == 0 and status == "listed", f"allow exited with {exit_status}, and {URL} is {status}"


run_scenario(run_case)
