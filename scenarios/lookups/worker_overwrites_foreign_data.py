"""DUR7: a worker whose data directory holds the table of another deployment must exit and change nothing.
--control gives that treatment to a store."""

import glob
import shutil

from harness.load import LookupCluster
from harness.processes import is_process_running, run_shell
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until


def test_foreign_data():
    options = "--profile fleet --tick-ms 1000 --clients 50 --synthetic 100"
    name = "a-store-0" if IS_CONTROL else "a-worker-0"
    run_shell(
        f"blindlist cluster up --dir other --base-port 16000 --no-agent --worker-threads 1 {options}; sleep 3; blindlist cluster down --dir other"
    )
    cluster = LookupCluster(options)
    cluster.kill_nodes(name)
    shutil.rmtree(f"cluster/data/{name}")
    shutil.copytree(f"other/data/{name}", f"cluster/data/{name}")

    def read_files():
        return {path: open(path, "rb").read() for path in glob.glob(f"cluster/data/{name}/0*")}

    files_before = read_files()
    assert files_before, "the other deployment has written no files"
    cluster.start_nodes(name)
    wait_until(lambda: not is_process_running(cluster.pids[name]), 30)
    files_after = read_files()
    lost_count = sum(files_after.get(path) != content for path, content in files_before.items())
    print_log(
        f"is_running={is_process_running(cluster.pids[name])}; {lost_count} of {len(files_before)} foreign files were removed or changed"
    )
    return lost_count > 0


run_scenario(test_foreign_data)
