"""AVA11: on a network with only an HTTP proxy, streams must use the `http://` proxy of HTTPS_PROXY.

Case `password`: the password is `50%25off`, written `50%2525off` in the URL. The downloads authenticate; streams decode twice.
Case `socks`: ALL_PROXY also names a SOCKS proxy, as desktop proxy tools set it. HTTPS_PROXY is more specific.
The control has a password without a percent sign, and no ALL_PROXY.
"""

import base64
import functools
import http.server
import selectors
import socket
import socketserver
import threading
import urllib.parse

from harness.agent import HostAgent
from harness.cluster import start_placed_cluster
from harness.network import create_client_network
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


class Proxy(socketserver.ThreadingTCPServer):
    credentials: str
    requests: set[tuple[str, str | None]]


class ProxyHandler(socketserver.StreamRequestHandler):
    """Takes CONNECT requests and forwards plain ones, with Basic authentication."""

    server: Proxy

    def handle(self):
        head = b"".join(iter(lambda: self.rfile.readline().rstrip(b"\r\n") + b"\r\n", b"\r\n")).decode()
        if not head:
            return
        method, target, _ = head.split(" ", 2)
        values = [line.split()[-1] for line in head.splitlines() if line.lower().startswith("proxy-authorization:")]
        credentials = base64.b64decode(values[0]).decode(errors="replace") if values else None
        self.server.requests.add((method, credentials))
        if credentials != self.server.credentials:
            return self.wfile.write(b"HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n")
        url = urllib.parse.urlsplit(f"//{target}" if method == "CONNECT" else target)
        with socket.create_connection((url.hostname, url.port)) as upstream, selectors.DefaultSelector() as selector:
            if method == "CONNECT":
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            else:
                upstream.sendall(head.replace(target, url.path, 1).encode() + b"\r\n")
            selector.register(upstream, selectors.EVENT_READ, self.connection)
            selector.register(self.connection, selectors.EVENT_READ, upstream)
            while all(copy_bytes(key.fileobj, key.data) for key, _ in selector.select()):
                pass


def copy_bytes(source, destination):
    try:
        data = source.recv(65536)
        destination.sendall(data)
        return bool(data)
    except OSError:
        return False


def start_server(server):
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def run_case(name, index, password, has_socks_variable):
    create_client_network(name, index, families=())
    proxy = Proxy((f"10.9.{index}.1", 3128), ProxyHandler)
    proxy.credentials, proxy.requests = f"user:{password}", set()
    start_server(proxy)
    prefix = f"env HTTPS_PROXY=http://user:{urllib.parse.quote(password)}@10.9.{index}.1:3128"
    if has_socks_variable:
        # Only the streams are under test, so the prefilter comes from a directory.
        agent = HostAgent(name, name, f"{prefix} ALL_PROXY=socks5://10.9.{index}.1:1080")
    else:
        agent = HostAgent(name, name, prefix, filter_source="http://10.9.0.1:8080")
    is_answered = wait_until(lambda: agent.is_listed("listed-1.example"), 20)
    print_log(f"{name}: the proxy expects {proxy.credentials!r} and received {sorted(proxy.requests)}")
    print_log(f"{name}: {agent.describe_status()}; answered: {is_answered}")
    agent.print_log_tail(1)
    return is_answered


def has_bug():
    run_shell("ip address add 10.9.0.1/32 dev lo")
    start_placed_cluster("10.9.0.1")
    http.server.SimpleHTTPRequestHandler.log_message = lambda *_: None
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory="cluster/filters")
    start_server(http.server.ThreadingHTTPServer(("10.9.0.1", 8080), handler))
    return not all(
        [
            run_case("password", 1, "50@off" if IS_CONTROL else "50%25off", False),
            run_case("socks", 2, "secret", not IS_CONTROL),
        ]
    )


run_scenario(has_bug)
