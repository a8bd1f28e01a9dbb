"""ANS5: a URL is listed if the page that nginx or Apache serves for it is, and no exception for another directory clears it.

Trigger: generated paths with encoded and repeated slashes, backslashes, dot segments and question marks.
w.test/kit/ and w.test/page.html are listed. So is v.test/, except for v.test/allowed/.
--control generates only paths of plain segments.
"""

import itertools
import json
import os
import random
from pathlib import Path

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.network import fetch_text
from harness.processes import start_process
from harness.records import encode_lines
from harness.scenario import IS_CONTROL, ignore_os_errors, print_log, require, run_scenario, wait_or_fail

PAGES = ["kit/login.html", "page.html", "allowed/login.html", "allowed%2Flogin.html", "%61llowed/login.html"]
SEGMENTS = ["allowed", "x", "", "", "..", "..", "..", ".", "%2e%2e", "%252e%252e"]
SEGMENTS += ["a%5Cb", "..%5C", "a%252Fb", "a%3Fb", "a%23b"]
NGINX_CONFIG = """daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; server { listen 127.0.0.1:8000; root site; } }"""
APACHE_CONFIG = """LoadModule mpm_prefork_module /usr/lib/apache2/modules/mod_mpm_prefork.so
LoadModule authz_core_module /usr/lib/apache2/modules/mod_authz_core.so
ServerName localhost
PidFile apache.pid
ErrorLog apache.log
DocumentRoot site
"""
APACHE_SLASH_MODES = {8001: "Off", 8002: "On", 8003: "NoDecode"}


def start_servers() -> list[int]:
    """Returns their ports. The text of each page is its path."""
    for name in PAGES:
        Path("site", name).parent.mkdir(parents=True, exist_ok=True)
        Path("site", name).write_text(name)
    Path("nginx.conf").write_text(NGINX_CONFIG)
    start_process(["nginx", "-p", os.getcwd(), "-c", "nginx.conf", "-e", "stderr"], "nginx.log")
    # Apache serves as an unprivileged user.
    os.chmod(".", 0o755)
    hosts = [
        f"Listen 127.0.0.1:{port}\n<VirtualHost *:{port}>\nAllowEncodedSlashes {mode}\n</VirtualHost>\n"
        for port, mode in APACHE_SLASH_MODES.items()
    ]
    Path("apache.conf").write_text(APACHE_CONFIG + "".join(hosts))
    start_process(["apache2", "-X", "-d", os.getcwd(), "-f", "apache.conf"], "apache.log")
    ports = [8000, *APACHE_SLASH_MODES]
    wait_or_fail(
        ignore_os_errors(lambda: all(fetch_text(f"http://127.0.0.1:{port}/page.html") == "page.html" for port in ports))
    )
    return ports


def generate_paths(count: int) -> list[str]:
    """Returns paths that a browser sends unchanged."""
    generator = random.Random(1)
    paths = {"/" + page.replace("%", "%25") for page in PAGES if not IS_CONTROL or "%" not in page}
    while len(paths) < count and not IS_CONTROL:
        segments = generator.choices(SEGMENTS, k=generator.randint(0, 6))
        segments += generator.choice(PAGES).replace("%", "%25").split("/")
        path = "/" + "".join(segment + generator.choice(["/", "%2F"]) for segment in segments[:-1]) + segments[-1]
        if not {".", "..", "%2e%2e"} & set(path.split("/")) and not path.startswith("//"):
            paths.add(path)
    return sorted(paths)


def test_spellings() -> bool:
    ports = start_servers()
    cluster = start_fleet()
    cluster.publish_urls(["v.test/", "w.test/kit/", "w.test/page.html"])
    cluster.run_command("allow", "http://v.test/allowed/")
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    expected_statuses = {"v.test/": "listed", "v.test/allowed/login.html": "not_listed", "w.test/x/": "not_listed"}
    wait_or_fail(lambda: all(agent.check_url(url)["status"] == status for url, status in expected_statuses.items()))

    urls = set()
    for path, port in itertools.product(generate_paths(6000), ports):
        page = fetch_text(f"http://127.0.0.1:{port}{path}")
        if page in PAGES and not page.startswith("allowed/"):
            urls.add(f"http://v.test{path}")
        if page in PAGES[:2]:
            urls.add(f"http://w.test{path}")
    require(len(urls) >= (4 if IS_CONTROL else 1000), f"the servers serve only {len(urls)} listed URLs")
    # One connection needs only one lookup for each entry.
    connection, reader = agent.connect_api()
    missed_urls = []
    for url in sorted(urls):
        connection.sendall(encode_lines([{"id": 1, "url": url}]))
        if next(event for event in map(json.loads, reader) if event["event"] == "result")["status"] != "listed":
            missed_urls.append(url)
    print_log(f"{len(missed_urls)} of {len(urls)} URLs of listed pages are not listed", missed_urls[:10])
    return bool(missed_urls)


run_scenario(test_spellings)
