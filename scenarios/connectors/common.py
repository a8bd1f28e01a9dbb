"""A local cluster in its own namespaces.

Environment: BLINDLIST_BIN (directory of the programs).
Exit status: 1 if the bug shows, 0 if the promise holds, 2 if the harness failed.
"""

import json
import os
import subprocess
import sys
import tempfile
import traceback

IS_CONTROL = "--control" in sys.argv


def get_binary():
    return os.path.join(os.environ["BLINDLIST_BIN"], "blindlist")


def run_isolated(run_test, timeout_seconds=175):
    """Runs run_test(directory) in new network and PID namespaces. run_test returns whether the bug showed."""
    if "BLINDLIST_ISOLATED" not in os.environ:
        command = [
            "unshare",
            *(["--map-root-user"] if os.geteuid() else []),
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-c",
            f'ip link set lo up || exit 2; timeout {timeout_seconds} "$@"',
            "_",
            sys.executable,
            "-Bu",
            *sys.argv,
        ]
        with tempfile.TemporaryDirectory(prefix="bl-", ignore_cleanup_errors=True) as directory:
            status = subprocess.run(command, env=os.environ | {"BLINDLIST_ISOLATED": directory}).returncode
        status = {10: 0, 11: 1}.get(status, 2)
        print("RESULT:", ["the promise holds", "the bug shows", "the harness failed"][status])
        sys.exit(status)
    try:
        status = 11 if run_test(os.environ["BLINDLIST_ISOLATED"]) else 10
    except BaseException:
        traceback.print_exc()
        status = 2
    os._exit(status)


class Cluster:
    def __init__(self, directory, entries, options=()):
        self.directory = f"{directory}/run"
        with open(f"{directory}/list.jsonl", "w") as file:
            file.writelines(
                json.dumps({"url": entry, "threat_type": "malware", "detail": "test"}) + "\n" for entry in entries
            )
        self.start_result = self.run_command(
            "cluster", "up", "--list", f"{directory}/list.jsonl", "--timeout", "100", *options
        )
        assert self.start_result.returncode == 0, self.start_result.stderr

    def run_command(self, *arguments, **options):
        return subprocess.run(
            [get_binary(), *arguments, "--dir", self.directory], capture_output=True, text=True, **options
        )
