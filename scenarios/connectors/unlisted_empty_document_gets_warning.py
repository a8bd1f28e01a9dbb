"""CLI18: an unlisted page opens a listed link through its own redirector and navigates to about:blank. It gets a warning.

--control: the link has no redirector.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def run_test(directory):
    urls = [f"http://files{index}.test/bad/" for index in range(2)]
    # 31 slots per client have no common divisor with the tick, so they form one request per tick.
    cluster = Cluster(directory, urls, ["--tick-ms", "8000", "--clients", "4", "--slots-per-tick", "124"])
    _server, browser, failure_count = PageServer(create_standard_response), Browser(directory, cluster), 0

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
        mail_tab_id = open_page("http://mail.test/")
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        link_url = url if IS_CONTROL else f"http://mail.test/redirect?to={url}"
        run_script(mail_tab_id, f"void open('{link_url}', '_blank', 'noopener')")
        wait_for_tab(url)
        run_script(mail_tab_id, "void (location = 'about:blank')")
        wait_for_page(mail_tab_id, "about:blank")
        wait_for_warning()
        # A check in the unlisted page's tab can take one more tick.
        time.sleep(8)
        description = browser.describe_tabs().get(mail_tab_id, "about:blank")
        print(f"{url}: the unlisted page's tab has {description}")
        failure_count += description != "about:blank"
        browser.close_tabs()
    return failure_count > 0


run_isolated(run_test)
