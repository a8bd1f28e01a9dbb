"""CLI18 ("its downloads are deleted"): without a prefilter, a listed page's download stays if it starts in a new tab or a cross-origin frame.

--control: the link has no target, and the frame has the page's origin.
"""

import os
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

FRAME_PAGE = "<a download='blob.txt' href=''></a><script>document.links[0].href = URL.createObjectURL(new Blob(['payload'])); document.links[0].click()</script>"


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
    cluster = Cluster(directory, [f"listed{index}.test/" for index in range(4)], ["--tick-ms", "5000"])
    server = PageServer(
        lambda host, path: (200, {}, FRAME_PAGE) if path == "/frame" else create_standard_response(host, path)
    )
    browser, failure_count = Browser(directory, cluster), 0
    for index, name in enumerate(["link", "frame"] * 2):
        time.sleep(2)
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", f"other{index}.test").returncode == 0
        tab_id = open_page(browser, f"http://listed{index}.test/")
        if name == "link":
            click_link(browser, tab_id, "http://cdn.test/payload.txt", "" if IS_CONTROL else "target=_blank")
        else:
            browser.evaluate_script(
                tab_id,
                f"document.body.innerHTML = '<iframe src={'' if IS_CONTROL else 'http://cdn.test'}/frame></iframe>'",
                has_gesture=True,
            )
        assert wait_until(lambda: os.listdir(browser.download_directory), 5), (
            f"the download did not start: {browser.describe_tabs()} {server.requests}"
        )
        assert wait_until(lambda: browser.has_warning("listed"), 15)
        time.sleep(2)
        downloads = browser.take_downloads()
        print(f"{name}: downloads after the warning {downloads}")
        failure_count += bool(downloads)
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
