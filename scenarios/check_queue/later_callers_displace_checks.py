"""AVA7: checks that the queue has accepted time out, because two later callers take two of every three slots.

One caller checks five listed URLs. Two other callers then each check one listed URL at a time. There is no fault and no
update. A refusal on arrival keeps the promise. --control leaves out the two other callers.
"""

import json
import time

from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, print_log, run_scenario


def test_scenario():
    deployment = Deployment("--clients 100 --tick-ms 4000")
    agent = deployment.add_agent("agent", "idle")
    assert deployment.wait_for_agents(40), "the agent is not protected"
    connection, reader = agent.connect_api()
    checks = []

    def submit_check(caller):
        connection.sendall(
            json.dumps({"id": len(checks), "url": f"http://listed-{len(checks)}.test/", "caller": caller}).encode()
            + b"\n"
        )
        checks.append({"caller": caller, "start": time.time()})

    for caller in ["first"] * 5 + ["second", "third"] * (not IS_CONTROL):
        submit_check(caller)
    while not all("outcome" in check for check in checks):
        event = json.loads(reader.readline())
        if event["event"] == "result":
            check = checks[event["id"]]
            check.update(outcome=event.get("code", event["status"]), seconds=time.time() - check["start"])
            print_log(f"check {event['id']} of {check['caller']}: {check['outcome']} after {check['seconds']:.1f} s")
            if check["caller"] != "first" and not all("outcome" in check for check in checks[:5]):
                time.sleep(0.2)
                submit_check(check["caller"])
    print("slots:", deployment.get_status("agent")["details"]["slots"])
    return any(
        check["outcome"] not in ("listed", "queue_full") or check["outcome"] == "queue_full" and check["seconds"] > 1
        for check in checks
    )


run_scenario(test_scenario)
