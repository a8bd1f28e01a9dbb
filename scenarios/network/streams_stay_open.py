"""AVA11: a client closes its streams when UDP works again. --control blocks UDP once instead of twice."""

from harness.agent import wait_for_agents
from harness.load import LookupCluster
from harness.network import set_firewall_rules
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_streams():
    agent = LookupCluster("--profile fleet --tick-ms 500 --clients 50 --synthetic 100").add_agent()
    wait_for_agents([agent], 30)
    for index in range(1 if IS_CONTROL else 2):
        set_firewall_rules(f"udp sport {agent.port} drop")
        assert wait_until(lambda: agent.get_details().get("stream_count") == 4, 20)
        set_firewall_rules()
        has_closed = wait_until(lambda: agent.get_details().get("stream_count") == 0, 30)
        print_log(f"UDP outage {index + 1}: the streams have closed within 60 ticks: {has_closed}")
    return not has_closed


run_scenario(test_streams)
