"""CLI18: a listed page that opens alert() or prompt() in a loop is never replaced: the warning's navigation stays pending.

--control: the page opens no dialog. --profile NAME: the cluster's profile (default: small with a prefilter).
"""

from common import IS_CONTROL, Browser, Cluster, PageServer, get_option, run_isolated, wait_until


def run_test(directory):
    is_fleet = get_option("--profile", "small") == "fleet"
    dialogs, timeout_seconds, failure_count = (
        ["alert"] if is_fleet else ["alert", "prompt", "confirm"],
        70 if is_fleet else 20,
        0,
    )
    cluster = Cluster(directory, ["listed.test/"], ["--profile", "fleet"] if is_fleet else ["--prefilter"])
    PageServer(
        lambda host, path: (
            (
                200,
                {},
                f"<h1>Listed page</h1><script>while ({'false' if IS_CONTROL else 'true'}) {path[1:]}('Call support')</script>",
            )
            if host == "listed.test"
            else None
        )
    )
    browser = Browser(directory, cluster)
    for dialog in dialogs:
        browser.click_link(f"http://{dialog}.test/", f"http://listed.test/{dialog}")
        has_warning = wait_until(lambda: browser.has_warning("listed"), timeout_seconds)
        state = browser.evaluate_in_extension(
            "chrome.tabs.query({active: true}).then((tabs) => tabs.map(({ url, pendingUrl }) => ({ url: url?.split('?')[0], pendingUrl: pendingUrl?.split('?')[0] })))"
        )
        print(f"{dialog}: tabs {list(browser.describe_tabs().values())}, active tab {state}")
        assert has_warning or f"http://listed.test/{dialog}" in browser.describe_tabs().values(), (
            "the click did not open the listed page"
        )
        failure_count += not has_warning
        browser.close_tabs()
    print(f"{failure_count} of {len(dialogs)} listed pages had no warning after {timeout_seconds} s")
    return failure_count > 0


run_isolated(run_test, 240)
