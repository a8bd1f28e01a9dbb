"""CLI18: if the site has a pass-through service worker, a link to its listed download or listed redirect is never checked.

--control: the site registers no service worker.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def create_response(host, path):
    if path == "/worker.js":
        return 200, {"content-type": "text/javascript"}, "onfetch = (event) => event.respondWith(fetch(event.request))"
    if (host, path) == ("files.test", "/") and not IS_CONTROL:
        return 200, {}, "<script>navigator.serviceWorker.register('/worker.js')</script>"
    return create_standard_response(host, path)


def run_test(directory):
    cluster, server, failure_count = (
        Cluster(directory, ["files.test/bad/"], ["--prefilter"]),
        PageServer(create_response),
        0,
    )
    # The option stands in for HTTPS, which a service worker needs.
    browser = Browser(directory, cluster, options=["--unsafely-treat-insecure-origin-as-secure=http://files.test"])
    browser.open_tab("http://files.test/")
    time.sleep(2)
    browser.close_tabs()
    urls = [
        url
        for index in range(3)
        for url in (f"http://files.test/bad/{index}.txt", f"http://files.test/bad/{index}?to=http://kit.test/")
    ]
    for url in urls:
        assert cluster.run_command("check", url).returncode == 1, f"the agent does not list {url}"
        browser.click_link("http://clean.test/", url)
        has_warning = wait_until(lambda: browser.has_warning("listed"), 5)
        time.sleep(1)
        assert url.removeprefix("http://") in server.requests, f"the browser did not request {url}"
        downloads = browser.take_downloads()
        print(f"{url}: tabs {list(browser.describe_tabs().values())}, downloads {downloads}")
        failure_count += not has_warning or bool(downloads)
        browser.close_tabs()
    print(f"{failure_count} of {len(urls)} listed navigations had no warning or left a file")
    return failure_count > 0


run_isolated(run_test)
