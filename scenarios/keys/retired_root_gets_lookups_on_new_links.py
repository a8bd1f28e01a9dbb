"""KEY5, KEY8, bug 403: on new links, an agent that has stored a root's retirement sends real lookups to the root's thief.

The thief has operator a's hosts and first root. The genuine statement retires that root, and reaches the agent through b.
The thief then signs another statement with the same serial. With --control the thief signs none.
"""

import glob
import time

from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, run_scenario, wait_until
from harness.sites import run_site_shell

ROTATE = """blindlist init rotate-root --dir $party/g1 --root-key $party/offline/root.toml --new-root-key $party/offline/next.toml
    mv $party/offline/next.toml $party/offline/root.toml"""
RETIRE = "blindlist init revoke --dir $party/g1 --root-key $party/offline/root.toml --previous-root"
PUSH = "blindlist init push --dir $party/g1; reload_nodes $party; sleep 3"


def test_scenario() -> bool:
    deployment = Deployment("--clients 100 --tick-ms 4000")
    agent = deployment.add_agent("agent", "idle")
    assert deployment.wait_for_agents(30), "the agent is not protected"
    deployment.set_rules(
        "thief", ["ip saddr { 10.77.2.0/24, 10.77.3.0/24 } ip daddr 10.77.1.0/24 meta l4proto udp drop"]
    )
    run_site_shell(f"""mkdir genuine; cp -a a/g1 a/offline genuine/; party=genuine; {ROTATE}; sign_offline $party; {RETIRE}
        cp genuine/g1/public/a-keys.toml b/g1/public/; party=b; {PUSH}""")
    assert wait_until(lambda: glob.glob("agent/state/*/confirmed-a.keys"), 60), "the statement is not stored"
    run_site_shell(f"party=a; {ROTATE}; sign_offline a; {PUSH}; {RETIRE}; {PUSH}" * (not IS_CONTROL))
    assert agent.check_url("http://listed-1.test/")["status"] == "refused", "the first links accept the retired root"
    run_site_shell("""ip -n agent address add 10.78.2.1/16 dev eth0
        ip -n agent route replace default via 10.78.0.1 src 10.78.2.1""")
    time.sleep(3)
    result = agent.check_url("http://listed-2.test/")
    print(
        "on new links:",
        result["status"],
        result.get("code", ""),
        deployment.get_status("agent")["details"]["protection"],
    )
    return result["status"] != "refused"


run_scenario(test_scenario)
