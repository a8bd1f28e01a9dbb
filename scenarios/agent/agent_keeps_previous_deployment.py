"""CLI5, CLI17: an agent whose client file names another deployment answers from it, with the same process and port.

This script passes the Safe Browsing socket as systemd does. --control restarts the agent instead.
"""

import json
import socket
import subprocess
import urllib.request

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, ignore_os_errors, print_log, run_scenario, wait_until


def is_listed(url: str) -> bool:
    with urllib.request.urlopen(f"http://127.0.0.1:9830/v5/urls:search?alt=json&urls={url}", timeout=20) as response:
        return bool(json.load(response).get("threats"))


def test_adoption() -> bool:
    old = start_fleet(directory="old")
    new = start_fleet(directory="new", base_port=15000)
    new.publish_urls(["only-new.test"])
    agent = Agent("agent", old.client_file, [old.filter_directory])
    listener = socket.create_server(("127.0.0.1", 9830))

    def restart_agent() -> None:
        agent.stop_process()
        script = 'LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<&0 </dev/null'
        command = ["bash", "-c", script, "_", *agent.get_command()]
        agent.process = subprocess.Popen(command, stdin=listener)

    restart_agent()
    assert wait_until(ignore_os_errors(lambda: is_listed("listed-1.example") and not is_listed("only-new.test")), 30)
    has_adopted = True
    for cluster in [new, old]:
        agent.reload_config(cluster.client_file, [cluster.filter_directory])
        if IS_CONTROL:
            restart_agent()
        expected = cluster is new
        has_adopted &= bool(wait_until(ignore_os_errors(lambda: is_listed("only-new.test") == expected), 30))
        print_log(f"has_adopted={has_adopted}", agent.get_status())
    return not has_adopted or agent.process.poll() is not None


run_scenario(test_adoption)
