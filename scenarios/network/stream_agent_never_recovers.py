# variant: --start
# variant: --network
"""AVA2, AVA11: on a network that blocks UDP, an agent never recovers from an outage of four ticks.

An agent on UDP has the same trigger. The tick must exceed 6 s; TICK_MS replaces the default of 8,000.

    (default)    The frontends of operator a are down for four ticks.
    --network    The agents' network is down for four ticks.
    --start      The agents start behind a captive portal, which opens after 70 s.
    --control    Leaves out the trigger.
"""

import os
import sys
import time

from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, run_scenario

RECOVERY_TICK_COUNT = 15


def test_scenario():
    deployment = Deployment(f"--clients 100 --tick-ms {os.environ.get('TICK_MS', 8000)}")
    tick = deployment.tick_seconds
    is_starting = "--start" in sys.argv and not IS_CONTROL
    deployment.set_rules("portal", ["ip saddr 10.78.0.0/16 ip daddr 10.77.0.0/16 drop"] * is_starting)
    agents = [deployment.add_agent("udp", "idle"), deployment.add_agent("tcp", "idle", uses_streams=True)]
    assert is_starting or deployment.wait_for_agents(20 + 2 * tick), "the agents are not protected"

    def get_details(agent):
        return deployment.get_status(agent.name)["details"]

    if is_starting:
        time.sleep(70)
        deployment.set_rules("portal", [])
    elif not IS_CONTROL:
        kind, names = (
            ("cut", ["udp", "tcp"]) if "--network" in sys.argv else ("kill", deployment.get_names("a-frontend"))
        )
        deployment.inject_fault(kind, names, 4 * tick)
        assert deployment.wait_for_nodes(30), "the nodes are not ready"
    start_time, start_counts, recovery_seconds = (
        time.time(),
        [get_details(agent)["slots"]["on_time"] for agent in agents],
        {},
    )
    while len(recovery_seconds) < 2 and time.time() < start_time + RECOVERY_TICK_COUNT * tick:
        for agent, start_count in zip(agents, start_counts, strict=False):
            if get_details(agent)["slots"]["on_time"] > start_count:
                recovery_seconds.setdefault(agent.name, round(time.time() - start_time))
        time.sleep(0.5)
    assert "udp" in recovery_seconds, "the agent on UDP has not recovered either"
    result = agents[1].check_url("http://listed-7.test/")
    print(
        f"seconds until a verified slot: {recovery_seconds}; the agent on streams after {time.time() - start_time:.0f} s:",
        get_details(agents[1])["protection"],
        result.get("code", result["status"]),
    )
    print("streams that it has opened:", open("tcp/log").read().count("using a stream"))
    return "tcp" not in recovery_seconds


run_scenario(test_scenario)
