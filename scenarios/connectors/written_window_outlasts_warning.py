"""CLI18: a listed page copies itself into an about:blank window, which gets no warning and keeps running.

--control: the window loads the listed URL.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def open_page(browser, url):
    """Opens url in a new tab, and returns the tab ID once the document has loaded."""
    tab_id = browser.open_tab(url)
    wait_for_page(browser, tab_id, url)
    return tab_id


def wait_for_page(browser, tab_id, url):
    script = f"location.href == '{url}' && document.readyState == 'complete'"
    assert wait_until(lambda: browser.evaluate_script(tab_id, script), 15), f"{url} did not load"


def run_test(directory):
    urls = [f"http://files{index}.test/bad/" for index in range(2)]
    # 31 slots per client have no common divisor with the tick, so they form one request per tick.
    cluster = Cluster(directory, urls, ["--tick-ms", "8000", "--clients", "4", "--slots-per-tick", "124"])
    server, browser, failure_count = PageServer(create_standard_response), Browser(directory, cluster), 0

    def run_script(tab_id, script):
        return browser.evaluate_script(tab_id, script, has_gesture=True)

    def open_listed_page(tab_id, url):
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        run_script(tab_id, f"location = '{url}'")
        wait_for_page(browser, tab_id, url)

    def wait_for_warning():
        assert not browser.has_warning(), "the record arrived before the trigger ended"
        assert wait_until(lambda: browser.has_warning("listed"), 30), "no warning"
        time.sleep(3)

    for url in urls:
        tab_id = open_page(browser, "http://mail.test/")
        open_listed_page(tab_id, url)
        run_script(tab_id, f"void (window.copy = open('{url if IS_CONTROL else ''}'))")
        time.sleep(1.5)
        run_script(tab_id, "copy.document.body.innerHTML = '<input type=password>'")
        run_script(tab_id, f"copy.eval(`setInterval(() => fetch('{url}' + document.visibilityState), 300)`)")
        assert wait_until(lambda: server.requests[-1].endswith("/visible"), 5), "the window sent no request"
        wait_for_warning()
        # A check of the window's own URL can take one more tick.
        time.sleep(8)
        server.requests.clear()
        time.sleep(2)
        print(f"{url}: {len(server.requests)} requests 11 s after the warning: {set(server.requests)}")
        failure_count += bool(server.requests)
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
