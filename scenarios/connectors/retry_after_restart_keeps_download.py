# expected-failure: 1862
"""CLI18: after a restart of the browser, "Retry" saves a cancelled download whose listed URL had redirected to an unlisted one.

--control: the browser is not restarted.
"""

import http.server
import json
import os
import signal
import threading
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

FILE_URL = "http://listed.test/?to=http://cdn.test:8000/payload.txt"
PART_SIZE = 50_000
RETRY_SCRIPT = """
[...document.querySelector('downloads-manager').shadowRoot.querySelectorAll('downloads-item')]
  .filter((item) => item.data.retry).map((item) => item.shadowRoot.querySelector('#retry').click()).length
"""


def start_file_server(may_finish: threading.Event) -> None:
    """Sends the second half of the file once `may_finish` is set."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("content-disposition", "attachment")
            self.send_header("content-length", str(2 * PART_SIZE))
            self.end_headers()
            self.wfile.write(b"x" * PART_SIZE)
            may_finish.wait()
            self.wfile.write(b"x" * PART_SIZE)

        def log_message(self, *arguments: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler)
    server.handle_error = lambda *arguments: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run_test(directory: str) -> bool:
    cluster = Cluster(directory, ["listed.test/"])
    may_finish = threading.Event()
    start_file_server(may_finish)
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)

    def list_states() -> list[str]:
        return browser.evaluate_in_extension("chrome.downloads.search({}).then((all) => all.map(({state}) => state))")

    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    agent_pid = next(node["pid"] for node in nodes if node["name"] == "agent")
    # The verdict must follow the start of the download.
    os.kill(agent_pid, signal.SIGSTOP)
    browser.click_link("http://unlisted.test/", FILE_URL)
    assert wait_until(list_states, 15), "no download"
    time.sleep(1)
    os.kill(agent_pid, signal.SIGCONT)
    assert wait_until(lambda: list_states() == ["interrupted"], 30), list_states()
    may_finish.set()
    if not IS_CONTROL:
        browser.close_browser()
        browser = Browser(directory, cluster)
    tab_id = browser.open_tab("chrome://downloads/")
    assert wait_until(lambda: browser.evaluate_script(tab_id, RETRY_SCRIPT, has_gesture=True), 60), "no item"
    assert wait_until(lambda: len(list_states()) == 2, 15), "no second download"
    assert wait_until(lambda: "in_progress" not in list_states(), 30), list_states()
    return not wait_until(lambda: not os.listdir(browser.download_directory), 15)


run_isolated(run_test, 300)
