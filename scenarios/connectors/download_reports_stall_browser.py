"""An unlisted page cancels 100,000 download clicks. The content script opens a port for each, which stalls the other tabs.

--control: the extension is uninstalled first.
"""

import time

from common import EXTENSION_ID, IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until

MAX_GAP_SECONDS = 5
PAGES = {
    "mail.test": "<script>setInterval(() => fetch('/poll/' + Date.now()), 200)</script>",
    "clean.test": """<a href='data:,1' download></a><script>setTimeout(() => {
        navigation.onnavigate = event => event.preventDefault();
        for (let index = 0; index < 100000; index++) document.links[0].click();
        navigation.onnavigate = null;
        location = '/end';
    }, 1000)</script>""",
}


def run_test(directory):
    poll_times = []

    def create_response(host, path):
        if path.startswith("/poll/"):
            poll_times.append(time.time())
        return 200, {}, PAGES[host] if path == "/" else ""

    cluster, server = Cluster(directory, ["listed.test/"], ["--prefilter"]), PageServer(create_response)
    browser = Browser(directory, cluster)
    if IS_CONTROL:
        browser.evaluate_in_extension("setTimeout(() => chrome.management.uninstallSelf(), 300)")
        assert wait_until(lambda: all(EXTENSION_ID not in target["url"] for target in browser.list_targets()), 10)
    browser.open_tab("http://mail.test/")
    browser.open_tab("http://clean.test/")
    assert wait_until(lambda: "clean.test/end" in server.requests, 120), "the page did not finish"
    time.sleep(3)
    gap_seconds = max(end - start for start, end in zip(poll_times, [*poll_times[1:], time.time()], strict=True))
    print(f"longest interval between two requests of the other tab: {gap_seconds:.1f} s")
    return gap_seconds > MAX_GAP_SECONDS


run_isolated(run_test)
