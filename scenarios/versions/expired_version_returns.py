# variant: --revoked
# variant: --one-operator
# variant: --one-operator --revoked
"""FRE3, KEY6: restarted stores vouch again for a version that has expired, once the publisher saves its successor.

The version expires because it exceeds max_version_age_seconds or, with --revoked, because its publisher key is revoked.
The stores then restart, and the publisher returns. An agent that was paused throughout wakes. --control leaves out the
restart of the stores. --one-operator restarts only those of operator A.
"""

import collections
import os
import shutil
import signal
import sys
import time

from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until
from harness.sites import run_site_shell

IS_REVOKED = "--revoked" in sys.argv


def test_scenario():
    deployment = Deployment(
        "--clients 100 --tick-ms 1000",
        freshness_ms=20000,
        publish_interval_ms=10000,
        max_version_age_seconds=86400 if IS_REVOKED else 40,
    )
    filter_directory = "publisher/data/g1/publisher-0/filters"
    os.symlink(filter_directory, "mirror")
    agent = deployment.add_agent("agent", "idle", filter_source="mirror")
    assert deployment.wait_for_agents(30), "the agent is not protected"
    version = deployment.publish_step({"entry.test/": ["malware", "entry"]})
    saved_time = time.time()
    deployment.kill_processes("publisher-0")
    assert wait_until(lambda: deployment.get_status("agent")["details"]["filter_version"] == version, 10)
    deployment.send_signal(["agent"], signal.SIGSTOP)
    # The mirror keeps this state, as a cache would for a while.
    os.remove("mirror")
    shutil.copytree(filter_directory, "mirror")
    if IS_REVOKED:
        run_site_shell("""blindlist init revoke --dir publisher/g1 --root-key publisher/offline/root.toml publisher-0
            send_files publisher publisher-keys.toml; blindlist init push --dir a/g1 a-store-0; reload_nodes a a-store-0""")

    def list_versions(name):
        return {item["number"]: item["validity_ms"] for item in deployment.get_status(name)["details"]["versions"]}

    frontends = deployment.get_names("frontend")
    assert wait_until(lambda: not any(map(list_versions, frontends)), 60), "the version does not expire"
    print_log(f"version {version} has expired, {time.time() - saved_time:.0f} s after it was saved")
    time.sleep(10)
    if IS_REVOKED:
        run_site_shell(
            "blindlist init push --dir publisher/$site --rotate publisher-0; sign_offline publisher; blindlist init push --dir publisher/$site"
        )
    for name in [] if IS_CONTROL else deployment.get_names("a-store" if "--one-operator" in sys.argv else "store"):
        deployment.inject_fault("kill", [name], 0)
    deployment.start_processes("publisher-0")
    assert wait_until(lambda: all(max(list_versions(name), default=0) > version for name in frontends), 40), (
        "no new version is served"
    )
    validities = [list_versions(name).get(version) for name in frontends]
    deployment.send_signal(["agent"], signal.SIGCONT)
    results, end_time = collections.Counter(), time.time() + 8
    while time.time() < end_time:
        result = agent.check_url("http://clean.test/")
        results[result["status"], result.get("version")] += 1
        time.sleep(0.02)
    print_log(
        f"{time.time() - saved_time:.0f} s after version {version} was saved: its validity_ms at the frontends {validities}, results {dict(results)}"
    )
    return any(validities) or any(number == version for _, number in results)


run_scenario(test_scenario)
