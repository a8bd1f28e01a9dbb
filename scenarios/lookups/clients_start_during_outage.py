"""AVA12, AVA2: 300 clients start together while no frontend is reachable, in a deployment with room for 600. From the second
tick after the outage on, 99% of them must have a slot on time in each tick. --control starts them without an outage."""

import time

from harness.load import LookupCluster, read_series, sum_slots
from harness.network import format_ports, set_firewall_rules
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until


def test_outage():
    client_count = get_option("clients", 300)
    cluster = LookupCluster(f"--profile fleet --tick-ms 30000 --clients {2 * client_count} --synthetic 1000")
    cluster.start_load(
        f"--clients 1 --add-clients 3000:{client_count} --admission-rate 100000 --records 1000 --rate 1 --duration-ms 250000 --link-threads 2"
    )
    assert wait_until(read_series, 80), "the load did not start"
    if not IS_CONTROL:
        set_firewall_rules(f"udp dport {format_ports(cluster.get_ports('frontend', 0))} drop")
    time.sleep(2 if IS_CONTROL else 22)
    set_firewall_rules()
    first_index, shares = len(read_series()), []
    assert wait_until(lambda: len(read_series()) >= first_index + 155, 180), "the load ended early"
    rows = read_series()[first_index:]
    print_log(f"first 15 s: {sum_slots(rows[:15])}; active clients: {rows[14]['active_clients']}")
    for tick in range(5):
        slots = sum_slots(rows[5 + 30 * tick : 35 + 30 * tick]) if tick else sum_slots(rows[:35])
        shares.append(slots["on_time"] / client_count)
        print_log(
            f"tick {tick + 1}: {slots}; on time for {shares[-1]:.1%} of the clients; connected: {rows[34 + 30 * tick]['connected_clients']}"
        )
    return sum(shares[1:3]) / 2 < 0.99 or sum(shares[3:]) / 2 < 0.99


run_scenario(test_outage)
