"""AGE5, OPS9, bug 3215: the agent serves HTTPS with a key that every user can read, and so can use to answer in its place.

`cat key.pem ca.pem >agent.pem` gives the file mode 0644. With --control it has mode 0600.
"""

import os

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, HarnessError, require, run_scenario


def test_mode() -> bool:
    cluster = start_fleet()
    run_shell("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=blindlist -keyout key.pem -out ca.pem")
    run_shell(f"cat key.pem ca.pem >agent.pem && chmod {600 if IS_CONTROL else 644} agent.pem")
    config = f'safe_browsing_address = "127.0.0.1:9443"\nsafe_browsing_certificate_file = "{os.getcwd()}/agent.pem"'
    try:
        Agent("agent", cluster.client_file, [cluster.filter_directory], config)
    except HarnessError as error:
        require(not IS_CONTROL and "has mode 0644; expected 0600" in str(error), error)
        return False
    return not IS_CONTROL


run_scenario(test_mode)
