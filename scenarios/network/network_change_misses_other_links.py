"""PRI9: after blindlist_notify_network_change, no link keeps its port, session and lease.

The change is reported before and after the client gets a configuration of another deployment, which it must refuse.
--control passes no configuration.
"""

import ctypes
import time

from harness.c_api import LIBRARY, Client
from harness.capture import capture_request_ports
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

PORTS = range(14000, 15100)
NEEDS_NEW_CLIENT = 8


def find_surviving_ports(client, phase):
    before = capture_request_ports(PORTS, 3)
    client.call_function("notify_network_change")
    time.sleep(1)
    after = capture_request_ports(PORTS, 3)
    assert before and after
    print_log(f"{phase}: datagrams by source port before={before} after={after}")
    return before.keys() & after.keys()


def test_network_change():
    old = start_fleet(directory="g1")
    new = start_fleet("--set generation.number=2", directory="g2", base_port=15000)
    client = Client(old.client_file, [old.filter_directory], "state")
    assert wait_until(client.is_protected, 30)
    surviving_ports = find_surviving_ports(client, "before the configuration")
    if not IS_CONTROL:
        config = open(new.client_file, "rb").read()
        assert LIBRARY.blindlist_update_config(client.handle, config, ctypes.c_size_t(len(config))) == NEEDS_NEW_CLIENT
        surviving_ports |= find_surviving_ports(client, "after the configuration")
    print_log(f"surviving_ports={surviving_ports}")
    return bool(surviving_ports)


run_scenario(test_network_change)
