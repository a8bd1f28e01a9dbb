"""CLI18: a listed page loads its blob: document into the tab of an unlisted opener with its origin. It gets no warning.

--control: the opener has another origin.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory):
    urls = [f"http://files{index}.test/bad/" for index in range(2)]
    # 31 slots per client have no common divisor with the tick, so they form one request per tick.
    cluster = Cluster(directory, urls, ["--tick-ms", "8000", "--clients", "4", "--slots-per-tick", "124"])
    server, browser, failure_count = PageServer(create_standard_response), Browser(directory, cluster), 0

    def run_script(tab_id, script):
        return browser.evaluate_script(tab_id, script, has_gesture=True)

    def wait_for_page(tab_id, url):
        script = f"location.href.startsWith('{url}') && document.readyState == 'complete'"
        assert wait_until(lambda: browser.evaluate_script(tab_id, script), 15), f"{url} did not load"

    def wait_for_tab(url):
        tabs = wait_until(lambda: [key for key, text in browser.describe_tabs().items() if text.startswith(url)], 5)
        assert tabs, f"no tab has {url}"
        wait_for_page(tabs[0], url)
        return tabs[0]

    def open_page(url):
        browser.open_tab(url)
        return wait_for_tab(url)

    def wait_for_warning():
        assert not browser.has_warning(), "the record arrived before the trigger ended"
        assert wait_until(lambda: browser.has_warning("listed"), 30), "no warning"
        time.sleep(3)

    for url in urls:
        opener_tab_id = open_page("http://mail.test/" if IS_CONTROL else url.replace("bad", "inbox"))
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        run_script(opener_tab_id, f"void open('{url}', 'viewer')")
        html = f"<input type=password><script>setInterval(() => fetch('{url}'), 300)</script>"
        blob = f"URL.createObjectURL(new Blob([`{html}`], {{type: 'text/html'}}))"
        run_script(wait_for_tab(url), f"void (opener.location = {blob})")
        wait_for_tab("blob:")
        server.requests.clear()
        assert wait_until(lambda: server.requests, 5), "the document sent no request"
        wait_for_warning()
        # A check in the opener's tab can take one more tick.
        time.sleep(8)
        server.requests.clear()
        time.sleep(2)
        print(f"{url}: {len(server.requests)} requests 11 s after the warning, tabs {browser.describe_tabs()}")
        failure_count += bool(server.requests)
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
