"""PRI8, RES3, bug 3200: after `resize --max-depth`, which lengthens every request, each agent on streams panics.

Agents on streams, on UDP and without links run during the change, and one on streams starts after it.
--change=tick-ms or --change=stripes changes that value instead. --control leaves out the change.
"""

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.network import set_firewall_rules
from harness.scenario import IS_CONTROL, get_option, ignore_os_errors, print_log, run_scenario, wait_or_fail, wait_until


def is_answering(agent: Agent, url: str) -> bool:
    def has_answer() -> bool:
        result = agent.check_url(url)
        return bool(result.get("suspected") if agent.name == "without-links" else result["status"] == "listed")

    wait_until(lambda: agent.process.poll() is not None or ignore_os_errors(has_answer)(), 90)
    has_answered = bool(ignore_os_errors(has_answer)())
    print_log(f"{agent.name}: {has_answered=} exit_status={agent.process.poll()}")
    return has_answered


def test_streams() -> bool:
    cluster = start_fleet(tick_ms=2000)
    set_firewall_rules("ip saddr 127.0.1.1 meta l4proto udp drop")

    def start_agent(name: str, address: str, extra_config: str = "") -> Agent:
        return Agent(name, cluster.client_file, [cluster.filter_directory], extra_config, bind_address=f"{address}:0")

    agents = [start_agent("stream", "127.0.1.1"), start_agent("udp", "127.0.1.2")]
    agents.append(start_agent("without-links", "127.0.1.2", "disable_links = true"))
    wait_or_fail(lambda: all(is_answering(agent, "listed-1.example") for agent in agents), 1, "an agent has no answer")
    wait_or_fail(lambda: "using a stream" in agents[0].read_log(), 1, "the agent uses no stream")
    if not IS_CONTROL:
        profile, name = cluster.get_details("a-frontend-0")["link_profile"], get_option("change", "max-depth")
        values = {"max-depth": profile["max_depth"] + 1, "tick-ms": 3000, "stripes": 5 - profile["stripe_count"]}
        cluster.run_command("resize", f"--{name}", values[name], timeout_seconds=200)
    agents.append(start_agent("new-stream", "127.0.1.1"))
    return not all(is_answering(agent, "listed-2.example") for agent in agents)


run_scenario(test_streams)
