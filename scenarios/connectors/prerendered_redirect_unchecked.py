"""CLI18: a click on a listed link that redirects gives no warning if the browser has prerendered it.

The page has a speculation rule for the link. The listed URL and each redirect hop are never checked; the toolbar says "Not listed".
--control leaves out the speculation rule.
"""

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until


def create_response(host, path):
    if path == "/":
        rule = "" if IS_CONTROL else '<script type="speculationrules">{"prerender": [{"urls": ["/listed"]}]}</script>'
        return (
            200,
            {},
            rule + '<a href="/listed">Link</a><script>setTimeout(() => document.links[0].click(), 2000)</script>',
        )
    if path == "/listed":
        return 302, {"location": "/landing"}, ""


def run_test(directory):
    trial_count, failure_count = 3, 0
    cluster = Cluster(
        directory, [f"shared{index}.test/listed" for index in range(trial_count)], ["--prefilter", "--tick-ms", "1000"]
    )
    server, browser = PageServer(create_response), Browser(directory, cluster)
    for index in range(trial_count):
        assert cluster.run_command("check", f"http://shared{index}.test/listed").returncode == 1
        # Without an attached DevTools session, which would disable prerendering.
        browser.call_method("Target.createTarget", url=f"http://shared{index}.test/")
        has_warning = wait_until(lambda: browser.has_warning("listed"), 12)
        tabs = list(browser.describe_tabs().values())
        titles = browser.evaluate_in_extension(
            "chrome.tabs.query({url: 'http://*/*'}).then(tabs => Promise.all(tabs.map(tab => chrome.action.getTitle({tabId: tab.id}))))"
        )
        print(f"trial {index}: tabs {tabs}, toolbar {titles}, requests {server.requests[-3:]}")
        assert has_warning or tabs == [f"http://shared{index}.test/landing"]
        failure_count += not has_warning
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed links opened without a warning")
    return failure_count > 0


run_isolated(run_test)
