"""KEY1, KEY6, INP10: a publisher whose key statement is full can replace a revoked key, or its root.

Trigger: the revocation of publisher-0's key takes the statement's last 8 bytes. "Replace the stolen key" follows, and
then the remedy of docs/keys.md, "Replace a root" and "Retire the previous root".
Expected: `init sign` signs the new key, at the latest after the remedy, and renews the other publishers throughout.
The bug: the new key needs the serial above the minimum, and so 8 more bytes. `init sign` signs nothing, and the
retirement demands `init sign`. --control has one rotation less.
"""

import re

from harness.scenario import IS_CONTROL, print_log, run_scenario
from harness.separate_hosts import read_block, run_blocks, run_commands

# The statement has room for this many rotations of one key and one revocation.
ROTATION_COUNT = 126
REQUEST_KEY = "blindlist init push --dir publisher/$site --rotate publisher-0"
INSTALL_KEY = "blindlist init push --dir publisher/$site publisher-0"


def list_errors(commands: str) -> list[str]:
    return re.findall(r"(?m)^error.*", run_commands(commands, check=False).stderr)


def test_scenario() -> str | None:
    run_blocks("Plan", "Create the sites")
    rotation = f"{REQUEST_KEY}; sign_offline publisher; {INSTALL_KEY}"
    run_commands(f"for index in $(seq {ROTATION_COUNT - IS_CONTROL}); do {rotation}; done")
    run_commands("blindlist init revoke --dir publisher/$site --root-key publisher/offline/root.toml publisher-0")
    run_commands(REQUEST_KEY)
    errors = list_errors("sign_offline publisher")
    print_log("the first signature:", errors)
    if not errors:
        return None
    for heading in ("Replace a root", "Retire the previous root"):
        print_log(f"{heading}:", list_errors("parties=publisher\n" + read_block(heading)))
    errors = list_errors("sign_offline publisher")
    return f"`init sign` still fails: {errors}" if errors else None


run_scenario(test_scenario)
