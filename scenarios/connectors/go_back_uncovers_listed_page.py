"""CLI18, CLI19: "Go back" on the neutral tab shows the listed page and discards its verdict, if the previous page does not commit.

The previous page's server is slow (default) or answers 204 (--no-content) at the second request. --control: it responds normally.
"""

import sys
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until


def run_test(directory):
    trial_count, failure_count = 2, 0
    cluster = Cluster(
        directory,
        [f"listed{index}.test/" for index in range(trial_count)],
        ["--profile", "fleet", "--tick-ms", "8000", "--clients", "20", "--worker-threads", "1"],
    )

    def create_response(host, path):
        if host.startswith("previous") and server.requests.count(host + path) > 1 and not IS_CONTROL:
            if "--no-content" in sys.argv:
                return 204, {}, ""
            time.sleep(40)
        return 200, {"cache-control": "no-store"}, "<h1>Page</h1>"

    server, browser = PageServer(create_response), Browser(directory, cluster)
    for index in range(trial_count):
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", f"listed{index}.test").returncode == 1
        browser.click_link(f"http://previous{index}.test/", f"http://listed{index}.test/")
        assert wait_until(lambda: browser.has_warning("suspected"), 5)
        time.sleep(1.5)
        neutral_tab_id = next(
            key for key, description in browser.describe_tabs().items() if description.startswith("warning:suspected")
        )
        browser.evaluate_script(neutral_tab_id, "document.getElementById('back').click()", has_gesture=True)
        time.sleep(20)
        tabs = browser.evaluate_in_extension("""chrome.tabs.query({active: true}).then(tabs => Promise.all(
            tabs.map(async tab => ({url: tab.url, toolbar: await chrome.action.getTitle({tabId: tab.id})}))))""")
        print(f"trial {index}: active tabs {tabs}, has_warning {browser.has_warning()}")
        failure_count += any(tab.get("url") == f"http://listed{index}.test/" for tab in tabs)
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed pages were shown after 'Go back'")
    return failure_count > 0


run_isolated(run_test)
