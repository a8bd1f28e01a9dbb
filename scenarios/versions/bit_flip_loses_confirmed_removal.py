"""DUR8, PUB1, PUB11: one flipped bit in the publisher's table makes a confirmed removal have no effect, permanently.

    bit_flip_loses_confirmed_removal.py [delete|publish|feed] [--control]

The bit is in the hash of the record that the operation removes. The publisher is then restarted, which repairs its memory.
"""

# variant: publish
# variant: feed
import hashlib
import json
import os
import re
import sys
import time
from pathlib import Path

from harness.processes import run_command
from harness.scenario import IS_CONTROL, HarnessError, print_log, run_scenario, wait_or_fail
from harness.store_cluster import StoreCluster

OPERATION = next((argument for argument in sys.argv[1:] if not argument.startswith("--")), "delete")
HOST, DETAIL = "false-positive.example", "the record to remove"


def flip_record_bit(pid):
    """Flips one hash bit of each whole 256-byte cell with the record, and returns the number of cells."""
    cell = (hashlib.sha256(f"{HOST}/".encode()).digest() + bytes([1, len(DETAIL)]) + DETAIL.encode()).ljust(256, b"\0")
    cell_count = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for fields in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(text, 16) for text in fields[0].split("-"))
            if fields[1].startswith("rw") and end - start < 1 << 29:
                for match in re.finditer(re.escape(cell), os.pread(memory.fileno(), end - start, start)):
                    os.pwrite(memory.fileno(), bytes([cell[20] ^ (not IS_CONTROL)]), start + match.start() + 20)
                    cell_count += 1
    return cell_count


def write_list(path, has_host):
    details = {f"listed-{index}.example": "other" for index in range(200)} | ({HOST: DETAIL} if has_host else {})
    path.with_name(".list").write_text(
        "".join(
            json.dumps({"url": host, "threat_type": "malware", "detail": detail}) + "\n"
            for host, detail in sorted(details.items())
        )
    )
    path.with_name(".list").replace(path)


def check_removal():
    Path("feeds").mkdir()
    list_path = Path("feeds") / "list.jsonl"
    write_list(list_path, True)
    feed_options = ["--feed-directory", Path("feeds"), "--set", "generation.publish_interval_ms=2000"] * (
        OPERATION == "feed"
    )
    cluster = StoreCluster(
        options=["--profile", "fleet", "--tick-ms", 500, "--clients", 4, *feed_options], max_records=100000
    )
    config = ["--config", cluster.get_config_path("publisher-0")]

    def restart_publisher():
        cluster.kill_nodes("publisher-0")
        cluster.start_node("publisher-0")
        cluster.wait_until_ready(["publisher-0"])

    cluster.start_nodes()
    wait_or_fail(lambda: cluster.get_status("publisher-0"), 30, "publisher-0 does not respond")
    if OPERATION != "feed":
        run_command("blindlist", "publish", *config, list_path)
    cluster.wait_until_ready()
    wait_or_fail(lambda: cluster.check_hosts(HOST)[0]["status"] == "listed", 30, f"{HOST} is not listed")
    # After a start, the periodic verification begins with the first part, and rarely reaches the record within seconds.
    restart_publisher()
    with cluster.pause_node("publisher-0"):
        cell_count = flip_record_bit(cluster.processes["publisher-0"].pid)
    if not cell_count:
        raise HarnessError("the record is not in the memory of publisher-0")
    write_list(list_path, False)

    def remove_record():
        if OPERATION == "delete":
            return f"version {cluster.publish_records({HOST: None})}"
        if OPERATION == "feed":
            time.sleep(10)
            return run_command("blindlist", "feeds", "status", *config).stdout
        return run_command("blindlist", "publish", *config, list_path).stdout

    try:
        output = remove_record()
    except HarnessError as error:
        if "memory was corrupt" not in str(error):
            raise
        restart_publisher()
        output = remove_record()
    print_log(f"cell_count={cell_count}; {OPERATION} exited with 0: {output[:300]}")
    restart_publisher()
    time.sleep(6 * (OPERATION == "feed"))
    version = cluster.publish_records({"later.example": "later"})
    wait_or_fail(lambda: cluster.get_version("agent") >= version, 30, f"the agent does not reach version {version}")
    answer = cluster.check_hosts(HOST)[0]
    print_log(f"answer: {answer}")
    if answer["status"] == "refused":
        raise HarnessError("the check was refused")
    if answer["status"] == "listed":
        return f"{HOST} is listed in version {answer['version']}, after its removal was confirmed"


run_scenario(check_removal, 170)
