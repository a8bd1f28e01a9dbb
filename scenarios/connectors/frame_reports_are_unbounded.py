"""A frame that keeps cancelling download clicks opens ports without end, so a page with many frames stalls other tabs.

--control: the frame clicks in one second only.
"""

import time

from common import IS_CONTROL, Browser, Cluster, PageServer, run_isolated, wait_until

MAX_PORT_COUNT = 20
PAGE = "<iframe srcdoc='<a href=data:,1 download></a>'></iframe>"
CLICK_SCRIPT = """
frames[0].navigation.onnavigate = event => event.preventDefault();
for (let index = 0; index < 19; index++) frames[0].document.links[0].click();
"""


def run_test(directory):
    cluster = Cluster(directory, ["listed.test/"], ["--prefilter"])
    _server, browser = PageServer(lambda _host, _path: (200, {}, PAGE)), Browser(directory, cluster)
    browser.evaluate_in_extension(
        "self.portCount = 0; chrome.runtime.onConnect.addListener(({sender}) => sender.frameId && self.portCount++)"
    )
    tab_id = browser.open_tab("http://clean.test/")
    assert wait_until(lambda: browser.evaluate_script(tab_id, "frames[0]?.document.links.length"), 30), "no frame"
    for _ in range(1 if IS_CONTROL else 4):
        browser.evaluate_script(tab_id, CLICK_SCRIPT)
        time.sleep(1.2)
    assert wait_until(lambda: browser.evaluate_in_extension("self.portCount"), 10), "no report"
    port_count = browser.evaluate_in_extension("self.portCount")
    print(f"ports of one frame: {port_count}")
    return port_count > MAX_PORT_COUNT


run_isolated(run_test)
