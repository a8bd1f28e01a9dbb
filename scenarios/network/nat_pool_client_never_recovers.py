"""AVA2, AVA11: behind a NAT with a pool of addresses, one tick without an operator ends all lookups permanently.

The NAT's UDP timeout (4 s) is below the tick (9 s), as 20 s is below the 30 s of `fleet`, and each new mapping gets the next address
of its pool. The agent starts new links in each tick, and its checks are answered. Then its requests to operator A are dropped for one tick.
--control leaves out that loss.
"""

import os
import time

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.processes import run_command
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

TICK_SECONDS, UDP_TIMEOUT_SECONDS, AGENT_GROUP_ID = 9, 4, 4321
ADDRESS_POOL = ", ".join(f"{index} : 127.2.0.{index + 1}" for index in range(251))
NAT_RULES = f"""table ip pool {{
    chain translate {{
        type nat hook postrouting priority 100;
        meta skgid {AGENT_GROUP_ID} meta l4proto udp snat to numgen inc mod 251 map {{ {ADDRESS_POOL} }};
    }}
    chain loss {{ type filter hook output priority 0; }}
}}"""


def test_recovery() -> bool:
    cluster = start_fleet(tick_ms=TICK_SECONDS * 1000)
    run_command("nft", "-f", "-", input_text=NAT_RULES)
    for name in ["nf_conntrack_udp_timeout", "nf_conntrack_udp_timeout_stream"]:
        with open(f"/proc/sys/net/netfilter/{name}", "w") as file:
            file.write(str(UDP_TIMEOUT_SECONDS))
    frontends = [node for node in cluster.list_nodes("frontend") if node["operator"] == "a"]
    ports = ", ".join(node["address"].rpartition(":")[2] for node in frontends)
    os.setgid(AGENT_GROUP_ID)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory])
    os.setgid(0)
    assert wait_until(agent.is_protected, 30)
    for index in range(2):
        result = agent.check_url(f"listed-{index}.example")
        assert result["status"] == "listed", result
    print_log("two checks were answered behind the NAT")
    if not IS_CONTROL:
        # The next request follows one tick after the one that has just been answered.
        time.sleep(2)
        run_command("nft", f"add rule ip pool loss meta skgid {AGENT_GROUP_ID} udp dport {{ {ports} }} drop")
        time.sleep(TICK_SECONDS)
        run_command("nft", "flush chain ip pool loss")
    print_log("no datagram is dropped from now on")
    # The agent repeats the lookup in each tick, and refuses the check after ten.
    result = agent.check_url("listed-9.example")
    print_log(result, agent.get_status())
    return result["status"] != "listed"


run_scenario(test_recovery)
