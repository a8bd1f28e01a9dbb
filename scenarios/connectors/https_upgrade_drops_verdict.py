"""CLI18, CLI19: a listed URL that the user opens, and that redirects to a site without HTTPS, gives no warning.

Chromium by default tries the second hop with HTTPS, and its fallback to HTTP has a new webRequest requestId.
Hosts under .test are exempt from the upgrade, so this script maps *.example.com to loopback. --control uses hosts under .test.
"""

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

DOMAIN = "test" if IS_CONTROL else "example.com"
OPTIONS = [f"--host-resolver-rules=MAP *.{DOMAIN} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]


def run_test(directory):
    trial_count, failure_count = 3, 0
    cluster = Cluster(
        directory,
        [f"listed{index}.{DOMAIN}/" for index in range(trial_count)],
        ["--profile", "fleet", "--tick-ms", "4000", "--clients", "20", "--worker-threads", "1"],
    )
    server = PageServer(create_standard_response)
    browser = Browser(directory, cluster, options=OPTIONS)
    for index in range(trial_count):
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", f"listed{index}.{DOMAIN}").returncode == 1
        browser.open_tab(f"http://listed{index}.{DOMAIN}/?to=http://landing{index}.{DOMAIN}/")
        has_warning = wait_until(lambda: browser.has_warning("listed"), 14)
        tabs = list(browser.describe_tabs().values())
        titles = browser.evaluate_in_extension(
            "chrome.tabs.query({url: '*://*/*'}).then(tabs => Promise.all(tabs.map(tab => chrome.action.getTitle({tabId: tab.id}))))"
        )
        print(f"trial {index}: tabs {tabs}, toolbar {titles}, HTTP requests {server.requests[-2:]}")
        assert has_warning or len(tabs) == 1 and f"://landing{index}." in tabs[0][:20]
        failure_count += not has_warning
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed URLs opened without a warning")
    return failure_count > 0


run_isolated(run_test)
