"""CLI19: an unlisted PDF, or a page that embeds one, with a false prefilter match is replaced by a permanent "probably dangerous" warning.

--control: the documents are HTML.
"""

import hashlib
import itertools
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until

PDF = "%PDF-1.1\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 99 99]>>endobj\ntrailer<</Root 1 0 R>>\n%%EOF"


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


def get_prefix(expression):
    return hashlib.sha256(expression.encode()).digest()[:2]


def create_response(host, path):
    if path == "/embedded":
        return 200, {}, "<iframe src=/document></iframe>"
    if path == "/document" and not IS_CONTROL:
        return 200, {"content-type": "application/pdf"}, PDF


def run_test(directory):
    hosts = (
        f"clean{index}.test"
        for index in itertools.count()
        if get_prefix(f"clean{index}.test/") == get_prefix("listed.test/")
    )
    cluster = Cluster(
        directory, ["listed.test/"], ["--prefilter", "--set", "generation.prefilter_bits=16", "--tick-ms", "5000"]
    )
    _server, browser, failure_count = PageServer(create_response), Browser(directory, cluster), 0
    for path, attributes in [("/document", ""), ("/embedded", "")] * 2:
        url, tab_id = f"http://{next(hosts)}{path}", open_page(browser, "http://mail.test/")
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 0
        click_link(browser, tab_id, url, attributes)
        assert wait_until(browser.has_warning, 10)
        time.sleep(8)
        print(f"{url} {attributes}: tabs {list(browser.describe_tabs().values())}")
        print(repr(browser.evaluate_script(tab_id, "document.body.innerText")))
        failure_count += browser.has_warning()
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
