"""PRE4, bug 210: like repair_installs_older_prefilter.py, with a current HTTP mirror that takes 0.3 s for each response. Between
the snapshot and its deltas, listed URLs are refused without `suspected`. --control flips no bit."""

import glob
import http.server
import os
import time

from harness.agent import count_results, wait_for_agents
from harness.load import LookupCluster
from harness.scenario import IS_CONTROL, print_log, run_scenario, start_thread, wait_until


class MirrorHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        time.sleep(0.3)
        super().do_GET()


def test_repair():
    cluster = LookupCluster("--profile fleet --tick-ms 1000 --clients 50 --synthetic 20000")
    start_thread(http.server.ThreadingHTTPServer(("127.0.0.1", 16000), MirrorHandler).serve_forever)
    agent = cluster.add_agent()
    agent.stop_process()
    agent.write_config(cluster.client_file, ["http://127.0.0.1:16000/cluster/filters"])
    agent.start_process()
    wait_for_agents([agent], 40)
    version = cluster.publish_records({f"new-{index}.test/": "new" for index in range(5)})
    assert wait_until(lambda: agent.get_details()["filter_version"] == version, 40), "the delta did not arrive"
    if not IS_CONTROL:
        (path,) = glob.glob("agent-0/state/**/*.snapshot", recursive=True)
        with open(path, "r+b") as file:
            offset = os.path.getsize(path) // 2
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    deadline, results, threads = time.time() + 38, [], []

    def check_host(host):
        return results.append(agent.check_url(f"http://{host}/account/settings/login?next=1", "browser"))

    while time.time() < deadline:
        threads.append(start_thread(check_host, f"www.new-{len(threads) % 5}.test"))
        time.sleep(0.1)
    for thread in threads:
        thread.join()
    missed = [result for result in results if result["status"] != "listed" and not result.get("suspected")]
    print_log(
        f"{count_results(results)}; not suspected: {len(missed)}"
        + (f" within {missed[-1]['end'] - missed[0]['start']:.1f} s" if missed else "")
    )
    return bool(missed)


run_scenario(test_repair)
