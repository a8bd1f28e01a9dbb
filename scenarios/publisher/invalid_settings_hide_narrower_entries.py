"""PUB13 (bug 1065): `allow HOST` fails while a narrower entry of a feed's present file stays listed.

Trigger: feeds.toml has a syntax error. Control: it is valid.
"""

from common import create_hosts, run_scenario


def run_test(cluster, is_control):
    cluster.write_feed("a.txt", ["http://shop.example/cart", *create_hosts("listed", 200)], wait=False)
    cluster.start_cluster()
    cluster.wait_for_poll()
    header = '["a.txt"]' if is_control else '["a.txt]'
    cluster.write_feed("feeds.toml", [header, 'threat_type = "phishing"'])
    result = cluster.log_command("allow", "shop.example", check=False)
    status = cluster.check_url("shop.example/cart")
    return result.returncode == 0 and status == "listed", f"allow exited with {result.returncode}; the URL is {status}"


run_scenario(run_test)
