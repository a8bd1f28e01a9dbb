"""CLI19: a suspected page in a popup window is not covered. The neutral tab opens in another window, and the page stays visible.

--control opens the page in a tab instead of a popup window.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until


def run_test(directory):
    trial_count, failure_count = 3, 0
    cluster = Cluster(
        directory,
        [f"listed{index}.test/" for index in range(trial_count)],
        ["--profile", "fleet", "--tick-ms", "8000", "--clients", "20", "--worker-threads", "1"],
    )
    page = "<input type=password autofocus><script>setInterval(() => fetch('/state/' + document.visibilityState), 300)</script>"
    server = PageServer(lambda host, path: (200, {}, page) if path == "/login" else None)
    browser = Browser(directory, cluster)
    for index in range(trial_count):
        tab_id = browser.open_tab("http://unlisted.test/")
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", f"listed{index}.test").returncode == 1
        features = "" if IS_CONTROL else "width=400,height=500"
        browser.evaluate_script(
            tab_id, f"void open('http://listed{index}.test/login', '_blank', '{features}')", has_gesture=True
        )
        assert wait_until(lambda: browser.has_warning("suspected"), 5)
        time.sleep(1)
        # The user selects the page's window and tab.
        page_id = next(
            key for key, description in browser.describe_tabs().items() if description.startswith("http://listed")
        )
        browser.call_method("Target.activateTarget", targetId=page_id)
        time.sleep(2.5)
        tabs = browser.evaluate_in_extension("""chrome.windows.getAll({populate: true}).then(windows => windows.flatMap(window =>
            window.tabs.filter(tab => tab.active).map(tab => ({window_type: window.type, is_focused: window.focused, active_url: tab.url?.slice(0, 40)}))))""")
        assert not browser.has_warning("listed"), "the record arrived before the observation"
        print(f"trial {index}: {tabs}, last request {server.requests[-1]}")
        failure_count += any(tab.get("active_url", "").startswith("http://listed") for tab in tabs) and server.requests[
            -1
        ].endswith("/visible")
        assert wait_until(lambda: browser.has_warning("listed"), 30)
        time.sleep(0.5)
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} suspected pages stayed visible")
    return failure_count > 0


run_isolated(run_test)
