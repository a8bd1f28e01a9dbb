"""CLI18, CLI19: a listed page that calls history.back() to an entry that answers 204 is never replaced.

--control: the listed page does not call history.back(). --profile NAME: the cluster's profile (default: small with a prefilter).
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, get_option, run_isolated, wait_until


def run_test(directory):
    is_fleet = get_option("--profile", "small") == "fleet"
    trial_count, timeout_seconds = (1, 70) if is_fleet else (3, 9)
    cluster = Cluster(
        directory,
        [f"listed{index}.test/" for index in range(trial_count)],
        ["--profile", "fleet"] if is_fleet else ["--prefilter", "--tick-ms", "2000"],
    )

    def create_response(host, path):
        if host.startswith("landing"):
            if server.requests.count(host + path) > 1:
                return 204, {}, ""
            # The unload listener and the redirect after load keep this entry in the history but out of the back/forward cache.
            return (
                200,
                {"cache-control": "no-store"},
                f"""<script>onunload = () => {{}}; document.cookie = "a=1"; fetch("/data")</script><a href="http://{host.replace("landing", "listed")}/">Continue</a>""",
            )
        return 200, {}, "<h1>Listed page</h1>" + ("" if IS_CONTROL else "<script>history.back()</script>")

    server = PageServer(create_response)
    browser, failure_count = Browser(directory, cluster), 0
    for index in range(trial_count):
        tab_id = browser.open_tab(f"http://landing{index}.test/")
        time.sleep(1)
        browser.evaluate_script(tab_id, "document.links[0].click()", has_gesture=True)
        has_warning = wait_until(lambda: browser.has_warning("listed"), timeout_seconds)
        tabs = browser.describe_tabs()
        titles = browser.evaluate_in_extension(
            "chrome.tabs.query({url: 'http://*/*'}).then(tabs => Promise.all(tabs.map(tab => chrome.action.getTitle({tabId: tab.id}))))"
        )
        print(f"trial {index}: tabs {list(tabs.values())}, toolbar {titles}, requests {server.requests[-3:]}")
        failure_count += not has_warning and list(tabs.values()) == [f"http://listed{index}.test/"]
        browser.close_tabs()
    assert cluster.run_command("check", "http://listed0.test/").returncode == 1, "the agent does not list listed0.test"
    print(f"{failure_count} of {trial_count} listed pages stayed open without a warning")
    return failure_count > 0


run_isolated(run_test, 240)
