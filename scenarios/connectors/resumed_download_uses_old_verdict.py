# seconds: 40
# variant: --unlisted
# variant: --accepted
"""CLI18 (as bug 1623): "Resume" fetches a URL that has been listed since the first attempt, without a check.

The server supports no ranges, so the whole file comes from the listed URL. --control: the user follows the link again instead.
--unlisted: the URL is never listed. --accepted: it is listed, and the user has chosen "Proceed". Then the file must stay.
"""

import http.server
import os
import sys
import threading
import time
from pathlib import Path

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

IS_ACCEPTED = "--accepted" in sys.argv
IS_FILE_EXPECTED = IS_ACCEPTED or "--unlisted" in sys.argv
FILE_URL = "http://files.test:8000/payload.txt"
PROCEED_SCRIPT = "document.readyState == 'complete' && (document.getElementById('proceed').click(), true)"
RESUME_SCRIPT = """
[...document.querySelector('downloads-manager').shadowRoot.querySelectorAll('downloads-item')]
  .filter((item) => item.data.resume).map((item) => item.shadowRoot.querySelector('#pause-or-resume').click()).length
"""


def start_file_server(is_repaired: threading.Event) -> None:
    """Ends each response after half of its length, until `is_repaired` is set."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            if not self.path.endswith(".txt"):
                self.send_header("content-type", "text/html")
                self.end_headers()
                self.wfile.write(b"<h1>Page</h1>")
                return
            self.send_header("content-disposition", "attachment")
            self.send_header("content-length", "20000")
            self.send_header("content-type", "text/plain")
            self.end_headers()
            self.wfile.write(b"x" * (20000 if is_repaired.is_set() else 10000))
            time.sleep(1)

        def log_message(self, *arguments: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run_test(directory: str) -> bool:
    cluster = Cluster(directory, ["files.test/" if IS_ACCEPTED else "other.test/"])
    is_repaired = threading.Event()
    start_file_server(is_repaired)
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)

    def list_downloads() -> list[list[str]]:
        script = "chrome.downloads.search({}).then((all) => all.map(({state, finalUrl}) => [state, finalUrl]))"
        return browser.evaluate_in_extension(script)

    if IS_ACCEPTED:
        tab_id = browser.open_tab("http://files.test:8000/")
        assert wait_until(lambda: browser.has_warning("listed"), 30), "no warning"
        assert wait_until(lambda: browser.evaluate_script(tab_id, PROCEED_SCRIPT, has_gesture=True), 30), "no button"
        script = "location.hostname == 'files.test' && document.readyState == 'complete'"
        assert wait_until(lambda: browser.evaluate_script(tab_id, script), 30), "the page did not load"
        browser.evaluate_script(tab_id, f"location = '{FILE_URL}'", has_gesture=True)
    else:
        browser.click_link("http://unlisted.test/", FILE_URL)
    assert wait_until(lambda: list_downloads() == [["interrupted", FILE_URL]], 30), list_downloads()
    if not IS_FILE_EXPECTED:
        Path(f"{directory}/update.txt").write_text("files.test\n")
        assert cluster.run_command("publish", "--update", f"{directory}/update.txt").returncode == 0
        assert wait_until(lambda: cluster.run_command("check", FILE_URL).returncode == 1, 30), "the URL is not listed"
    is_repaired.set()
    if IS_CONTROL and not IS_FILE_EXPECTED:
        browser.click_link("http://unlisted.test/", FILE_URL)
    else:
        tab_id = browser.open_tab("chrome://downloads/")
        assert wait_until(lambda: browser.evaluate_script(tab_id, RESUME_SCRIPT, has_gesture=True), 60), "no item"
    if not IS_FILE_EXPECTED:
        has_warning = wait_until(lambda: browser.has_warning("listed"), 30)
        return not (has_warning and wait_until(lambda: not os.listdir(browser.download_directory), 15))
    assert wait_until(lambda: os.listdir(browser.download_directory) == ["payload.txt"], 30), list_downloads()
    return bool(wait_until(lambda: browser.has_warning() or not os.listdir(browser.download_directory), 8))


run_isolated(run_test, 300)
