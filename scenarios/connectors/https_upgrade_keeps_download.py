"""CLI18: a listed file at an http:// URL stays on disk if its server also has HTTPS, to which Chromium by default upgrades the request.

Hosts under .test are exempt from the upgrade, so this script maps *.example.com to loopback. --control opens the https:// URL.
"""

import http.server
import ssl
import subprocess
import threading
import time

from common import IS_CONTROL, Browser, Cluster, PageServer, create_standard_response, run_isolated, wait_until


def start_tls_server(directory):
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=test",
            "-keyout",
            f"{directory}/key.pem",
            "-out",
            f"{directory}/certificate.pem",
        ],
        check=True,
        capture_output=True,
    )

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, headers, body = create_standard_response(self.headers["host"], self.path) or (
                200,
                {"content-type": "text/html"},
                "<h1>Page</h1>",
            )
            self.send_response(status)
            for name, value in (headers | {"content-length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *arguments):
            pass

    context, server = (
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
        http.server.ThreadingHTTPServer(("127.0.0.1", 443), Handler),
    )
    context.load_cert_chain(f"{directory}/certificate.pem", f"{directory}/key.pem")
    server.socket, server.handle_error = (
        context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False),
        lambda *arguments: None,
    )
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run_test(directory):
    trial_count, failure_count = 4, 0
    cluster = Cluster(
        directory,
        [f"listed{index}.example.com/" for index in range(trial_count)],
        ["--profile", "fleet", "--tick-ms", "4000", "--clients", "20", "--worker-threads", "1"],
    )
    PageServer(create_standard_response)
    start_tls_server(directory)
    browser = Browser(
        directory,
        cluster,
        options=[
            "--ignore-certificate-errors",
            "--host-resolver-rules=MAP *.example.com 127.0.0.1, MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ],
    )
    for index in range(trial_count):
        url, is_typed = f"{'https' if IS_CONTROL else 'http'}://listed{index}.example.com/payload.txt", index % 2 == 0
        # The next record arrives one tick after this result.
        assert cluster.run_command("check", url).returncode == 1
        if is_typed:
            browser.open_tab(url)
        else:
            browser.click_link("http://unlisted.test/", url)
        assert wait_until(lambda: browser.has_warning("listed"), 20), browser.describe_tabs()
        time.sleep(3)
        tabs, file_names = list(browser.describe_tabs().values()), browser.take_downloads()
        print(f"trial {index}: is_typed {is_typed}, tabs {tabs}, files {file_names}")
        failure_count += "payload.txt" in file_names
        browser.close_tabs()
    print(f"{failure_count} of {trial_count} listed downloads stayed on disk")
    return failure_count > 0


run_isolated(run_test)
