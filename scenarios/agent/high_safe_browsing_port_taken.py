"""CLI17: plain_safe_browsing_port_taken.py with a `safe_browsing_address` above port 1023."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--high-port")
runpy.run_path(str(Path(__file__).with_name("plain_safe_browsing_port_taken.py")))
