"""AVA11, PRE7: streams and downloads use the system's proxy for an address that a CIDR range in NO_PROXY excludes.

UDP is blocked, and nothing listens at the proxy's port. --control names the address itself.
"""

import os

from common import IS_CONTROL, Agent, Cluster, Mirror, print_log, run_command, run_test, wait_until


def test_range(directory: str) -> bool:
    cluster = Cluster(f"{directory}/cluster")
    rules = "table inet test { chain input { type filter hook input priority 0; udp sport 8001 drop; }; }\n"
    run_command("nft", "-f", "-", input_text=rules)
    os.environ.update(HTTPS_PROXY="http://127.0.0.1:3128", NO_PROXY="127.0.0.1" if IS_CONTROL else "127.0.0.0/8")
    sources = [Mirror(cluster.filter_directory, 8080).url]
    agent = Agent(f"{directory}/agent", cluster.client_file, sources, 'bind_address = "127.0.0.1:8001"')
    is_protected = wait_until(agent.is_protected, 30)
    print_log(agent.get_status(), agent.read_log())
    return not (is_protected and agent.check_url("listed-1.example")["status"] == "listed")


run_test(test_range)
