#!/usr/bin/env python3
"""Creates a cluster directory for separate machines from the output of `plan`. See README.md."""

import argparse
import re
import subprocess
from pathlib import Path

# The largest datagrams for an MTU of 9,000 within an operator, and of 1,500 between the parties.
OPERATOR_DATAGRAM_SIZE, REPLICATION_DATAGRAM_SIZE = 8972, 1400


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Further options go to `cluster generate`.")
    parser.add_argument("--binary", required=True)
    parser.add_argument("--plan", type=Path, required=True, help="the --output directory of `plan`")
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--records", required=True)
    parser.add_argument("--addresses", required=True, help="comma-separated: a's machines, b's, and the publisher")
    options, generate_arguments = parser.parse_known_args()
    addresses = iter(options.addresses.split(","))
    placement = (options.plan / "placement.toml").read_text()
    placement = placement.replace("expose_management = false", "expose_management = true")
    placement = re.sub(r"(?m)^\[hosts\..*\]$", lambda match: f'{match[0]}\naddress = "{next(addresses)}"', placement)
    placement_path = options.plan / "addressed-placement.toml"
    placement_path.write_text(placement)
    command = [options.binary, "cluster", "generate", "--dir", options.dir, "--spec", options.plan / "spec.toml"]
    command += ["--placement", placement_path, "--base-port", "7000", "--synthetic", options.records]
    command += ["--max-records", options.records, "--set", f"settings.datagram_size={OPERATOR_DATAGRAM_SIZE}"]
    subprocess.run(command + generate_arguments, check=True)
    replication_path = options.dir / "public" / "replication.toml"
    setting = f"datagram_size = {REPLICATION_DATAGRAM_SIZE}"
    replication_path.write_text(re.sub(r"datagram_size = \d+", setting, replication_path.read_text()))


if __name__ == "__main__":
    main()
