"""FRE5, OPS10: a stalled `filter_directory` must not stop the versions without an alert of kind `cause`.

The directory is a network share that stops responding; a FUSE mount stands in for it. In the control it is read-only
instead, so that its writes fail. All times are a tenth of the defaults. It needs /dev/fuse and `prometheus`.
"""

from common import (
    CANARY_LINES,
    IS_CONTROL,
    Prometheus,
    get_cluster_nodes,
    list_target_groups,
    mount_stalled_share,
    print_log,
    run_script,
    run_shell,
    start_fast_cluster,
    wait_until,
)


def has_bug():
    start_fast_cluster(agent_lines=CANARY_LINES)
    prometheus = Prometheus("prometheus", 9090, list_target_groups())
    if IS_CONTROL:
        run_shell("mount -t tmpfs -o ro none cluster/filters")
    else:
        mount_stalled_share("cluster/filters")
    results = [
        run_shell(f"echo {name}.example | timeout 20 blindlist publish --update --dir cluster /dev/stdin", check=False)
        for name in ("first", "second")
    ]
    causes = wait_until(lambda: prometheus.list_fired_alerts("cause"), 110, 2)
    report = get_cluster_nodes()["publisher-0"]["report"]
    print_log(f"exit status of two publications: {[result.returncode for result in results]} (124 is the timeout)")
    print_log(
        f"publisher: is_ready {report['is_ready']}, version {report['version']}; alerts {prometheus.list_fired_alerts()}"
    )
    return results[1].returncode != 0 and report["is_ready"] and not causes


run_script(has_bug)
