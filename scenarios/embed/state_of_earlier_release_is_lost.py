# release: 384b76a
# release: a0def54
# release: 302496a
"""PRE8: the state directory of each earlier release opens, so its prefilter suspects URLs without any download.

Release 0.1.0 had no state directory. --control writes the directory with this release.
"""

import glob
import os
import time

import common
from common import BINARY, IS_CONTROL, Agent, Cluster, print_log, run_command, run_test, wait_until

URLS = ["listed-1.example", "added.test", "unlisted.test"]


class ReleaseAgent(Agent):
    def get_status(self) -> dict:
        """Release 0.2.0 has no status command."""
        return self.check_url("unlisted.test")


def is_state_lost(directory: str, old_binary: str) -> bool:
    common.BINARY = old_binary
    cluster = Cluster(f"{directory}/cluster")
    agent = ReleaseAgent(f"{directory}/agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: agent.check_url("unlisted.test")["status"] == "not_listed", 40)
    version = cluster.publish_update(["added.test"])
    assert wait_until(lambda: agent.check_url("unlisted.test").get("version") == version, 40)
    time.sleep(2)
    agent.stop_process()
    run_command(old_binary, "cluster", "down", "--dir", cluster.directory)
    assert glob.glob(f"{agent.directory}/state/*/filter.log")
    common.BINARY, agent.extra_config, results = BINARY, "disable_links = true", []
    agent.write_config(cluster.client_file, [f"{directory}/missing"])
    # The second start reads what the first has left.
    for _ in range(2):
        agent.start_process()
        results.append([agent.check_url(url).get("suspected", False) for url in URLS])
        agent.stop_process()
    print_log(old_binary, results)
    return results != [[True, True, False]] * 2


def test_releases(directory: str) -> bool:
    def find_binary(commit: str) -> str:
        return run_command(f"{os.environ['BLINDLIST_SRC']}/.ci/build-release", commit).strip() + "/blindlist"

    commits = ["384b76a", "a0def54", "302496a"]
    return any(
        is_state_lost(f"{directory}/{commit}", BINARY if IS_CONTROL else find_binary(commit)) for commit in commits
    )


run_test(test_releases)
