"""OPS8, CLI5: after a restore from a backup the prefilter files have a new URL, and the agent gets it as filter_source.

The agent never uses the connection with the new source, so it has no prefilter and refuses ordinary URLs.
The cause is that of new_client_file_ignored_after_restore.py. --control publishes nothing after the backup.
"""

import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.mirror import Mirror
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

URL = "https://www.unlisted.test/news/today.html"


def test_adoption():
    cluster = start_fleet(tick_ms=2000)
    old_mirror, new_mirror = Mirror(cluster.filter_directory, 8001), Mirror(cluster.filter_directory, 8002)
    agent = Agent("agent", cluster.client_file, [old_mirror.url])
    cluster.export_backup()
    for index in range(0 if IS_CONTROL else 3):
        cluster.publish_urls([f"lost-{index}.test"])
    lost_version = cluster.get_launcher_status()["saved_version"]
    assert wait_until(lambda: agent.is_protected() and agent.get_status()["version"] == lost_version, 60)
    # The agent reads its configuration every 5 s.
    time.sleep(6)
    old_mirror.error_status = 503
    cluster.restore_backup()
    cluster.publish_urls([f"after-restore-{index}.test" for index in range(2000)])
    assert wait_until(lambda: agent.get_status()["download_fault"], 60), agent.get_status()
    agent.reload_config(cluster.client_file, [new_mirror.url])
    has_adopted = wait_until(lambda: agent.is_protected() and not agent.get_status()["download_fault"], 60)
    print_log(
        f"lost_version={lost_version} new_mirror_requests={len(new_mirror.requests)}",
        agent.get_status(),
        agent.check_url(URL),
    )
    print(agent.read_log())
    return not has_adopted


run_scenario(test_adoption)
