"""Runs a Python scenario, and exits with 2 after an uncaught exception. Python's own 1 would count as an expected failure."""

import os
import runpy
import sys
import traceback

del sys.argv[0]
sys.path[0] = os.path.dirname(sys.argv[0])
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except Exception:
    traceback.print_exc()
    sys.exit(2)
