"""CLI18: a listed download that is interrupted at its verdict stays on disk if the user resumes it after a restart of the browser.

`chrome.downloads.cancel` ignores an interrupted download, and only the service worker's memory records the verdict.
--control: the user resumes it without a restart.
"""

import http.server
import json
import os
import signal
import threading
import time

from common import (
    EXTENSION_ID,
    IS_CONTROL,
    Browser,
    Cluster,
    PageServer,
    create_standard_response,
    run_isolated,
    wait_until,
)

FILE_SIZE = 200_000
RESUME_SCRIPT = """
[...document.querySelector('downloads-manager').shadowRoot.querySelectorAll('downloads-item')]
  .filter((item) => item.data.resume).map((item) => item.shadowRoot.querySelector('#pause-or-resume').click()).length
"""


def start_file_server(is_repaired: threading.Event) -> None:
    """Serves a resumable file. Until `is_repaired`, each connection ends at half of FILE_SIZE."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            offset = int(self.headers.get("range", "bytes=0-")[6:-1])
            self.send_response(206 if offset else 200)
            self.send_header("content-disposition", "attachment; filename=payload.txt")
            self.send_header("content-length", str(FILE_SIZE - offset))
            self.send_header("content-range", f"bytes {offset}-{FILE_SIZE - 1}/{FILE_SIZE}")
            self.send_header("content-type", "text/plain")
            self.send_header("etag", '"1"')
            self.end_headers()
            self.wfile.write(b"x" * ((FILE_SIZE if is_repaired.is_set() else FILE_SIZE // 2) - offset))
            time.sleep(0 if offset else 1)

        def log_message(self, *arguments: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def start_installed_browser(directory: str, cluster: Cluster) -> Browser:
    """Changes the extension's location from "command line" to "unpacked", as "Load unpacked" stores it."""
    browser = Browser(directory, cluster)
    browser.close_browser()
    with open(browser.preferences_path) as file:
        preferences = json.load(file)
    preferences["extensions"]["settings"][EXTENSION_ID]["location"] = 4
    with open(browser.preferences_path, "w") as file:
        json.dump(preferences, file)
    return Browser(directory, cluster, is_installed=True)


def run_test(directory: str) -> bool:
    cluster = Cluster(directory, ["listed.test/"])
    is_repaired = threading.Event()

    start_file_server(is_repaired)
    PageServer(create_standard_response)
    browser = start_installed_browser(directory, cluster)
    nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
    agent_pid = next(node["pid"] for node in nodes if node["name"] == "agent")

    def list_states() -> list[str]:
        return browser.evaluate_in_extension("chrome.downloads.search({}).then((all) => all.map(({state}) => state))")

    # The verdict follows the interruption, as it can in `fleet`, where a record takes up to 33 s.
    os.kill(agent_pid, signal.SIGSTOP)
    browser.click_link("http://unlisted.test/", "http://listed.test:8000/payload.txt")
    assert wait_until(lambda: list_states() == ["interrupted"], 15), list_states()
    os.kill(agent_pid, signal.SIGCONT)
    assert wait_until(lambda: browser.has_warning("listed"), 30), "no warning"
    time.sleep(2)
    print("files after the verdict:", os.listdir(browser.download_directory))
    print("downloads after the verdict:", browser.evaluate_in_extension("chrome.downloads.search({})"))
    is_repaired.set()
    if not IS_CONTROL:
        browser.close_browser()
        browser = Browser(directory, cluster, is_installed=True)
    tab_id = browser.open_tab("chrome://downloads/")
    if list_states():
        assert wait_until(lambda: browser.evaluate_script(tab_id, RESUME_SCRIPT, has_gesture=True), 60), "no button"
    assert wait_until(lambda: list_states() != ["interrupted"] or IS_CONTROL, 15), "the download was not resumed"
    time.sleep(8)
    print("tabs:", list(browser.describe_tabs().values()))
    print("downloads:", browser.evaluate_in_extension("chrome.downloads.search({})"))
    file_names = browser.take_downloads()
    print("files on disk:", file_names)
    return bool(file_names)


run_isolated(run_test, 300)
