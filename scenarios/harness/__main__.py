"""The functions of the package that runbook.sh uses."""

import sys
from pathlib import Path

from harness.runbook import find_block
from harness.scenario import run_isolated

match sys.argv[1:]:
    case ["run-isolated", *command]:
        run_isolated(command)
    case ["print-block", page, heading]:
        print(find_block(Path(page).read_text(), heading) or "", end="")
    case _:
        sys.exit("usage: python3 -m harness (run-isolated COMMAND... | print-block PAGE HEADING)")
