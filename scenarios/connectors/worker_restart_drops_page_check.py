# seconds: 130
"""CLI18: a listed page that was opened during an agent's restart keeps its later downloads, although the agent answers.

Without its native port the service worker stops after 30 s. Its next start neither has nor repeats the page's check.
--control: another tab navigates meanwhile, which keeps the service worker running.
"""

import json
import os
import signal
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory: str) -> bool:
    cluster = Cluster(directory, ["listed.test/"])
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    os.kill(next(node["pid"] for node in nodes if node["name"] == "agent"), signal.SIGTERM)
    assert wait_until(lambda: cluster.run_command("check", "listed.test").returncode > 1, 20), "the agent still runs"
    tab_id = browser.open_tab("http://listed.test/")
    time.sleep(3)
    assert cluster.run_command("cluster", "start", "agent").returncode == 0
    assert wait_until(lambda: cluster.run_command("check", "listed.test").returncode == 1, 20), "the agent is down"
    if IS_CONTROL:
        browser.open_tab("http://unlisted.test/")
    time.sleep(38)
    print("has a service worker:", any(target["type"] == "service_worker" for target in browser.list_targets()))
    script = "document.body.innerHTML = '<a href=http://cdn.test/payload.txt>Link</a>'; document.links[0].click()"
    browser.evaluate_script(tab_id, script, has_gesture=True)
    assert wait_until(lambda: os.listdir(browser.download_directory) == ["payload.txt"], 15), "no download"
    is_deleted = wait_until(lambda: not os.listdir(browser.download_directory), 70)
    badge_script = """chrome.tabs.query({url: 'http://listed.test/*'})
        .then(([tab]) => tab && chrome.action.getTitle({tabId: tab.id}))"""
    print("tabs:", list(browser.describe_tabs().values()), "title:", browser.evaluate_in_extension(badge_script))
    print("files on disk:", browser.take_downloads())
    return not is_deleted


run_isolated(run_test, 300)
