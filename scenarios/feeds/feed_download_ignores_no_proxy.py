# variant: --domain
# variant: --invalid
"""PUB12 (docs/publisher.md#downloads): feed downloads follow the proxy variables, as the client's downloads do.

Trigger: the publisher has HTTP_PROXY and NO_PROXY=127.0.0.0/8, and its feed is at 127.0.0.2. With --domain NO_PROXY is
corp.test, and the feed is at feeds.corp.test. With --invalid HTTP_PROXY has a password with an unescaped space, and no NO_PROXY.
Expected: the request goes to the feed's server. With --invalid no request is sent, and the feed has a fault.
The bug: the proxy receives the request with the URL's token, and the feed is `unreachable`. With --invalid the publisher
bypasses the proxy without a fault.
Control: NO_PROXY names the exact host.
"""

import sys
from pathlib import Path

from harness.feed_cluster import FeedCluster
from harness.processes import run_shell
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario, wait_or_fail
from harness.scripted_server import ScriptedServer, write_settings


def test_scenario() -> tuple[bool, str]:
    hosts, is_invalid = create_hosts("a", 10), "--invalid" in sys.argv and not IS_CONTROL
    server = ScriptedServer(8080, lambda handler: handler.send_body(encode_lines(hosts)), "127.0.0.2")
    proxy = ScriptedServer(3128, lambda handler: handler.send_body(b"", status=403))
    Path("hosts").write_text("127.0.0.1 localhost\n127.0.0.2 feeds.corp.test\n")
    run_shell("mount --bind hosts /etc/hosts")
    host, no_proxy = ("feeds.corp.test", "corp.test") if "--domain" in sys.argv else ("127.0.0.2", "127.0.0.0/8")
    cluster = FeedCluster()
    cluster.start_cluster()
    cluster.stop_publisher()
    cluster.environments["publisher-0"] = (
        {"HTTP_PROXY": "http://user:pass word@127.0.0.1:3128"}
        if is_invalid
        else {"HTTP_PROXY": proxy.url, "NO_PROXY": host if IS_CONTROL else no_proxy}
    )
    cluster.start_node("publisher-0")
    cluster.wait_until_ready()
    write_settings(cluster, {"feed": {"url": f"http://{host}:8080/feed.txt?key=token"}})
    wait_or_fail(lambda: cluster.count_listed(hosts) or "unreachable" in str(cluster.get_faults()))
    listed_count, faults = cluster.count_listed(hosts), cluster.get_faults()
    proxy_paths = set(proxy.paths)
    is_broken = bool(server.paths) if is_invalid else bool(proxy_paths) or listed_count < 10
    return is_broken, f"{listed_count} of 10 are listed; direct requests: {len(server.paths)}; {proxy_paths=} {faults=}"


run_scenario(test_scenario)
