"""CLI18: a link to a listed URL that a single-page application handles with history.pushState is not checked, and the toolbar says "Not listed".

--control: the page does not handle the click.
"""

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

ROUTER_SCRIPT = "onclick = async (event) => { event.preventDefault(); const url = event.target.href; history.pushState(null, '', url); document.body.innerHTML = await (await fetch(url)).text() }"


def run_test(directory):
    cluster, server = Cluster(directory, ["hosting.test/bad/"], ["--prefilter"]), PageServer(create_standard_response)
    browser, trial_count, failure_count = Browser(directory, cluster), 3, 0
    for index in range(trial_count):
        browser.click_link("http://hosting.test/", f"/bad/{index}", setup_script=None if IS_CONTROL else ROUTER_SCRIPT)
        has_warning = wait_until(lambda: browser.has_warning("listed"), 5)
        assert f"hosting.test/bad/{index}" in server.requests, "the browser did not request the listed URL"
        titles = browser.evaluate_in_extension(
            "chrome.tabs.query({url: 'http://*/*'}).then(tabs => Promise.all(tabs.map(tab => chrome.action.getTitle({tabId: tab.id}))))"
        )
        print(f"trial {index}: tabs {list(browser.describe_tabs().values())}, toolbar {titles}")
        failure_count += not has_warning
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed URLs stayed open without a warning")
    return failure_count > 0


run_isolated(run_test)
