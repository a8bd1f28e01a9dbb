# variant: --source=store
"""AVA2, OPS10: one flipped bit in one worker of the default erasure-coded cell refuses half of all slots, with no end.

--source=store flips one bit in the table of one store instead, while a worker with an empty disk refills. The store is
then restarted, and so is the worker, which loads the corrupt slice from its own files.
"""

import contextlib
import json
import os
import re
import time

from harness.agent import count_results, wait_for_agents
from harness.load import LookupCluster
from harness.network import get_cut_rules, set_firewall_rules
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until

DETAIL = "Q" * 200


def find_addresses(pid, pattern):
    addresses = []
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for fields in map(str.split, open(f"/proc/{pid}/maps")):
            start, end = (int(text, 16) for text in fields[0].split("-"))
            if fields[1].startswith("rw") and end - start < 1 << 28:
                with contextlib.suppress(OSError):
                    addresses += [
                        start + match.start()
                        for match in re.finditer(pattern, os.pread(memory.fileno(), end - start, start))
                    ]
    return addresses


def flip_bit(pid, address):
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), bytes([os.pread(memory.fileno(), 1, address)[0] ^ (not IS_CONTROL)]), address)


def test_scenario():
    open("list.jsonl", "w").writelines(
        json.dumps({"url": f"listed-{index}.example/", "threat_type": "malware", "detail": "x" if index else DETAIL})
        + "\n"
        for index in range(1000)
    )
    cluster = LookupCluster(
        "--list list.jsonl --max-records 2000 --tick-ms 200 --clients 2 --slots-per-tick 16 --backend portable"
    )
    agent, worker = cluster.add_agent(), "a-worker-0"
    wait_for_agents([agent], 30)

    def restart_node(name, erases_data=False):
        cluster.kill_nodes(name)
        if erases_data:
            run_shell(f"rm -f cluster/data/{name}/*")
        cluster.start_nodes(name)
        assert wait_until(lambda: cluster.is_ready(name), 30), f"{name} is not ready"

    def has_new_refusals():
        before = agent.get_slots()
        time.sleep(2)
        return (agent.get_slots() - before)["refused"] > 10

    if get_option("source", "worker") == "worker":
        # A slice stores one byte column of 8 rows as a word. A match in freed memory has no effect, and is reverted.
        candidates = [
            (name, address)
            for name in cluster.get_names("a-worker")
            for address in find_addresses(cluster.pids[name], rb"Q(?:[^Q]{7}Q){7}")[:2]
        ]
        assert candidates, "no worker has the record in its memory"
        for worker, address in candidates:
            flip_bit(cluster.pids[worker], address)
            if has_new_refusals():
                break
            flip_bit(cluster.pids[worker], address)
    else:
        # A worker takes the slice of the store whose chunk arrives first. The rules make that a-store-0 in every run.
        set_firewall_rules(*get_cut_rules(cluster.get_ports("a-store-[12]"), cluster.get_ports("a-worker-[25]")))
        # A store verifies this small table every 4 s, so an attempt may come too late.
        for worker in ["a-worker-2", "a-worker-5"] * 4:
            for address in find_addresses(cluster.pids["a-store-0"], b"\x01\xc8" + DETAIL.encode() + bytes(22)):
                flip_bit(cluster.pids["a-store-0"], address + 50)
            restart_node(worker, True)
            if has_new_refusals():
                break
        set_firewall_rules()
        restart_node("a-store-0")
        restart_node(worker)
    print_log(f"worker={worker}")
    for index in range(get_option("seconds", 30) // 10):
        assert cluster.publish_records({f"new-{index}.example/": "new"}), "publish failed"
        time.sleep(10)
    before = agent.get_slots()
    agent.start_checks(lambda index: f"http://www.listed-{index}.example/a/b.html", 0)
    time.sleep(15)
    slots = agent.get_slots() - before
    print_log(
        f"slots={dict(slots)} checks={count_results(agent.checks)} protection={agent.get_protection()} all_ready={cluster.is_ready(*cluster.nodes)} "
        f"excluded_workers={cluster.get_details('a-frontend-0')['excluded_workers']} table_mismatch_count={cluster.get_details(worker)['table_mismatch_count']}"
    )
    return slots["refused"] + slots["invalid"] > slots["sent"] / 10


run_scenario(test_scenario, 200 + get_option("seconds", 30))
