"""OPS2, bug 507: one EIO while a node opens its data directory gives exit code 2, which its unit never restarts.

strace fails the first fsync of each role. With --control it only traces that call.
"""

from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.store_cluster import StoreCluster


def test_scenario() -> str | None:
    cluster, failed_names = StoreCluster(), []
    injection = [] if IS_CONTROL else ["-e", "inject=fsync:error=EIO:when=1"]
    for name in ("a-store-0", "a-worker-0", "a-frontend-0", "publisher-0"):
        cluster.start_node(name, ["strace", "-D", "-o", "/dev/null", "-e", "trace=fsync", *injection])
        exit_code = wait_until(cluster.processes[name].poll, 3)
        print_log(f"{name}: exit_code={exit_code}; {cluster.read_log(name).splitlines()[-1]}")
        failed_names += [name] * (exit_code == 2)
    return f"the unit does not restart {failed_names}" if failed_names else None


run_scenario(test_scenario)
