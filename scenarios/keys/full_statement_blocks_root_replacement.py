"""KEY1, KEY6, INP10: a full key statement regains its room when the root is replaced and retired.

Trigger: "Rotate online keys" is repeated until `init sign` reports the limit of 1,024 bytes. The publisher then
runs "Replace a root" and "Retire the previous root", which docs/keys.md names as the end of that state.
Expected: both blocks succeed, and `init sign` works again.
The bug: `init sign` demands the retirement, and the retirement demands `init sign`. No delegation can be renewed.
--control replaces the root one rotation earlier.
"""

import re

from harness.scenario import IS_CONTROL, print_log, require, run_scenario
from harness.separate_hosts import read_block, run_blocks, run_commands

# The statement has room for this many rotations of one key.
ROTATION_COUNT = 127


def list_errors(commands: str) -> list[str]:
    return re.findall(r"(?m)^error.*", run_commands(commands, check=False).stderr)


def test_scenario() -> str | None:
    run_blocks("Plan", "Create the sites")
    rotation = read_block("Rotate online keys").replace(
        "update_parties", "blindlist init push --dir publisher/$site publisher-0"
    )
    run_commands(f"for index in $(seq {ROTATION_COUNT}); do\n{rotation}done")
    if not IS_CONTROL:
        print_log("the next rotation:", require(list_errors(rotation), "the statement is not full"))
    for heading in ("Replace a root", "Retire the previous root"):
        print_log(f"{heading}:", list_errors("parties=publisher\n" + read_block(heading)))
    errors = list_errors(rotation)
    return f"`init sign` still fails: {errors}" if errors else None


run_scenario(test_scenario)
