"""A mirror of the prefilter files that records its requests, and can fail or be slow."""

import http.server
import threading
import time
from pathlib import Path

from harness.network import JsonObject
from harness.processes import StrPath


class Mirror(http.server.ThreadingHTTPServer):
    """An HTTP/1.1 server for the files of `directory`. If `error_status` is set, every request gets that status."""

    def __init__(self, directory: StrPath, port: int) -> None:
        super().__init__(("127.0.0.1", port), MirrorHandler)
        self.directory, self.url = directory, f"http://127.0.0.1:{port}"
        self.error_status: int | None = None
        self.retry_after: int | None = None
        self.bytes_per_second: float | None = None
        self.requests: list[JsonObject] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request: object, client_address: object) -> None:
        """Clients reset their connections."""


class MirrorHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Mirror

    def do_GET(self) -> None:
        mirror = self.server
        path, header = Path(f"{mirror.directory}{self.path}"), self.headers.get("Range")
        status = mirror.error_status or (200 if path.is_file() else 404)
        body = path.read_bytes() if status == 200 else b""
        size = len(body)
        if status == 200 and header:
            first, last = map(int, header.removeprefix("bytes=").split("-"))
            status, body = 206, body[first : last + 1]
        request: JsonObject = {
            "time": time.monotonic(),
            "path": self.path,
            "range": header,
            "status": status,
            "port": self.client_address[1],
            "sent_size": 0,
        }
        mirror.requests.append(request)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        if status == 206:
            self.send_header("Content-Range", f"bytes {first}-{last}/{size}")
        if mirror.error_status and mirror.retry_after:
            self.send_header("Retry-After", str(mirror.retry_after))
        self.end_headers()
        try:
            for offset in range(0, len(body), 4096):
                request["sent_size"] += self.wfile.write(body[offset : offset + 4096])
                time.sleep(4096 / mirror.bytes_per_second if mirror.bytes_per_second else 0)
        except OSError:
            self.close_connection = True

    def log_message(self, format: str, *arguments: object) -> None:
        pass
