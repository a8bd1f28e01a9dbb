# expected-failure: 1084
"""The case --no-additions of upgrade_outdates_complete_download.py, in which the complete file equals an old copy."""

import runpy
import sys

sys.argv.append("--no-additions")
runpy.run_module("upgrade_outdates_complete_download")
