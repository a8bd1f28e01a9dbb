#!/usr/bin/env python3
"""Runs one client machine: sessions that stay for the whole run, and a ramp. See README.md."""

import argparse
import subprocess
import sys
from pathlib import Path

CHECKS_PER_SESSION_SECOND = 0.01


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Further options go to both `load` processes.")
    parser.add_argument("--binary", required=True)
    parser.add_argument("--output", type=Path, required=True, help="for records, series, logs and process IDs")
    parser.add_argument("--index", type=int, required=True, help="of this machine, from 0")
    parser.add_argument("--machines", type=int, required=True, help="the client machines; a multiple of --group-count")
    parser.add_argument("--group-count", type=int, required=True, help="the frontend groups of an operator")
    parser.add_argument("--base", type=int, required=True, help="the sessions that stay, on all machines together")
    parser.add_argument("--steps", type=int, nargs="+", required=True, help="the sessions in each step, with --base")
    parser.add_argument("--step-seconds", type=int, default=150)
    options, load_arguments = parser.parse_known_args()
    base_count, *step_counts = (total // options.machines for total in [options.base, *options.steps])
    ramp_arguments = [f"--clients={step_counts[0] - base_count}"]
    for step_index in range(1, len(step_counts)):
        added_count = step_counts[step_index] - step_counts[step_index - 1]
        ramp_arguments.append(f"--add-clients={step_index * options.step_seconds * 1000}:{added_count}")
    parts = [("base", base_count, [f"--clients={base_count}"]), ("ramp", step_counts[-1] - base_count, ramp_arguments)]
    processes = []
    for part_index, (name, session_count, arguments) in enumerate(parts):
        prefix = options.output / f"{name}-{options.index}"
        command = [options.binary, "load", *arguments, *load_arguments]
        command += [f"--rate={session_count * CHECKS_PER_SESSION_SECOND}", f"--seed={2 * options.index + part_index}"]
        command += [f"--groups={options.index % options.group_count}", "--listed-share=0.01", "--updated-share=0.01"]
        command += [f"--record={prefix}.record", f"--series={prefix}.series"]
        with prefix.with_suffix(".log").open("w") as log:
            processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        prefix.with_suffix(".pid").write_text(str(processes[-1].pid))
    sys.exit(max(abs(process.wait()) for process in processes))


if __name__ == "__main__":
    main()
