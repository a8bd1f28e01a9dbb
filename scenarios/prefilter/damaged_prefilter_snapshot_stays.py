"""DUR5, AVA2: the publisher does not notice a damaged snapshot in filter_directory, so no new client gets a prefilter.

--control deletes the file instead, which the publisher repairs with its next version.
"""

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_or_fail, wait_until
from harness.store_cluster import StoreCluster


def check_repair():
    # The scrub of the publisher's files runs every 5 s.
    cluster = StoreCluster(
        ["generation.min_version_interval_ms=200"], ["--profile", "fleet", "--tick-ms", 500, "--clients", 4]
    )
    cluster.start_with_list([name for name in cluster.nodes if name != "agent"])
    path = wait_or_fail(lambda: list((cluster.directory / "filters").glob("*.snapshot")), 10, "no snapshot")[0]
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.unlink() if IS_CONTROL else path.write_bytes(contents)
    cluster.kill_nodes("publisher-0")
    cluster.start_node("publisher-0")
    cluster.wait_until_ready()
    for index in range(20):
        version = cluster.publish_records({f"new-{index}.example": "new"})
    cluster.start_node("agent")

    def get_details():
        return cluster.get_details("agent")

    is_protected = wait_until(lambda: get_details().get("protection", {}).get("state") == "protected", 25)
    replica = cluster.get_status("publisher-0")["details"]["replica"]
    print_log(
        f"publisher-0: is_ready={cluster.is_ready('publisher-0')} damaged_file_count={replica['damaged_file_count']} disk_error_count={replica['disk_error_count']}"
    )
    print_log(f"agent: {get_details()}")
    print_log(f"checks: {cluster.check_hosts('http://www.initial-1.example/a/b/c.html')}")
    return (
        None
        if is_protected
        else f"a new client is not protected at version {version}, 20 versions after the damage to {path.name}"
    )


run_scenario(check_repair, 170)
