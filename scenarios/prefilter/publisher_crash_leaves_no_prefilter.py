"""AVA2, AVA10: running and new clients keep answering after a crash of the publisher during a large update (bug 1200).

The stores save the staged version without the publisher, so no pointer names it. Its delta exceeds the lanes.
--control kills the publisher after it has written the files. --real uses the default tick and freshness_ms, and needs
TIMEOUT_SECONDS=1200.
"""

import collections
import os
import subprocess
import sys
import time

from harness.recording.deployment import Deployment
from harness.recording.entries import format_entry
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

TICK_MS, FRESHNESS_MS = (30000, 600000) if "--real" in sys.argv else (1000, 20000)
ADDITION_COUNT = 1000
MAX_ATTEMPT_COUNT = 3
UNLISTED_URL = "http://www.clean.test/a/b/page.html?q=1"


def test_scenario():
    deployment = Deployment(
        f"--clients 100 --tick-ms {TICK_MS}", freshness_ms=FRESHNESS_MS, publish_interval_ms=FRESHNESS_MS // 2
    )
    agent = deployment.add_agent("agent", "idle")
    assert deployment.wait_for_agents(30 + 2 * deployment.tick_seconds), "the agent is not protected"
    store_directories = [deployment.nodes[name]["data"] for name in deployment.get_names("store")]

    def get_details(name):
        return deployment.get_status(name).get("details", {})

    def get_saved_version():
        return max(get_details(name).get("saved_version", 0) for name in deployment.get_names("store"))

    def crash_during_update(attempt_index):
        """Returns whether the stores have saved the update. A crash before they have staged it loses only the update."""
        deployment.publish_step({})
        parent_version = get_saved_version()
        time.sleep(1)
        with open("large.jsonl", "w") as file:
            file.writelines(
                format_entry(f"added-{attempt_index}-{index}.test/", ["malware", "added"])
                for index in range(ADDITION_COUNT)
            )
        previous_names = [set(os.listdir(directory)) for directory in store_directories]
        config = deployment.nodes["publisher-0"]["config"]
        command = subprocess.Popen(
            ["blindlist", "publish", "--update", "large.jsonl", "--config", config],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

        def is_staged():
            listings = zip(store_directories, previous_names, strict=True)
            return any(
                name.endswith(".delta") for directory, names in listings for name in set(os.listdir(directory)) - names
            )

        if IS_CONTROL:
            assert command.wait() == 0, "publish has failed"
            assert wait_until(lambda: get_details("publisher-0")["filter_file_version"] > parent_version, 20)
        else:
            assert wait_until(is_staged, 60, 0.002), "no store stages the update"
        deployment.kill_processes("publisher-0")
        command.kill()
        return wait_until(lambda: get_saved_version() > parent_version, 8)

    for attempt_index in range(MAX_ATTEMPT_COUNT):
        if crash_during_update(attempt_index):
            break
        deployment.start_processes("publisher-0")
    else:
        raise AssertionError(f"the stores have saved no update in {MAX_ATTEMPT_COUNT} attempts")
    print_log(f"the publisher is dead, and the stores have saved version {get_saved_version()}")
    time.sleep(deployment.freshness_seconds + 5 + deployment.tick_seconds)
    new_agent = deployment.add_agent("new-agent", "idle")
    deployment.wait_for_agents(30)
    results = collections.Counter()
    for _ in range(10):
        for client in (agent, new_agent):
            result = client.check_url(UNLISTED_URL)
            results[result.get("code", result["status"]), result.get("version")] += 1
        time.sleep(1)
    details = get_details("agent")
    ready_count = sum(deployment.get_status(name).get("is_ready", False) for name in deployment.get_names("^[ab]-"))
    print_log(
        f"results {dict(results)}, protection {details['protection']}, filter_version {details['filter_version']}, "
        f"download_fault {details['download_fault']}, {ready_count} of {len(deployment.nodes) - 1} operator nodes ready"
    )
    return any(outcome != "not_listed" for outcome, _ in results)


run_scenario(test_scenario)
