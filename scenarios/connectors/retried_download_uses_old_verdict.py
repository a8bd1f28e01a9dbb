# variant: --removed
"""CLI18, FRE1: "Retry" in the browser's list of downloads gets the verdict of the first attempt, however old that is.

The user cancels a download, its host is then listed, and the retry's file stays without a warning.
--removed: a listed download is cancelled, the entry is removed as a false positive, and the retry's file is deleted.
--control: the user follows the link again instead.
"""

import http.server
import json
import os
import sys
import threading
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

IS_REMOVED = "--removed" in sys.argv
FILE_URL = "http://files.test:8000/payload.txt"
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
    cluster = Cluster(directory, ["listed.test/", *(["files.test/"] if IS_REMOVED else [])])
    may_finish = threading.Event()
    start_file_server(may_finish)
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)

    def list_states() -> list[str]:
        return browser.evaluate_in_extension("chrome.downloads.search({}).then((all) => all.map(({state}) => state))")

    browser.click_link("http://unlisted.test/", FILE_URL)
    assert wait_until(list_states, 15), "no download"
    time.sleep(2)
    if not IS_REMOVED:
        # As the button "Cancel".
        browser.evaluate_in_extension("chrome.downloads.cancel(1)")
    assert wait_until(lambda: list_states() == ["interrupted"], 15), list_states()
    change = {"op": "delete"} if IS_REMOVED else {"op": "upsert", "threat_type": "malware"}
    with open(f"{directory}/update.jsonl", "w") as file:
        print(json.dumps(change | {"url": "files.test/"}), file=file)
    assert cluster.run_command("publish", "--update", f"{directory}/update.jsonl").returncode == 0
    assert wait_until(lambda: cluster.run_command("check", FILE_URL).returncode == (0 if IS_REMOVED else 1), 30)
    may_finish.set()
    if IS_CONTROL:
        browser.click_link("http://unlisted.test/", FILE_URL)
    else:
        tab_id = browser.open_tab("chrome://downloads/")
        assert wait_until(lambda: browser.evaluate_script(tab_id, RETRY_SCRIPT, has_gesture=True), 60), "no item"
        assert wait_until(lambda: len(list_states()) == 2, 15), "no second download"
    time.sleep(8)
    file_names = os.listdir(browser.download_directory)
    print("states:", list_states(), "files on disk:", file_names, "tabs:", list(browser.describe_tabs().values()))
    return bool(file_names) != IS_REMOVED


run_isolated(run_test, 300)
