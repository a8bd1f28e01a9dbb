"""OPS5, OPS11: a store that cannot write lacks the newest saved version and cannot vote, so its sibling must not be safe to stop.

The disk of a-store-1 fills up and one version is saved without it. If `status` then lets a-store-0 stop, the script stops it.
The control has no full disk. The tick and the freshness bound are a tenth of the defaults.
"""

import time

from harness.cluster import start_fast_cluster
from harness.processes import run_shell
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, wait_until


def publish_url(url):
    return run_shell(
        f"echo {url} | timeout 25 blindlist publish --update --dir cluster /dev/stdin", check=False
    ).returncode


def has_bug():
    cluster = start_fast_cluster()
    directory = cluster.get_launcher_nodes()["a-store-1"]["data_directory"]
    run_shell(f"""blindlist cluster down --dir cluster a-store-1; cp -a {directory} copy
        mount -t tmpfs -o size=4m none {directory}; cp -a copy/. {directory}; blindlist cluster start --dir cluster a-store-1""")
    run_shell("blindlist status --dir cluster --wait 60 a-store-0")
    if not IS_CONTROL:
        run_shell(f"cat /dev/zero >{directory}/filler", check=False)
    require(publish_url("first.example") == 0, "the first publication failed")
    time.sleep(5)
    for name, node in cluster.get_launcher_nodes().items():
        if name.startswith("a-store"):
            report, details = node["report"], node["report"]["details"]
            print_log(
                f"{name}: version {report['version']}, is_ready {report['is_ready']}, is_voter {details['is_voter']}, "
                f"versions_behind {details['replica']['versions_behind']}, disk errors {details['replica']['disk_error_count']}"
            )
    status = run_shell("blindlist status --dir cluster a-store-0", check=False)
    print_log(
        f"status a-store-0: exit status {status.returncode}\n"
        + "\n".join(line for line in status.stdout.splitlines() if "a-store" in line)
    )
    if status.returncode != 0:
        return False
    run_shell("blindlist cluster down --dir cluster a-store-0")
    print_log(
        f"publish after the stop: exit status {(exit_status := publish_url('second.example'))} (124 is the timeout)"
    )

    def is_refused():
        return run_shell("blindlist check --dir cluster unlisted.example", check=False).returncode == 3

    has_refusal = wait_until(is_refused, 60, 2)
    print_log(run_shell("blindlist check --json --dir cluster unlisted.example", check=False).stdout.strip())
    return exit_status != 0 or has_refusal


run_scenario(has_bug)
