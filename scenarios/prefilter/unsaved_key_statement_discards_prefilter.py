# variant: --cleared
"""PRE4, PRE8, PRE9: a key statement whose one write has failed is never stored, so the next start discards the prefilter.

The publisher replaces its root while the disk of two agents is full. The disk then has room again, and both store a version that
the new root has signed, without a `storage_fault`. They restart while the mirror is down.
With --cleared the state directories are deleted after the rotation instead. --control leaves out the disk fault.
"""

import os
import shutil
import sys
import time

from harness.agent import Agent
from harness.mirror import Mirror
from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.sites import Sites, run_site_shell

IS_CLEARED = "--cleared" in sys.argv
ROTATE_ROOT = """
    blindlist init rotate-root --dir publisher/$site --root-key publisher/offline/root.toml \\
        --new-root-key publisher/offline/next.toml
    mv publisher/offline/next.toml publisher/offline/root.toml
    send_files publisher publisher-keys.toml
    sign_offline publisher
    update_parties
    wait_for_parties"""


def is_detected(agent: Agent, url: str) -> bool:
    result = agent.check_url(url)
    return result["status"] == "listed" or result.get("suspected", False)


def test_restart() -> bool:
    sites = Sites("--clients 100 --tick-ms 1000", record_count=5000)
    mirror, client_file = Mirror(sites.filter_directory, 8000), "client.toml"
    shutil.copy(sites.client_file, client_file)
    agents = []
    for name, config in [("links", ""), ("no-links", "disable_links = true\nfilter_update_interval_ms = 1000")]:
        os.makedirs(f"{name}/state")
        run_command("mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs", f"{name}/state")
        agents.append(Agent(f"{name}", client_file, [mirror.url], config))

    def publish_url(url: str) -> None:
        sites.publish_urls([url])
        assert wait_until(lambda: all(is_detected(agent, url) for agent in agents), 40), f"an agent lacks {url}"
        time.sleep(3)

    publish_url("first.test")
    filler_paths = [] if IS_CONTROL or IS_CLEARED else [f"{agent.directory}/state/filler" for agent in agents]
    for path in filler_paths:
        with open(path, "wb", buffering=0) as file:
            file.write(bytes(1 << 20))
    run_site_shell(ROTATE_ROOT)
    publish_url("second.test")
    for path in filler_paths:
        os.remove(path)
    if IS_CLEARED and not IS_CONTROL:
        for agent in agents:
            run_command("find", f"{agent.directory}/state", "-mindepth", 1, "-delete")
    publish_url("third.test")
    assert wait_until(lambda: all(agent.get_status()["storage_fault"] is None for agent in agents), 10)

    mirror.error_status, has_lost_prefilter = 500, False
    for agent in agents:
        agent.stop_process()
        agent.start_process()
        has_prefilter = wait_until(lambda agent=agent: agent.get_status()["protection"]["state"] != "off", 8)
        result = agent.check_url("http://www.third.test/a/login")
        print_log(os.path.basename(agent.directory), f"has_prefilter={has_prefilter}", result, agent.get_status())
        has_lost_prefilter |= not has_prefilter
    return has_lost_prefilter


run_scenario(test_restart)
