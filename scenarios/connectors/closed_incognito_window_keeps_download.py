# expected-failure: 2024
"""CLI18: a listed file stays without a warning if the user closes the last incognito window before the verdict.

The browser keeps running, but the check ends with the incognito service worker. --control leaves the window open.
"""

import functools
import json
import os
import signal

from common import (
    EXTENSION_ID,
    IS_CONTROL,
    Browser,
    Cluster,
    PageServer,
    create_standard_response,
    run_isolated,
    wait_until,
)


def run_test(directory: str) -> bool:
    cluster = Cluster(directory, ["listed.test/"])
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)
    browser.close_browser()
    # As "Load unpacked" and "Allow in Incognito" store it.
    with open(browser.preferences_path) as file:
        preferences = json.load(file)
    preferences["extensions"]["settings"][EXTENSION_ID] |= {"location": 4, "incognito": True}
    with open(browser.preferences_path, "w") as file:
        json.dump(preferences, file)
    browser = Browser(directory, cluster, is_installed=True)
    browser.evaluate_in_extension("chrome.windows.create({incognito: true, url: 'http://unlisted.test/'})")
    tab_id = wait_until(lambda: next(iter(browser.describe_tabs()), None), 15)
    assert tab_id, "no incognito window"
    # An incognito download asks for its path, and a headless browser has no dialog.
    session_id = browser.call_method("Target.attachToTarget", targetId=tab_id, flatten=True)["sessionId"]
    browser.call_method(
        "Page.setDownloadBehavior", session_id, behavior="allow", downloadPath=browser.download_directory
    )
    assert wait_until(lambda: browser.evaluate_script(tab_id, "!!document.querySelector('h1')"), 15), "no page"

    def list_workers() -> list[dict]:
        return [target for target in browser.list_targets() if target["url"].endswith("/src/background.js")]

    assert wait_until(lambda: len(list_workers()) == 2, 30), "no incognito service worker"
    for worker in list_workers():
        script = "chrome.downloads.onCreated.hasListeners()"
        assert wait_until(functools.partial(browser.evaluate_script, worker["targetId"], script), 30), "no listener"
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    agent_pid = next(node["pid"] for node in nodes if node["name"] == "agent")
    # The verdict must follow the download.
    os.kill(agent_pid, signal.SIGSTOP)
    script = "document.body.innerHTML = '<a href=http://listed.test/payload.txt>Link</a>'; document.links[0].click()"
    browser.evaluate_script(tab_id, script, has_gesture=True)
    assert wait_until(lambda: os.listdir(browser.download_directory) == ["payload.txt"], 15), "no download"
    if not IS_CONTROL:
        browser.close_tabs()
        assert wait_until(lambda: len(list_workers()) == 1, 30), "the incognito service worker still runs"
    os.kill(agent_pid, signal.SIGCONT)
    is_deleted = wait_until(lambda: not os.listdir(browser.download_directory), 15)
    print("tabs:", list(browser.describe_tabs().values()), "files on disk:", os.listdir(browser.download_directory))
    return not is_deleted


run_isolated(run_test)
