"""B1, AGE6: the response to a Safe Browsing request must be about the URLs of that request.

Trigger: HTTP/1.1 pipelining. Two short v5 requests for listed URLs precede one whose request line exceeds 64 KiB.
Expected: the second response reports its listed URL. Observed: it is a 200 without threats, the answer to the third request.
With --control the third request has 50 URLs of 1,000 instead of 1,400 bytes, and so stays below 64 KiB.
"""

import json
import socket
import time
import urllib.parse

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail


def encode_request(urls: list[str]) -> bytes:
    query = urllib.parse.urlencode([("urls", url) for url in urls])
    return f"GET /v5/urls:search?alt=json&{query} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode()


def read_response(reader) -> tuple[int, dict]:
    status = int(reader.readline().split()[1])
    headers = dict(line.lower().split(b":", 1) for line in iter(reader.readline, b"\r\n"))
    return status, json.loads(reader.read(int(headers[b"content-length"])) or "{}")


def test_pipelining() -> bool:
    cluster = start_fleet(tick_ms=1000)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], safe_browsing_address="127.0.0.1:983")
    wait_or_fail(agent.is_protected)
    wrong_count = 0
    for index in range(0, 6, 2):
        with socket.create_connection(("127.0.0.1", 983), 60) as connection, connection.makefile("rb") as reader:
            connection.sendall(b"".join(encode_request([f"http://listed-{index + step}.example/"]) for step in (0, 1)))
            time.sleep(0.1)
            connection.sendall(encode_request(["http://unlisted.test/?" + "a" * (1000 if IS_CONTROL else 1400)] * 50))
            read_response(reader)
            status, body = read_response(reader)
        print_log(f"listed-{index + 1}.example: {status} {body}")
        wrong_count += status == 200 and "threats" not in body
    return wrong_count > 0


run_scenario(test_pipelining)
