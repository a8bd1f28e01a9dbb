"""CLI18, docs/agent.md (the extension checks "every download"): the redirect of a resumed download is not checked.

A download from an unlisted URL is interrupted. When the user resumes it, that URL redirects to a listed one of its origin, whose file stays.
--control: the user follows the link again instead.
"""

import http.server
import os
import threading
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until

FILE_URL = "http://files.test:8000/payload.txt"
LISTED_URL = "http://files.test:8000/bad/payload.txt"
RESUME_SCRIPT = """
[...document.querySelector('downloads-manager').shadowRoot.querySelectorAll('downloads-item')]
  .filter((item) => item.data.resume).map((item) => item.shadowRoot.querySelector('#pause-or-resume').click()).length
"""


def start_file_server(is_redirecting: threading.Event) -> None:
    """Ends each response after half of its length, until `is_redirecting` is set."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_listed = self.path.startswith("/bad/")
            if is_redirecting.is_set() and not is_listed:
                self.send_response(302)
                self.send_header("location", LISTED_URL)
                self.end_headers()
                return
            self.send_response(200)
            self.send_header("content-disposition", "attachment")
            self.send_header("content-length", "20000")
            self.send_header("content-type", "text/plain")
            self.end_headers()
            self.wfile.write(b"x" * (20000 if is_listed else 10000))
            time.sleep(1)

        def log_message(self, *arguments: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run_test(directory: str) -> bool:
    cluster = Cluster(directory, ["files.test/bad/"])
    is_redirecting = threading.Event()
    start_file_server(is_redirecting)
    PageServer(create_standard_response)
    browser = Browser(directory, cluster)

    def list_downloads() -> list[list[str]]:
        script = "chrome.downloads.search({}).then((all) => all.map(({state, finalUrl}) => [state, finalUrl]))"
        return browser.evaluate_in_extension(script)

    browser.click_link("http://unlisted.test/", FILE_URL)
    assert wait_until(lambda: list_downloads() == [["interrupted", FILE_URL]], 30), list_downloads()
    is_redirecting.set()
    if IS_CONTROL:
        browser.click_link("http://unlisted.test/", FILE_URL)
    else:
        tab_id = browser.open_tab("chrome://downloads/")
        assert wait_until(lambda: browser.evaluate_script(tab_id, RESUME_SCRIPT, has_gesture=True), 60), "no item"
    assert wait_until(lambda: any(url == LISTED_URL for _, url in list_downloads()), 15), list_downloads()
    time.sleep(8)
    file_names = [name for name in os.listdir(browser.download_directory) if name.endswith(".txt")]
    print("downloads:", list_downloads(), "files on disk:", file_names, "tabs:", list(browser.describe_tabs().values()))
    return bool(file_names)


run_isolated(run_test, 300)
