"""CLI3, CLI20: without a prefilter, a sandboxed page starves the checks of other tabs, and a listed URL that the user types opens.

The page navigates five times a second to URLs that answer 204. Its origin is opaque, so each navigation gets a new caller.
--control: the same page without "Content-Security-Policy: sandbox", so that it is one caller.
"""

import time

from common import EXTENSION_ID, IS_CONTROL, Browser, Cluster, PageServer, get_option, run_isolated

PAGE = "<script>let index = 0; setInterval(() => { location = `http://a.b.c.d.n${index++}.test/1/2/3/4?empty` }, 200)</script>"


def create_response(host, path):
    if path.endswith("?empty"):
        return 204, {}, ""
    if host == "noisy.test":
        return 200, {} if IS_CONTROL else {"content-security-policy": "sandbox allow-scripts"}, PAGE


def run_test(directory):
    trial_count = 6
    cluster = Cluster(
        directory,
        [f"listed{index}.test/" for index in range(trial_count)],
        ["--tick-ms", get_option("--tick-ms", "2000")],
    )
    server, browser = PageServer(create_response), Browser(directory, cluster)
    popup_id = browser.open_tab(f"chrome-extension://{EXTENSION_ID}/src/popup.html")
    browser.call_method("Target.createTarget", url="http://noisy.test/", newWindow=True)
    time.sleep(6)
    for index in range(trial_count):
        browser.call_method(
            "Target.createTarget",
            url=f"http://www.secure.login.listed{index}.test/account/verify/step/login.html?id=1",
            newWindow=True,
        )
        time.sleep(2)
    time.sleep(8)
    verdicts = browser.evaluate_script(
        popup_id,
        """chrome.tabs.query({ url: "http://*/account/*" }).then((tabs) => Promise.all(
        tabs.map(async (tab) => [tab.url, await chrome.runtime.sendMessage({ type: "get_verdict", tabId: tab.id })])))""",
    )
    print(f"request_count={len(server.requests)} tabs={list(browser.describe_tabs().values())}")
    for url, verdict in verdicts:
        print(f"open without a warning: {url} {verdict}")
    print(f"{len(verdicts)} of {trial_count} listed URLs opened without a warning")
    return bool(verdicts)


run_isolated(run_test)
