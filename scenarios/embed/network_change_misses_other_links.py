"""PRI9: after blindlist_notify_network_change, no link keeps its port, session and lease.

During a move to another generation the client has two sets of links, and only the set that answers checks is renewed.
--control reports the change while no move is in progress.
"""

import os
import time

from common import IS_CONTROL, Client, Cluster, capture_request_ports, print_log, run_test, wait_until

PORTS = range(14000, 15100)


def find_surviving_ports(client, phase):
    before = capture_request_ports(PORTS, 3)
    client.call_function("notify_network_change")
    time.sleep(1)
    after = capture_request_ports(PORTS, 3)
    assert before and after
    print_log(f"{phase}: datagrams by source port before={before} after={after}")
    return before.keys() & after.keys()


def test_network_change(directory):
    old = Cluster(f"{directory}/g1")
    new = Cluster(f"{directory}/g2", "--set generation.number=2", base_port=15000)
    os.symlink(old.filter_directory, f"{directory}/mirror-1")
    client = Client(old.client_file, [f"{directory}/mirror-{{generation}}"], f"{directory}/state")
    new.publish_update(["only-in-generation-2.test"])
    assert wait_until(client.is_protected, 30)
    if IS_CONTROL:
        return bool(find_surviving_ports(client, "no move"))
    client.update_config(new.client_file)
    time.sleep(3)
    surviving_ports = find_surviving_ports(client, "the new generation waits for its prefilter")
    os.symlink(new.filter_directory, f"{directory}/mirror-2")
    assert wait_until(lambda: client.check_url("only-in-generation-2.test")["verdict"] == "listed", 30)
    surviving_ports |= find_surviving_ports(client, "the old generation finishes its checks")
    print_log(f"surviving_ports={surviving_ports}")
    return bool(surviving_ports)


run_test(test_network_change)
