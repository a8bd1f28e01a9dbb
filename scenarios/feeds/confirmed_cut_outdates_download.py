# variant: --same-size
"""The cases --comment and --same-size of unchanged_download_stays_outdated.py, in which a cut looks like a confirmed end."""

import runpy
import sys

if "--same-size" not in sys.argv:
    sys.argv.append("--comment")
runpy.run_module("unchanged_download_stays_outdated")
