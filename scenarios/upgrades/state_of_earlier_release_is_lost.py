# release: 384b76a
# release: a0def54
# release: 302496a
"""PRE8: the state directory of each earlier release opens, so its prefilter suspects URLs without any download.

Release 0.1.0 had no state directory. --control writes the directory with this release.
"""

import glob
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.processes import run_command, select_release
from harness.scenario import BINARY_DIRECTORY, IS_CONTROL, SOURCE_DIRECTORY, print_log, run_scenario, wait_until

URLS = ["listed-1.example", "added.test", "unlisted.test"]


class ReleaseAgent(Agent):
    def get_status(self) -> dict:
        """Release 0.2.0 has no status command."""
        return self.check_url("unlisted.test")


def is_state_lost(commit: str) -> bool:
    if not IS_CONTROL:
        select_release(run_command(SOURCE_DIRECTORY / ".ci" / "build-release", commit).stdout.strip())
    cluster = start_fleet(directory=f"{commit}/cluster")
    agent = ReleaseAgent(f"{commit}/agent", cluster.client_file, [cluster.filter_directory])
    assert wait_until(lambda: agent.check_url("unlisted.test")["status"] == "not_listed", 40)
    version = cluster.publish_urls(["added.test"])
    assert wait_until(lambda: agent.check_url("unlisted.test").get("version") == version, 40)
    time.sleep(2)
    agent.stop_process()
    cluster.run_command("cluster down")
    assert glob.glob(f"{agent.directory}/state/*/filter.log")
    select_release(BINARY_DIRECTORY)
    agent.extra_config, results = "disable_links = true", []
    agent.write_config(cluster.client_file, ["missing"])
    # The second start reads what the first has left.
    for _ in range(2):
        agent.start_process()
        results.append([agent.check_url(url).get("suspected", False) for url in URLS])
        agent.stop_process()
    print_log(commit, results)
    return results != [[True, True, False]] * 2


def test_releases() -> bool:
    return any(map(is_state_lost, ["384b76a", "a0def54", "302496a"]))


run_scenario(test_releases)
