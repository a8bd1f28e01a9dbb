"""KEY5, KEY8: signing revokes a replaced publisher key, also if the site comes from a backup.

Trigger: the publisher's site is restored from a copy that precedes one rotation of publisher-0; the root key's
directory is current. After `init sign`, the lost host is replaced with "Replace the publisher's host".
Expected: the key of the lost host is revoked.
The bug: the new key gets the same key serial, so no minimum rises. The lost host's key still starts, leads and gets a
publication confirmed. --control keeps the current site.
"""

import shutil

from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.separate_hosts import deploy_sites, publish_host, run_blocks, run_commands, run_publisher_command

SECRET_PATH = "hosts/publisher/g1/nodes/publisher-0/secret.toml"


def test_scenario() -> str | None:
    deploy_sites()
    run_commands("cp -a publisher/g1 site-backup")
    run_blocks("Rotate online keys")
    publish_host("rotated.example")
    shutil.copy(SECRET_PATH, "lost-secret.toml")
    if not IS_CONTROL:
        run_commands("rm -r publisher/g1 publisher/medium; cp -a site-backup publisher/g1")
    # The first step of "Restore a site". It fails for publisher-0, and names `init push` as the remedy.
    run_commands("sign_offline publisher", check=False)
    run_blocks("Replace the publisher's host")
    publish_host("replaced.example")
    print_log(run_commands(f"grep -H key_serial lost-secret.toml {SECRET_PATH}").stdout.split("\n"))

    run_commands(f"stop_nodes publisher publisher-0; cp lost-secret.toml {SECRET_PATH}; start_nodes publisher; sleep 8")
    result = run_publisher_command("publish --timeout 30 --update /dev/stdin <<<lost-key.example", check=False)
    print_log(result.stdout[:60], run_commands("tail -n 1 publisher/run/g1/publisher-0.log").stdout.strip())
    return "the key of the lost host has published a version" if result.returncode == 0 else None


run_scenario(test_scenario)
