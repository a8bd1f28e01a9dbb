# cpus: 4
"""AVA2: every process in one zone of `plan --zones 3` dies, at all three parties and with the planned number of clients.
99.9% of the slots must be on time from the second tick, and a new version must be saved.
The simulator's test `pool::zones` has the same fault with workers that are bound by their scan."""

import tomllib

from harness.load import LookupCluster, read_series, stop_load, sum_slots
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, get_option, print_log, run_scenario, wait_until

CLIENT_COUNT, DEADLINE_SECONDS = 1500, 3
TICK_SECONDS = get_option("tick-seconds", 5)


def test_zone_loss():
    run_shell(
        f"blindlist plan --zones 3 --clients {CLIENT_COUNT} --records 10000 --tick-ms {1000 * TICK_SECONDS} "
        "--machine-cpus 1 --scan-rate 1 --output plan"
    )
    hosts = tomllib.load(open("plan/placement.toml", "rb"))["hosts"].values()
    names = [name for host in hosts if host["zone"] == "zone-0" for name in host["processes"]]
    cluster = LookupCluster("--profile fleet --spec plan/spec.toml --synthetic 1000", has_standbys=True)
    load = cluster.start_load(
        f"--clients {CLIENT_COUNT} --records 1000 --rate 20 --duration-ms 2000000 --link-threads 1"
    )
    assert wait_until(read_series, 30 * TICK_SECONDS), "the load did not start"
    if not IS_CONTROL:
        cluster.kill_nodes(*names)
    # The series has one row a second, and counts a slot when its response arrives.
    first_index, row_count = len(read_series()) + TICK_SECONDS + DEADLINE_SECONDS, 4 * TICK_SECONDS
    assert wait_until(lambda: len(read_series()) >= first_index + row_count, 20 * TICK_SECONDS)
    slots = sum_slots(read_series()[first_index : first_index + row_count])
    print_log(f"without {names}, from the second tick: {slots}")
    publish_command = "blindlist publish --dir cluster --update --timeout 60 <(echo new.test)"
    publication = run_shell(publish_command, check=False)
    print_log(f"publish: {publication.stdout} {publication.stderr}")
    return (
        slots["on_time"] < 0.999 * sum(slots.values())
        or slots["on_time"] < 0.99 * CLIENT_COUNT * row_count / TICK_SECONDS
        or publication.returncode != 0
        or stop_load(load)["wrong_answers"] > 0
    )


run_scenario(test_zone_loss, 55 * TICK_SECONDS)
