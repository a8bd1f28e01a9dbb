"""PRI8: behind a proxy or firewall that silently forgets idle TCP connections, a client on streams must still get answers.

Trigger: UDP is blocked, and the proxy discards the data of a tunnel that has been idle for 7 s, at a tick of 20 s.
Expected: the client loses a slot or two, and then connects just before each request, or keeps the connection alive.
Observed: it reconnects 8 s after each lost request, so that the new stream is forgotten before its first request, for ever.
With --control the proxy closes such a tunnel.
"""

import selectors
import socket
import socketserver
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.network import fetch_status, set_firewall_rules
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, start_thread, wait_or_fail

TICK_SECONDS, IDLE_SECONDS = get_option("tick-seconds", 20), get_option("idle-seconds", 7)


class ProxyHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        host, port = self.rfile.readline().split()[1].decode().rsplit(":", 1)
        while self.rfile.readline().strip():
            pass
        with socket.create_connection((host, int(port))) as upstream, selectors.DefaultSelector() as selector:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            selector.register(upstream, selectors.EVENT_READ, self.connection)
            selector.register(self.connection, selectors.EVENT_READ, upstream)
            while events := selector.select(IDLE_SECONDS):
                for key, _ in events:
                    if not (data := key.fileobj.recv(65536)):
                        return
                    key.data.sendall(data)
            while not IS_CONTROL and self.connection.recv(65536):
                pass


def test_idle_timeout() -> bool:
    cluster = start_fleet("--pool-workers 1 --parity-shards 0", tick_ms=TICK_SECONDS * 1000)
    set_firewall_rules("ip saddr 127.0.1.1 meta l4proto udp drop")
    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 3128), ProxyHandler)
    proxy.daemon_threads, proxy.handle_error = True, lambda *_: None
    start_thread(proxy.serve_forever)
    fields = {"bind_address": "127.0.1.1:0", "proxy": "http://127.0.0.1:3128", "management_address": "127.0.0.1:9000"}
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], **fields)
    wait_or_fail(agent.is_protected)
    time.sleep(3 * TICK_SECONDS + 12)
    details = fetch_status("127.0.0.1:9000")["details"]
    print_log(details["slots"], details["protection"])
    return details["slots"]["lost"] >= 3


run_scenario(test_idle_timeout)
