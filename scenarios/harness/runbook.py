"""The shell blocks of docs/operations.md as they are written, and the packaged systemd unit."""

import re
import shutil
from pathlib import Path

from harness.processes import Result, run_shell
from harness.scenario import SOURCE_DIRECTORY, require


def find_block(markdown: str, heading: str) -> str | None:
    """Returns the first sh block after heading."""
    match = re.search(rf"^#+ {re.escape(heading)}\n.*?^```sh\n(.*?)^```", markdown, re.MULTILINE | re.DOTALL)
    return match[1] if match else None


def read_runbook_blocks(*headings: str) -> str:
    """In the blocks, `plan` has one publisher and runs no benchmark."""
    text = (SOURCE_DIRECTORY / "docs" / "operations.md").read_text()
    text = text.replace("blindlist plan ", "blindlist plan --scan-rate 1 --publishers 1 ")
    return "".join(require(find_block(text, heading), f"no block follows {heading}") for heading in headings)


def read_unit_setting(name: str) -> str | None:
    """Returns the last value of the setting `name` in the packaged server unit."""
    text = (SOURCE_DIRECTORY / "deploy" / "systemd" / "blindlist-g1@.service").read_text()
    values: list[str] = re.findall(rf"^{name}=(.*)$", text, re.MULTILINE)
    return values[-1] if values else None


class Runbook:
    """Runs blocks in one shell per call, with the stand-ins of deploy/rehearsal.sh. prefix precedes the shell's command."""

    def __init__(self, overrides: str = "", prefix: str = "") -> None:
        # The user of prefix may be unable to read the repository.
        shutil.copyfile(SOURCE_DIRECTORY / "deploy" / "rehearsal.sh", "rehearsal.sh")
        self.preamble = f"export REHEARSAL=$PWD/rehearsal.sh\n{read_runbook_blocks('Set up the shell')}{overrides}\n"
        self.prefix = prefix

    def run_commands(self, commands: str, check: bool = True) -> Result:
        Path("step.sh").write_text(self.preamble + ("set -e\n" if check else "") + commands)
        return run_shell(f"{self.prefix} bash step.sh", check, timeout_seconds=150)

    def run_sections(self, *headings: str) -> Result:
        return self.run_commands(read_runbook_blocks(*headings))
