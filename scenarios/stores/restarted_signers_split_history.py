# expected-failure: 1300
# seconds: 70
"""OPS8, DUR3 (bug 1300): `interrupted_restore_splits_history` with --split."""

import runpy
import sys

sys.argv.append("--split")
runpy.run_module("interrupted_restore_splits_history")
