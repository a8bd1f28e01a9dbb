#!/usr/bin/env python3
"""Plans pools of four machines with the given release, and creates their cluster directory. See README.md."""

import argparse
import re
import subprocess
import tempfile
from pathlib import Path

SERVER_HOSTS = [f"{operator}-{index}" for operator in "ab" for index in range(4)]
PUBLISHER_HOSTS = ["publisher", "publisher-1", "publisher-2"]


def count_listed_records(max_records: int) -> int:
    """Leaves room for one large update, and for the small ones."""
    return max_records * 31 // 32


def generate_cluster(
    binary: str,
    directory: Path,
    max_records: int,
    addresses: list[str],
    plan_options: str,
    lane_factor: int = 1,
    generate_options: str = "",
) -> None:
    """`addresses` are those of SERVER_HOSTS and PUBLISHER_HOSTS. `lane_factor` widens the lanes that carry updates."""
    with tempfile.TemporaryDirectory() as plan:
        options = f"--machines 4 --datagram-size 8972 --scan-rate 2.2 --records {max_records} {plan_options}"
        # It exits with 1 if the load exceeds the capacity that it predicts.
        subprocess.run([binary, "plan", *options.split(), "--output", plan], check=False)
        path = Path(plan, "placement.toml")
        placement = path.read_text().replace("expose_management = false", "expose_management = true")
        for host, address in zip(SERVER_HOSTS + PUBLISHER_HOSTS, addresses, strict=False):
            placement = re.sub(rf"(\[hosts\.{host}\]\n)", rf'\1address = "{address}"\n', placement)
        path.write_text(placement)
        spec = Path(plan, "spec.toml")
        pattern = r"((?:worker|replication|publisher)_lane_bytes = )(\d+)"
        spec.write_text(re.sub(pattern, lambda match: f"{match[1]}{lane_factor * int(match[2])}", spec.read_text()))
        options = (
            f"--spec {spec} --placement {path} --profile fleet --details full --no-agent --base-port 7000 "
            f"--synthetic {count_listed_records(max_records)} --max-records {max_records} "
            f"--set settings.max_records_limit={2 * max_records} {generate_options}"
        )
        subprocess.run([binary, "cluster", "generate", "--dir", directory, *options.split()], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("directory", type=Path)
    parser.add_argument("addresses", nargs=11, help="of a-0 to a-3, b-0 to b-3 and the three publishers")
    parser.add_argument("--records", type=int, default=16_000_000, help="max_records")
    parser.add_argument("--clients", type=int, required=True, help="for which the leases and links have room")
    options = parser.parse_args()
    plan_options = f"--machine-cpus 8 --clients {options.clients}"
    generate_cluster(options.binary, options.directory, options.records, options.addresses, plan_options)


if __name__ == "__main__":
    main()
