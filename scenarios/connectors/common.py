"""A local cluster, a loopback page server and headless Chromium with the unchanged extension.

Environment: BLINDLIST_BIN (directory of the programs), BLINDLIST_SRC (checkout).
Exit status: 1 if the bug shows, 0 if the promise holds, 2 if the harness failed.
"""

import http.server
import itertools
import json
import os
import queue
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

IS_CONTROL = "--control" in sys.argv
EXTENSION_ID = "khdgnhmghfolbhpikfincjgbgnnagigp"


def get_binary():
    return os.path.join(os.environ["BLINDLIST_BIN"], "blindlist")


def get_option(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


def run_isolated(run_test, timeout_seconds=175):
    """Runs run_test(directory) in new network and PID namespaces. run_test returns whether the bug showed."""
    if "BLINDLIST_ISOLATED" not in os.environ:
        command = [
            "unshare",
            *(["--map-root-user"] if os.geteuid() else []),
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-c",
            f'ip link set lo up || exit 2; timeout {timeout_seconds} "$@"',
            "_",
            sys.executable,
            "-Bu",
            *sys.argv,
        ]
        with tempfile.TemporaryDirectory(prefix="bl-", ignore_cleanup_errors=True) as directory:
            status = subprocess.run(command, env=os.environ | {"BLINDLIST_ISOLATED": directory}).returncode
        status = {10: 0, 11: 1}.get(status, 2)
        print("RESULT:", ["the promise holds", "the bug shows", "the harness failed"][status])
        sys.exit(status)
    try:
        status = 11 if run_test(os.environ["BLINDLIST_ISOLATED"]) else 10
    except BaseException:
        traceback.print_exc()
        status = 2
    os._exit(status)


def wait_until(predicate, timeout_seconds):
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)


class Cluster:
    def __init__(self, directory, entries, options=()):
        self.directory = f"{directory}/run"
        with open(f"{directory}/list.jsonl", "w") as file:
            file.writelines(
                json.dumps({"url": entry, "threat_type": "malware", "detail": "test"}) + "\n" for entry in entries
            )
        self.start_result = self.run_command(
            "cluster", "up", "--list", f"{directory}/list.jsonl", "--timeout", "100", *options
        )
        assert self.start_result.returncode == 0, self.start_result.stderr

    def run_command(self, *arguments, **options):
        return subprocess.run(
            [get_binary(), *arguments, "--dir", self.directory], capture_output=True, text=True, **options
        )


class PageServer:
    """create_response(host, path) returns (status, headers, body), or None for a plain page."""

    def __init__(self, create_response):
        self.requests = requests = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                response = (404, {}, "")
                if self.path != "/favicon.ico":
                    requests.append(self.headers["host"] + self.path)
                    response = create_response(self.headers["host"], self.path)
                status, headers, body = response or (200, {}, "<h1>Page</h1>")
                try:
                    self.send_response(status)
                    for name, value in ({"content-type": "text/html", "content-length": len(body)} | headers).items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(body.encode())
                except OSError:
                    pass

            def log_message(self, *arguments):
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 512
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 80), Handler)
        server.handle_error = lambda *arguments: None
        threading.Thread(target=server.serve_forever, daemon=True).start()


class Browser:
    def __init__(self, directory, cluster, start_url="about:blank", is_installed=False, options=()):
        self.profile_directory, self.download_directory = f"{directory}/profile", f"{directory}/downloads"
        self.preferences_path = f"{self.profile_directory}/Default/Preferences"
        if not os.path.exists(self.preferences_path):
            os.makedirs(f"{self.profile_directory}/Default")
            os.makedirs(self.download_directory)
            with open(self.preferences_path, "w") as file:
                json.dump(
                    {
                        "download": {"default_directory": self.download_directory},
                        "extensions": {"ui": {"developer_mode": True}},
                    },
                    file,
                )
            assert (
                cluster.run_command("extension", "register", "--user-data-dir", self.profile_directory).returncode == 0
            )
        if not is_installed:
            options = [*options, f"--load-extension={os.path.abspath(os.environ['BLINDLIST_SRC'])}/extension"]
        self.process = subprocess.Popen(
            [
                "sh",
                "-c",
                'exec "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1',
                "_",
                "chromium",
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--no-first-run",
                "--no-proxy-server",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--password-store=basic",
                "--remote-debugging-pipe",
                f"--user-data-dir={self.profile_directory}",
                "--host-resolver-rules=MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                *options,
                *filter(None, [start_url]),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"HOME": directory, "TMPDIR": directory},
        )
        self.message_ids, self.responses = itertools.count(1), {}
        threading.Thread(target=self.read_messages, daemon=True).start()
        assert wait_until(lambda: any(EXTENSION_ID in target["url"] for target in self.list_targets()), 30), (
            "the extension did not start"
        )
        time.sleep(2)
        assert wait_until(lambda: self.evaluate_in_extension("chrome.webRequest.onBeforeRequest.hasListeners()"), 30), (
            "the extension has no listener"
        )

    def read_messages(self):
        buffer = b""
        while chunk := self.process.stdout.read1(1 << 20):
            *messages, buffer = (buffer + chunk).split(b"\0")
            for message in map(json.loads, messages):
                if "id" in message:
                    self.responses[message["id"]].put(message)

    def call_method(self, method, session_id=None, **parameters):
        message_id = next(self.message_ids)
        self.responses[message_id] = queue.Queue()
        self.process.stdin.write(
            json.dumps(
                {"id": message_id, "method": method, "params": parameters}
                | ({"sessionId": session_id} if session_id else {})
            ).encode()
            + b"\0"
        )
        self.process.stdin.flush()
        message = self.responses[message_id].get(timeout=40)
        return message.get("result", message)

    def list_targets(self):
        return self.call_method("Target.getTargets")["targetInfos"]

    def call_in_tab(self, tab_id, method, **parameters):
        session_id = self.call_method("Target.attachToTarget", targetId=tab_id, flatten=True)["sessionId"]
        result = self.call_method(method, session_id, **parameters)
        self.call_method("Target.detachFromTarget", sessionId=session_id)
        return result

    def evaluate_script(self, tab_id, script, has_gesture=False):
        return (
            self.call_in_tab(
                tab_id,
                "Runtime.evaluate",
                expression=script,
                userGesture=has_gesture,
                awaitPromise=True,
                returnByValue=True,
            )
            .get("result", {})
            .get("value")
        )

    def evaluate_in_extension(self, script):
        return self.evaluate_script(
            next(
                target["targetId"]
                for target in self.list_targets()
                if target["type"] == "service_worker" and EXTENSION_ID in target["url"]
            ),
            script,
        )

    def open_tab(self, url):
        """Opens url as if it were typed in a new tab."""
        tab_id = self.call_method("Target.createTarget", url="about:blank")["targetId"]
        self.call_in_tab(tab_id, "Page.navigate", url=url, transitionType="typed")
        return tab_id

    def describe_tabs(self):
        """Maps each tab ID to its URL, or to "warning:STATUS:URL" for a page of the extension."""

        def describe_url(url):
            if "/warning.html" not in url:
                return url
            warning = json.loads(urllib.parse.unquote(url.split("#", 1)[1]))
            return f"warning:{warning['verdict']['status']}:{warning['url']}"

        return {
            target["targetId"]: describe_url(target["url"])
            for target in self.list_targets()
            if target["type"] == "page" and target["url"] != "about:blank"
        }

    def has_warning(self, status=""):
        return any(text.startswith(f"warning:{status}") for text in self.describe_tabs().values())

    def close_tabs(self):
        for tab_id in self.describe_tabs():
            self.call_method("Target.closeTarget", targetId=tab_id)

    def close_browser(self):
        self.call_method("Browser.close")
        self.process.wait(30)

    def click_link(self, page_url, link_url, attributes="", setup_script=None):
        """Opens page_url in a new tab, runs setup_script there, and clicks a link to link_url. Returns the tab ID."""
        tab_id = self.open_tab(page_url)
        time.sleep(0.7)
        assert wait_until(
            lambda: self.evaluate_script(tab_id, "location.href !== 'about:blank' && !!document.body"), 10
        ), f"{page_url} did not load"
        if setup_script:
            self.evaluate_script(tab_id, setup_script)
        self.evaluate_script(
            tab_id,
            f"document.body.innerHTML = `<a href='{link_url}' {attributes}>Link</a>`; document.links[0].click()",
            has_gesture=True,
        )
        return tab_id

    def take_downloads(self):
        """Returns the names of the downloaded files, and removes the files."""
        names = os.listdir(self.download_directory)
        for name in names:
            os.remove(f"{self.download_directory}/{name}")
        return names


def create_standard_response(host, path):
    """`?to=URL` redirects, `?stop` aborts its own loading, and a path that ends in .txt is a download."""
    if "?to=" in path:
        return 302, {"location": path.split("?to=", 1)[1]}, ""
    if path.endswith("?stop"):
        return 200, {}, "<h1>Page</h1><script>stop()</script>"
    if path.endswith(".txt"):
        return 200, {"content-disposition": "attachment", "content-type": "text/plain"}, "payload"


class DelayedVerdictTest:
    """A browser whose agent is stopped until `wait_for_verdict`, so that every page runs before its verdict."""

    def __init__(self, directory, entries, browser_options=()):
        cluster = Cluster(directory, entries)
        PageServer(create_standard_response)
        self.browser = Browser(directory, cluster, options=browser_options)
        nodes = json.loads(cluster.run_command("cluster", "status", "--json").stdout)["nodes"]
        self.agent_pid = next(node["pid"] for node in nodes if node["name"] == "agent")
        os.kill(self.agent_pid, signal.SIGSTOP)

    def run_script(self, tab_id, script):
        return self.browser.evaluate_script(tab_id, script, has_gesture=True)

    def find_tabs(self, url):
        return [tab_id for tab_id, text in self.browser.describe_tabs().items() if text.startswith(url)]

    def wait_for_tab(self, url):
        tab_ids = wait_until(lambda: self.find_tabs(url), 15)
        assert tab_ids, f"no tab has {url}"
        script = f"location.href.startsWith('{url}') && document.readyState == 'complete'"
        assert wait_until(lambda: self.browser.evaluate_script(tab_ids[0], script), 15), f"{url} did not load"
        return tab_ids[0]

    def open_page(self, url):
        self.browser.open_tab(url)
        return self.wait_for_tab(url)

    def open_window(self, opener_tab_id, url):
        self.run_script(opener_tab_id, f"void open('{url}')")
        return self.wait_for_tab(url)

    def open_empty_window(self, opener_tab_id, name, is_named_later=False):
        def list_tab_ids():
            return {target["targetId"] for target in self.browser.list_targets() if target["type"] == "page"}

        earlier_ids = list_tab_ids()
        self.run_script(opener_tab_id, f"void open('', '{'' if is_named_later else name}')")
        tab_ids = wait_until(lambda: list_tab_ids() - earlier_ids, 15)
        assert tab_ids, "no window was opened"
        assert self.run_script(tab_ids.pop(), f"window.name = '{name}'") == name

    def add_frame(self, tab_id, url):
        frame = f"Object.assign(document.createElement('iframe'), {{src: '{url}', onload}})"
        self.run_script(tab_id, f"new Promise((onload) => document.body.append({frame})).then(() => {{}})")

    def list_downloads(self):
        return os.listdir(self.browser.download_directory)

    def wait_for_download(self, name):
        assert wait_until(lambda: self.list_downloads() == [name], 15), f"{name} was not downloaded"

    def wait_for_verdict(self):
        assert not self.browser.has_warning(), "a warning preceded the verdict"
        os.kill(self.agent_pid, signal.SIGCONT)
        assert wait_until(lambda: self.browser.has_warning("listed"), 30), "no warning"

    def observe_loss(self, find_items):
        """Returns whether the result of `find_items` becomes empty after the verdict. No event reports that it stays."""
        return bool(wait_until(lambda: not find_items(), 8))
