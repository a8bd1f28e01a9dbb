"""An HTTP server for feed downloads, whose handler writes each response itself."""

import http.server
import json
from collections.abc import Callable, Mapping

from harness.feed_cluster import FeedCluster
from harness.scenario import start_thread


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "ScriptedServer"

    def do_GET(self) -> None:
        self.server.paths.append(self.path)
        self.close_connection = True
        self.server.handle_get(self)

    def send_body(self, body: bytes, headers: Mapping[str, str] | None = None, status: int = 200) -> None:
        """Sends a response with a Content-Length."""
        self.send_head({"Content-Length": str(len(body)), **(headers or {})}, status)
        self.wfile.write(body)

    def send_head(self, headers: Mapping[str, str], status: int = 200) -> None:
        self.send_response(status)
        for name, value in {"Connection": "close", **headers}.items():
            self.send_header(name, value)
        self.end_headers()

    def log_message(self, format: str, *arguments: object) -> None:
        pass


class ScriptedServer(http.server.ThreadingHTTPServer):
    def __init__(self, port: int, handle_get: Callable[[ScriptedHandler], None], host: str = "127.0.0.1") -> None:
        super().__init__((host, port), ScriptedHandler)
        self.url, self.handle_get = f"http://{host}:{port}", handle_get
        # That of each request.
        self.paths: list[str] = []
        start_thread(self.serve_forever)

    def handle_error(self, request: object, client_address: object) -> None:
        """Handlers reset their connections."""


def write_settings(cluster: FeedCluster, settings_by_feed: Mapping[str, Mapping[str, object]]) -> None:
    lines = []
    for name, settings in settings_by_feed.items():
        lines += [f"[{json.dumps(name)}]", *(f"{key} = {json.dumps(value)}" for key, value in settings.items())]
    cluster.write_feed("feeds.toml", lines)
