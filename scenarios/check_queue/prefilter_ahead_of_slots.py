"""ANS4, CLI2: an agent whose prefilter is newer than the version that its slots name answers from both versions.

The agent starts while its mirror is down. Version N lists a URL, two more versions follow within one tick, and the mirror
returns with version N. --control leaves out the two further versions.
"""

import json
import os
import shutil
import time

from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

LISTED_URL, CLEAN_URL = "http://new-entry.test/", "http://clean.test/"


def test_scenario():
    deployment = Deployment("--clients 100 --tick-ms 8000")
    os.mkdir("mirror")
    agent = deployment.add_agent("agent", "idle", filter_source="mirror")

    def get_details():
        return deployment.get_status("agent").get("details", {})

    assert wait_until(lambda: get_details().get("slots", {}).get("on_time"), 40), "the agent has verified no slot"
    connection, reader = agent.connect_api()

    def check_url(url):
        status = deployment.get_status("agent")
        connection.sendall(json.dumps({"id": 0, "url": url}).encode() + b"\n")
        events = [json.loads(reader.readline())]
        while events[-1]["event"] != "result":
            events.append(json.loads(reader.readline()))
        answer = {"filter_version": status["details"]["filter_version"], "is_suspected": len(events) > 1, **events[-1]}
        print_log(f"{status['details']['protection']} {answer}")
        return answer

    answers = [check_url(LISTED_URL)]
    version = deployment.publish_step({"new-entry.test/": ["malware", "new"]})
    assert wait_until(
        lambda: deployment.get_status("publisher-0")["details"]["filter_file_version"] == version, 10, 0.02
    )
    shutil.copytree("publisher/data/g1/publisher-0/filters", "next-mirror")
    assert wait_until(lambda: get_details()["operator_versions"] == [version] * 2, 30, 0.02), (
        "the operators do not list the version"
    )
    if not IS_CONTROL:
        newest = [deployment.publish_step({f"other-{index}.test/": ["other", "other"]}) for index in range(2)][-1]
        assert wait_until(lambda: get_details()["operator_versions"] == [newest] * 2, 30, 0.02)
        time.sleep(0.5)
    os.rename("next-mirror", "mirror")
    if not wait_until(lambda: get_details()["filter_version"], 5, 0.02):
        shutil.copytree("publisher/data/g1/publisher-0/filters", "mirror", dirs_exist_ok=True)
    time.sleep(0.3)
    answers += [check_url(CLEAN_URL), check_url(LISTED_URL)]
    numbers = [answer["version"] for answer in answers if "version" in answer]
    is_older = numbers != sorted(numbers)
    is_unsuspected = (answers[-1]["filter_version"] or 0) >= version and not answers[-1]["is_suspected"]
    print(
        f"version {version} lists {LISTED_URL}; returned to an older version: {is_older}; in the prefilter and not suspected: {is_unsuspected}"
    )
    return is_older or is_unsuspected


run_scenario(test_scenario)
