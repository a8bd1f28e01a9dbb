"""A Safe Browsing request returns at its URL's verified decision, and does not wait a tick for each further entry.

Three entries cover the URL, and the client has one slot in a tick. --control checks a URL that one entry covers.
"""

import base64

from harness.agent import Agent, find_threat_matches
from harness.cluster import start_fleet
from harness.scenario import IS_CONTROL, print_log, run_scenario, wait_until

EXPRESSIONS = ["kit.test/a/page", "kit.test/a/", "kit.test/"]


def test_decision():
    cluster = start_fleet(tick_ms=5000)
    version = cluster.publish_urls(added=EXPRESSIONS)
    setting = 'safe_browsing_address = "127.0.0.1:983"'
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], setting)
    assert wait_until(lambda: agent.is_protected() and agent.get_status()["version"] == version, 60)
    expression = EXPRESSIONS[-1 if IS_CONTROL else 0]
    # The first slot is answered within a tick and a deadline, and the third after more than two ticks.
    response = find_threat_matches(983, [f"http://{expression}", "http://unlisted.test/"], 9)
    print_log(response)
    assert len(agent.check_url(EXPRESSIONS[0])["matches"]) == len(EXPRESSIONS)
    values = [
        entry["value"] for match in response.get("matches", []) for entry in match["threatEntryMetadata"]["entries"]
    ]
    return base64.b64encode(expression.encode()).decode() not in values


run_scenario(test_decision)
