"""AVA2, AVA3: a relay before the frontends drops all sealed requests for one lease timeout, and afterwards only the first
sealed request after each handshake. The agent must get slots again. --control drops nothing after the outage."""

import selectors
import socket
import time

from harness.agent import wait_for_agents
from harness.load import LookupCluster
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, start_thread, wait_until

SEALED_FLAG, RESPONSE_TRAILER = 1, 4
relay_state = {"mode": "pass", "dropped_count": 0, "passed_count": 0}


def move_frontends(cluster):
    for name in cluster.get_names("frontend"):
        path = f"cluster/nodes/{name}/config.toml"
        text = open(path).read()
        open(path, "w").write('public_bind_ip = "127.0.0.2"\n' + text)


def run_dropping_relay(ports):
    selector, new_sessions, client_addresses = selectors.DefaultSelector(), set(), {}
    for port in ports:
        outer, inner = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        outer.bind(("127.0.0.1", port))
        inner.bind(("127.0.0.1", 0))
        selector.register(outer, selectors.EVENT_READ, (port, inner, True))
        selector.register(inner, selectors.EVENT_READ, (port, outer, False))
    while True:
        for key, _ in selector.select():
            (port, other_socket, is_request), (datagram, source) = key.data, key.fileobj.recvfrom(65536)
            if not is_request:
                if datagram[0] >> 2 & 7 == RESPONSE_TRAILER and not datagram[0] & SEALED_FLAG:
                    new_sessions.add(port)
                other_socket.sendto(datagram, client_addresses[port])
                continue
            client_addresses[port] = source
            if datagram[0] & SEALED_FLAG:
                is_first = port in new_sessions
                new_sessions.discard(port)
                if relay_state["mode"] == "all" or relay_state["mode"] == "first" and is_first:
                    relay_state["dropped_count"] += 1
                    continue
            relay_state["passed_count"] += 1
            other_socket.sendto(datagram, ("127.0.0.2", port))


def test_first_request():
    cluster = LookupCluster(
        f"--profile fleet --tick-ms {get_option('tick-ms', 6500)} --clients 1000 --synthetic 100", move_frontends
    )
    start_thread(run_dropping_relay, cluster.get_ports("frontend", 0))
    agent = cluster.add_agent()
    wait_for_agents([agent], 30)
    relay_state["mode"] = "all"
    time.sleep(get_option("outage-ticks", 11) * cluster.tick_seconds)
    relay_state.update(mode="pass" if IS_CONTROL else "first", dropped_count=0, passed_count=0)
    verified_count, start_time = agent.count_verified_slots(), time.time()
    has_recovered = wait_until(lambda: agent.count_verified_slots() > verified_count, 20 * cluster.tick_seconds)
    print_log(
        f"has_recovered={has_recovered} after {time.time() - start_time:.0f} s; {agent.get_protection()}; relay: {relay_state}"
    )
    return not has_recovered


run_scenario(test_first_request)
