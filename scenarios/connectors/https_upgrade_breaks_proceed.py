"""CLI18: after a click on an http:// link to a listed site without HTTPS, "Proceed" opens the https:// URL and gets a connection error.

Hosts under .test are exempt from Chromium's upgrade, so this script maps *.example.com to loopback. --control uses hosts under .test.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

DOMAIN = "test" if IS_CONTROL else "example.com"


def run_test(directory):
    trial_count, failure_count = 3, 0
    cluster = Cluster(directory, [f"listed{index}.{DOMAIN}/" for index in range(trial_count)], ["--prefilter"])
    PageServer(create_standard_response)
    browser = Browser(
        directory,
        cluster,
        options=[f"--host-resolver-rules=MAP *.{DOMAIN} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
    )
    for index in range(trial_count):
        tab_id = browser.click_link(f"http://unlisted.{DOMAIN}/", f"http://listed{index}.{DOMAIN}/")
        assert wait_until(lambda: browser.describe_tabs()[tab_id].startswith("warning:listed"), 15)
        time.sleep(1.5)
        browser.evaluate_script(tab_id, "document.getElementById('proceed').click()", has_gesture=True)
        time.sleep(4)
        description, text = browser.describe_tabs()[tab_id], browser.evaluate_script(tab_id, "document.body.innerText")
        print(f"trial {index}: {description} {text[:200]!r}")
        failure_count += "ERR_CONNECTION_REFUSED" in text
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} pages did not open after 'Proceed'")
    return failure_count > 0


run_isolated(run_test)
