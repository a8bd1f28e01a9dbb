"""CLI18: the warning says "listed", but the download stays on disk.

Cases: a link with the download attribute that redirects to the listed file; a listed page that starts its download from a blob
or with the download attribute. --control: a plain link to the listed file, and a plain redirect to it.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

PAGES = {
    "/blob": "<a download='blob.txt' href=''></a><script>document.links[0].href = URL.createObjectURL(new Blob(['payload'])); document.links[0].click()</script>",
    "/attribute": "<a download href='/attribute.txt'></a><script>document.links[0].click()</script>",
}
CASES = [
    ("/redirect?to=http://listed.test/redirect.txt", "download"),
    *((f"http://listed.test{path}", "") for path in PAGES),
]
CONTROL_CASES = [("/redirect?to=http://listed.test/redirect.txt", ""), ("http://listed.test/file.txt", "")]


def run_test(directory):
    cluster = Cluster(directory, ["listed.test/"], ["--prefilter", "--tick-ms", "1000"])
    PageServer(lambda host, path: (200, {}, PAGES[path]) if path in PAGES else create_standard_response(host, path))
    browser, cases, failure_count = Browser(directory, cluster), (CONTROL_CASES if IS_CONTROL else CASES) * 2, 0
    for index, (url, attributes) in enumerate(cases):
        browser.click_link(f"http://clean{index}.test/", url, attributes)
        assert wait_until(lambda: browser.has_warning("listed"), 20), f"no warning for {url}"
        time.sleep(2)
        downloads = browser.take_downloads()
        print(f"<a href={url} {attributes}>: downloads after the warning {downloads}")
        failure_count += bool(downloads)
        browser.close_tabs()
    print(f"{failure_count} of {len(cases)} downloads stayed on disk")
    return failure_count > 0


run_isolated(run_test)
