# variant: --close
# variant: --instant
"""CLI18: a listed page with a frame deletes the data: download of another extension's popup.

--control: the listed page has no frame. --close: the popup closes itself after the click.
--instant: the extension opens six offscreen documents in turn. Each clicks as it loads, and closes at once.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until

EXTENSION_FILES = {
    "manifest.json": json.dumps(
        {
            "manifest_version": 3,
            "name": "Notes",
            "version": "1",
            "permissions": ["offscreen"],
            "background": {"service_worker": "notes.js"},
            "action": {"default_popup": "popup.html"},
        }
    ),
    "notes.js": "chrome.runtime.onStartup.addListener(() => {})",
    "popup.html": "<a href='data:text/plain,1' download='notes.txt'></a><script src='popup.js'></script>",
    "popup.js": f"setTimeout(() => {{ document.links[0].click(); {'close()' if '--close' in sys.argv else ''} }}, 1000)",
    "offscreen.html": "<a href download='notes.txt'></a><script src='offscreen.js'></script>",
    "offscreen.js": "document.links[0].href = 'data:text/plain,' + 'x'.repeat(2e6); document.links[0].click(); close()",
}
OFFSCREEN_SCRIPT = "chrome.offscreen.createDocument({url: 'offscreen.html', reasons: ['BLOBS'], justification: 'Save'})"


def run_test(directory):
    cluster = Cluster(directory, ["listed.test/"])
    PageServer(lambda _host, _path: (200, {}, "<h1>Page</h1>" if IS_CONTROL else "<iframe></iframe>"))
    os.mkdir(f"{directory}/notes")
    for name, text in EXTENSION_FILES.items():
        Path(directory, "notes", name).write_text(text)
    extension_paths = f"{os.path.abspath(os.environ['BLINDLIST_SRC'])}/extension,{directory}/notes"
    browser = Browser(directory, cluster, is_installed=True, options=[f"--load-extension={extension_paths}"])
    worker_ids = wait_until(
        lambda: [item["targetId"] for item in browser.list_targets() if "notes.js" in item["url"]], 15
    )
    assert worker_ids, "the other extension did not start"
    # A session keeps that service worker running.
    browser.call_method("Target.attachToTarget", targetId=worker_ids[0], flatten=True)
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    agent_pid = next(node["pid"] for node in nodes if node["name"] == "agent")
    # The verdict must follow the download.
    os.kill(agent_pid, signal.SIGSTOP)
    tab_id = browser.open_tab("http://listed.test/")
    assert wait_until(lambda: browser.evaluate_script(tab_id, "!!document.querySelector('h1, iframe')"), 15)
    script, file_count = (OFFSCREEN_SCRIPT, 6) if "--instant" in sys.argv else ("chrome.action.openPopup()", 1)

    def count_files():
        return sum(name.endswith(".txt") for name in os.listdir(browser.download_directory))

    for index in range(file_count):
        time.sleep(2.3 if index else 0)
        browser.evaluate_script(worker_ids[0], script)
        assert wait_until(lambda index=index: count_files() > index, 15), "no download"
    os.kill(agent_pid, signal.SIGCONT)
    assert wait_until(lambda: browser.has_warning("listed"), 20), "no warning"
    return bool(wait_until(lambda: count_files() < file_count, 3))


run_isolated(run_test)
