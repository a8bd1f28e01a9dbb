"""B2, DUR2, DUR7: one operator makes the saved versions unreadable on every disk of the other operator and the publisher.

Operator a replaces its root and spreads the statement only through the links. After a version is saved, it signs another
successor of its first root and sends that file. The other parties push it by the runbook, and their nodes later restart.
With --control operator a sends the statement that the nodes already hold.
"""

import time

from harness.processes import is_process_running, run_command
from harness.recording.deployment import Deployment
from harness.scenario import IS_CONTROL, run_scenario
from harness.sites import run_site_shell


def test_scenario():
    deployment = Deployment("--clients 100 --tick-ms 5000")
    run_site_shell("""mkdir second; cp -a a/g1 a/offline second/
        for party in a second; do
            blindlist init rotate-root --dir $party/g1 --root-key $party/offline/root.toml --new-root-key $party/offline/next.toml
            mv $party/offline/next.toml $party/offline/root.toml
        done
        sign_offline a; blindlist init push --dir a/g1; reload_nodes a""")
    time.sleep(5)
    deployment.is_publishing = True
    version = deployment.publish_step({"confirmed.test/": ["malware", "confirmed"]})
    result = run_site_shell(
        f"""for party in b publisher; do
            cp {"a" if IS_CONTROL else "second"}/g1/public/a-keys.toml $party/g1/public/
            blindlist init push --dir $party/g1; reload_nodes $party; sleep 2; blindlist status --dir $party/g1 --wait 20
        done""",
        False,
    )
    print(f"version {version} is saved; init push, reload and status exit with {result.returncode}")
    names = deployment.get_names("b-store|publisher")
    deployment.kill_processes(*names)
    deployment.start_processes(*names)
    time.sleep(10)
    holders = []
    for name in names:
        export = run_command(
            "blindlist", "export", "--config", deployment.nodes[name]["config"], "--version", version, check=False
        )
        print(f"{name}: running={is_process_running(deployment.get_pid(name))}; export: {export.stderr.strip()}")
        holders += [name] * ("confirmed" in export.stdout)
    return len(holders) < len(names)


run_scenario(test_scenario)
