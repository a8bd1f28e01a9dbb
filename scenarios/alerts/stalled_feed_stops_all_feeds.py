"""PUB11, PUB12, OPS10: while one feed's file is inaccessible, the others continue, or at least a fault is reported.

One feed is a symbolic link into a network share. The share stops responding, as a hard NFS mount does when its server
is down; a FUSE mount whose server never reads stands in for it. In the control the share is unmounted, so its file is missing.
All times are a tenth of the defaults. It needs /dev/fuse and `prometheus`.
"""

import time
from pathlib import Path

from harness.cluster import start_fast_cluster
from harness.disks import mount_stalled_share
from harness.processes import run_shell
from harness.prometheus import CANARY_LINES, Prometheus, list_target_groups
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until


def is_listed(url):
    return run_shell(f"blindlist check --dir cluster {url}", check=False).returncode == 1


def has_bug():
    run_shell(
        "mkdir feeds share && mount -t tmpfs none share && echo shared.example >share/shared.txt && "
        "ln -s ../share/shared.txt feeds/shared.txt && echo first.example >feeds/local.txt"
    )
    cluster = start_fast_cluster(options="--feed-directory feeds", agent_lines=CANARY_LINES)
    prometheus = Prometheus("prometheus", 9090, list_target_groups(cluster))
    require(
        wait_until(lambda: is_listed("shared.example") and is_listed("first.example"), 70, 1),
        "the feeds are not imported",
    )
    run_shell("umount share")
    if not IS_CONTROL:
        mount_stalled_share("share")
    Path("feeds/local.txt").write_text("first.example\nsecond.example\n")
    first_version = cluster.get_launcher_nodes()["publisher-0"]["report"]["version"]
    is_imported = wait_until(lambda: is_listed("second.example"), 150, 3)
    time.sleep(45 if IS_CONTROL else 0)
    report = cluster.get_launcher_nodes()["publisher-0"]["report"]
    status = run_shell("timeout 20 blindlist feeds status --dir cluster", check=False)
    alerts = prometheus.list_fired_alerts()
    print_log(
        f"second.example is listed: {is_imported}; version {first_version} -> {report['version']}; is_ready {report['is_ready']}"
    )
    print_log(f"feeds status: exit status {status.returncode}: {status.stdout.strip()}")
    print_log(f"alerts: {alerts}")
    return not is_imported and not alerts


run_scenario(has_bug)
