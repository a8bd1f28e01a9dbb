"""RES6, FRE2: while the publisher's host is replaced, lookups continue for max_version_age_seconds.

Trigger: one publisher, as in an upgraded deployment. Its host is replaced while operator b's hosts miss the push.
`update_parties` is then repeated, still without b. freshness_ms is 60 s here.
Expected: lookups continue until b has reloaded.
The bug: the reload makes the new publisher, which cannot lead yet, send the statement that revokes the previous key.
The only version expires after freshness_ms, and every check is refused. --control does not repeat the step.
"""

import time

from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.separate_hosts import check_url, deploy_sites, read_block, run_commands

FRESHNESS_SECONDS = 60
WITHOUT_B = "update_parties() { for party in publisher a; do blindlist init push --dir $party/$site; reload_nodes $party; done; }\n"


def test_scenario() -> str | None:
    deploy_sites("--publishers 1", f"sed -i 's/^freshness_ms.*/freshness_ms = {FRESHNESS_SECONDS}000/' plan/spec.toml")
    run_commands(WITHOUT_B + read_block("Replace the publisher's host").replace("--wait 60", "--wait 5"), check=False)
    if not IS_CONTROL:
        run_commands(WITHOUT_B + "update_parties")
    time.sleep(FRESHNESS_SECONDS + 10)
    results = [check_url(url) for url in ("listed-10.example", "unlisted.example")]
    print_log(results)
    return "checks are refused" if any(result["status"] == "refused" for result in results) else None


run_scenario(test_scenario)
