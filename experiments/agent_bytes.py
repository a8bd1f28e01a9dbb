#!/usr/bin/env python3
"""Captures the links of a real agent at the 30 s tick, and prints its bytes per day with IP and UDP headers.

Usage, as root: unshare --net agent_bytes.py BINARY [OPTIONS OF `cluster up`]

The list is short, but the link profile has the `max_depth` of 16 million records, which alone fixes the sizes.
Releases without `resize` need a table of that capacity.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TICK_SECONDS, TICK_COUNT = 30, 10
MAX_DEPTH, MAX_RECORDS = 22, 16_000_000
IPV4_UDP_HEADER_SIZE = 28


def run_command(*arguments: object) -> str:
    return subprocess.run([*map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def capture_agent(binary: str, directory: Path) -> list[tuple[float, int]]:
    """Returns the time and the UDP payload size of each datagram of the agent, while it checks a URL and a version arrives."""
    nodes = json.loads(run_command(binary, "cluster", "status", "--dir", directory, "--json"))["nodes"]
    pid = next(node["pid"] for node in nodes if node["role"] == "agent")
    sockets = [line.split()[3] for line in run_command("ss", "-Huanp").splitlines() if f"pid={pid}," in line]
    expression = " or ".join(f"udp port {address.rsplit(':', 1)[1]}" for address in sockets)
    command = ["timeout", str((TICK_COUNT + 2) * TICK_SECONDS), "tcpdump", "-i", "lo", "-lnqtt", expression]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as capture:
        update = directory / "update.jsonl"
        update.write_text(
            json.dumps({"op": "upsert", "url": "new.example/", "threat_type": "malware", "detail": "x" * 200})
        )
        run_command(binary, "publish", "--dir", directory, "--update", update)
        time.sleep(4 * TICK_SECONDS)
        result = subprocess.run([binary, "check", "--dir", directory, "https://new.example/"], stdout=sys.stderr)
        assert result.returncode == 1, f"check exited with {result.returncode}; expected 1"
        text, _ = capture.communicate()
    return [(float(seconds), int(size)) for seconds, size in re.findall(r"^(\S+) .* length (\d+)$", text, re.M)]


def main() -> None:
    binary, *options = sys.argv[1:]
    # Without segmentation offload, the capture has each datagram as a network would.
    run_command("ip", "link", "set", "lo", "up", "gso_max_segs", 1)
    can_resize = "  resize " in run_command(binary, "--help")
    with tempfile.TemporaryDirectory() as scratch:
        directory = Path(scratch, "cluster")
        try:
            run_command(
                binary, "cluster", "up", "--dir", directory, "--profile", "fleet", "--synthetic", 1000,
                "--max-records", 2000 if can_resize else MAX_RECORDS, "--clients", 20, "--worker-threads", 1, *options,
            )  # fmt: skip
            if can_resize:
                run_command(binary, "resize", "--dir", directory, "--max-depth", MAX_DEPTH)
            time.sleep(2 * TICK_SECONDS)
            datagrams = capture_agent(binary, directory)
        finally:
            run_command(binary, "cluster", "down", "--dir", directory)
    # The window starts and ends in the middle of a tick, when no datagram is due.
    start = datagrams[0][0] + TICK_SECONDS / 2
    sizes = [size for seconds, size in datagrams if start <= seconds < start + TICK_COUNT * TICK_SECONDS]
    daily_bytes = (sum(sizes) + IPV4_UDP_HEADER_SIZE * len(sizes)) * 86_400 / (TICK_COUNT * TICK_SECONDS)
    print(
        f"{len(sizes)} datagrams of {sorted(set(sizes))} bytes in {TICK_COUNT} ticks: {daily_bytes / 1e6:.2f} MB a day"
    )


if __name__ == "__main__":
    main()
