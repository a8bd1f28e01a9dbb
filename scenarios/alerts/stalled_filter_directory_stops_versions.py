"""FRE5, OPS10: a stalled `filter_directory` must not stop the versions without an alert of kind `cause`.

The directory is a network share that stops responding; a FUSE mount stands in for it. In the control it is read-only
instead, so that its writes fail. All times are a tenth of the defaults. It needs /dev/fuse and `prometheus`.
"""

from harness.cluster import start_fast_cluster
from harness.disks import mount_stalled_share
from harness.processes import run_shell
from harness.prometheus import CANARY_LINES, Prometheus, list_target_groups
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def has_bug():
    cluster = start_fast_cluster(agent_lines=CANARY_LINES)
    prometheus = Prometheus("prometheus", 9090, list_target_groups(cluster))
    if IS_CONTROL:
        run_shell("mount -t tmpfs -o ro none cluster/filters")
    else:
        mount_stalled_share("cluster/filters")
    results = [
        run_shell(f"echo {name}.example | timeout 20 blindlist publish --update --dir cluster /dev/stdin", check=False)
        for name in ("first", "second")
    ]
    causes = wait_until(lambda: prometheus.list_fired_alerts("cause"), 110, 2)
    report = cluster.get_launcher_nodes()["publisher-0"]["report"]
    print_log(f"exit status of two publications: {[result.returncode for result in results]} (124 is the timeout)")
    print_log(
        f"publisher: is_ready {report['is_ready']}, version {report['version']}; alerts {prometheus.list_fired_alerts()}"
    )
    return results[1].returncode != 0 and report["is_ready"] and not causes


run_scenario(has_bug)
