"""ANS7: a second rebuild of the table retires no version that clients still use (bug 1201).

Each of two updates changes the detail of every record, and so rebuilds the table. The first also adds 900 records, whose
prefilter delta fits the lanes but takes six ticks there. --control adds no record.
--real uses the default tick instead of the runbook's, and needs TIMEOUT_SECONDS=600.
"""

import sys
import time

from harness.recording.deployment import Deployment
from harness.recording.entries import format_entry, get_static_records
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

TICK_MS = 30000 if "--real" in sys.argv else 5000
AGENT_COUNT = 6
# At the runbook's tick the lanes take larger deltas, and a larger one makes the result independent of the phases.
ADDITION_COUNT = 0 if IS_CONTROL else 900 if "--real" in sys.argv else 2000


def test_scenario():
    deployment = Deployment(f"--clients 100 --tick-ms {TICK_MS}", client_lane_bytes=224)
    for index in range(AGENT_COUNT):
        deployment.add_agent(f"agent-{index}", "idle")
    assert deployment.wait_for_agents(30 + 2 * deployment.tick_seconds), "the agents are not protected"

    def publish_details(detail, addition_count):
        expressions = [*get_static_records(), *(f"added-{index}.test/" for index in range(addition_count))]
        with open("update.jsonl", "w") as file:
            file.writelines(format_entry(expression, ["malware", detail]) for expression in expressions)
        version, error = deployment.run_publisher_command("publish", "--update", "update.jsonl", "--timeout", 300)
        assert version, f"publish has failed: {error}"
        print_log(f"version {version} is saved; the agents use {list_versions()}")
        return version

    def list_versions():
        return [deployment.get_status(name)["version"] for name in deployment.agents]

    def list_refused_counts():
        return [deployment.get_status(name)["details"]["slots"]["refused"] for name in deployment.agents]

    assert not any(list_refused_counts()), "slots were refused before the updates"
    publish_details("first", ADDITION_COUNT)
    version = publish_details("second", 0)
    assert wait_until(lambda: min(list_versions()) >= version, 10 * deployment.tick_seconds), "an agent lags"
    time.sleep(4)
    print_log(f"refused slots of each agent: {list_refused_counts()}")
    for name in deployment.get_names("frontend"):
        print_log(name, deployment.get_status(name)["details"]["counters"]["refusals"])
    return any(list_refused_counts())


run_scenario(test_scenario)
