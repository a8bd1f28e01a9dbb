"""AVA1, CLI1: checks of an agent without links end although the read of its stored prefilter stalls at the start."""

import runpy
import sys

sys.argv.append("--start-without-links")
runpy.run_module("stalled_read_hangs_checks")
