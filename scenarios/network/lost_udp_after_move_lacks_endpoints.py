"""AVA11: offered_directory_lacks_endpoints.py with a client that has moved by UDP, and needs the endpoints only afterwards."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--lose-udp")
runpy.run_path(str(Path(__file__).with_name("offered_directory_lacks_endpoints.py")))
