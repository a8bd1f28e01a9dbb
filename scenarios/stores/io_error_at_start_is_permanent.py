"""OPS2, bug 507: one EIO while a node opens its data directory gives exit code 2, which its unit never restarts.

strace fails the first fsync of each role. With --control it only traces that call.
"""

from pathlib import Path

from common import IS_CONTROL, Cluster, log_message, run_test, wait_until


def run_scenario(root: Path) -> str | None:
    cluster, failed_names = Cluster(root), []
    injection = [] if IS_CONTROL else ["-e", "inject=fsync:error=EIO:when=1"]
    for name in ("a-store-0", "a-worker-0", "a-frontend-0", "publisher-0"):
        cluster.start_node(name, ["strace", "-D", "-o", "/dev/null", "-e", "trace=fsync", *injection])
        exit_code = wait_until(cluster.processes[name].poll, 3)
        log_message(f"{name}: exit_code={exit_code}; {cluster.read_log(name).splitlines()[-1]}")
        failed_names += [name] * (exit_code == 2)
    return f"the unit does not restart {failed_names}" if failed_names else None


run_test(run_scenario)
