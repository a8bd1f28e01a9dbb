"""CLI20, AVA2: without a prefilter, a warning replaces an unlisted page that updates its URL with replaceState, as a map or an editor does.

The page makes 60 updates, --interval-ms apart. --tick-ms sets the tick. --control: the page changes only the fragment.
"""

from common import (
    IS_CONTROL,
    Browser,
    Cluster,
    PageServer,
    create_standard_response,
    get_option,
    run_isolated,
    wait_until,
)

SEPARATOR = "#" if IS_CONTROL else "/"
SCRIPT = f"""document.body.innerHTML = '<textarea>unsaved text</textarea>';
for (let index = 0; index < 60; index++) setTimeout(() => history.replaceState(null, '', `/maps{SEPARATOR}@${{index}}/view/data?zoom=1`), index * {get_option("--interval-ms", "60")})"""


def open_page(browser, url):
    """Opens url in a new tab, and returns the tab ID once the document has loaded."""
    tab_id = browser.open_tab(url)
    assert wait_until(
        lambda: browser.evaluate_script(tab_id, "location.protocol == 'http:' && document.readyState == 'complete'"), 15
    ), f"{url} did not load"
    return tab_id


def click_link(browser, tab_id, url, attributes=""):
    browser.evaluate_script(
        tab_id,
        f"document.body.innerHTML = `<a href='{url}' {attributes}>Link</a>`; document.links[0].click()",
        has_gesture=True,
    )


def run_test(directory):
    tick_ms = get_option("--tick-ms", "2000")
    cluster = Cluster(directory, ["listed.test/"], ["--tick-ms", tick_ms])
    PageServer(create_standard_response)
    browser, failure_count = Browser(directory, cluster), 0
    for index in range(3):
        tab_id = open_page(browser, f"http://www.clean{index}.test/")
        browser.evaluate_script(tab_id, SCRIPT)
        failure_count += bool(wait_until(lambda: browser.describe_tabs().get(tab_id, "").startswith("warning"), 14))
        print(
            list(browser.describe_tabs().values()),
            repr(
                browser.evaluate_script(
                    tab_id, "new Promise(resolve => setTimeout(() => resolve(document.body.innerText), 1000))"
                )
            ),
        )
        browser.close_tabs()
    print(f"{failure_count} of 3 unlisted pages were replaced")
    return failure_count > 0


run_isolated(run_test)
