"""PUB12: a feed's URL, and a token in it, stays on the publisher's host.

Trigger: feeds.toml has the tables [vendor] and [vendor.recent], each with a `url`. TOML nests the second in the first.
With --header it has one table with a `url` and the unsupported key `headers`, which holds the token.
Expected: the publisher refuses the table, and no operator receives the token.
The bug: it reports the feed as refused, but first saves the table's text in a version, so every store has the token.
Control: the second table is named ["vendor.recent"], with quotes.
"""

import sys

from harness.feed_cluster import FeedCluster
from harness.records import create_hosts, encode_lines
from harness.scenario import IS_CONTROL, run_scenario
from harness.scripted_server import ScriptedServer

TOKEN = "example-token-5f3a9c1e7b"


def test_scenario() -> tuple[bool, str]:
    cluster = FeedCluster()
    cluster.start_cluster()
    server = ScriptedServer(8080, lambda handler: handler.send_body(encode_lines(create_hosts("a", 10))))
    lines = ["[vendor]", f'url = "{server.url}/full.txt?key={TOKEN}"']
    if "--header" in sys.argv and not IS_CONTROL:
        lines += [f'headers = {{ Auth-Key = "{TOKEN}" }}']
    else:
        lines += [
            '["vendor.recent"]' if IS_CONTROL else "[vendor.recent]",
            f'url = "{server.url}/recent.txt?key={TOKEN}"',
        ]
    cluster.write_feed("feeds.toml", lines)
    cluster.wait_for_poll()
    cluster.get_faults()

    def has_token(name: str) -> bool:
        paths = filter(lambda path: path.is_file(), cluster.get_data_directory(name).rglob("*"))
        return any(TOKEN.encode() in path.read_bytes() for path in paths)

    names = list(filter(has_token, cluster.get_names("store")))
    return bool(names), f"the token is in the files of {names}"


run_scenario(test_scenario)
