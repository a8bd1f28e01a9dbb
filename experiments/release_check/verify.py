#!/usr/bin/env python3
"""Checks the records of scenarios, and prints a verdict for each promise. Usage: verify.py DIRECTORY..."""

import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import verify_answers
import verify_service
import verify_traffic
from record import Finding, Record

PROMISES = {
    "exact": "An answer is that of the named saved version, or an explicit refusal",
    "monotonic": "No client returns to an older version",
    "fresh": "No answer is usable for longer than the bound after its successor",
    "durable": "Every store exports every saved version, with the confirmed changes",
    "results": "Every check gets one result within its timeout",
    "client traffic": "Four requests of one size in every tick, and no larger or further response",
    "server traffic": "One size and rate on every link while its sender runs",
    "streams": "Without UDP, lookups continue with constant traffic",
    "activity hidden": "Busy and idle clients have the same distribution of send intervals",
    "lookups hidden": "Decrypted slots and logs show nothing of the lookups",
    "on time": "The required share of the due slots is on time",
    "service": "Harmless links, new clients and new entries are served meanwhile",
    "versions": "An update is saved within 30 s",
    "fair": "Overload is shared equally, and locks nobody out",
    "runbook": "The runbook's commands succeed on running nodes",
    "recovery": "All nodes become ready after a fault, without a person",
    "no crash": "No process exits by itself",
    "complete record": "The scenario ran to its end, and the capture has every packet",
}


def verify_record(record: Record) -> list[Finding]:
    verifiers = verify_answers.VERIFIERS + verify_traffic.VERIFIERS + verify_service.VERIFIERS
    return [finding for verify in verifiers for finding in verify(record)]


def verify_directory(directory: Path) -> list[Finding]:
    try:
        findings = verify_record(Record(directory))
    except Exception:
        findings = [Finding("complete record", 1, [traceback.format_exc()[-500:]])]
    (directory / "figures.txt").write_text("".join(f"{item.promise}: {item.note}\n" for item in findings if item.note))
    return findings


def print_verdicts(directories: list[Path]) -> bool:
    """Returns whether no promise is broken."""
    with ProcessPoolExecutor() as executor:
        results = list(zip(directories, executor.map(verify_directory, directories), strict=True))
    for promise, description in PROMISES.items():
        findings = [(directory.name, item) for directory, items in results for item in items if item.promise == promise]
        count = sum(item.observation_count for _, item in findings)
        failed = [(name, item.failures) for name, item in findings if item.failures]
        print(f"{'BROKEN' if failed else 'holds' if count else 'not checked':12}{promise:17}{count:10,}  {description}")
        for name, failures in failed[:12]:
            print(f"    {name}: {len(failures)}, first {str(failures[:2])[:700]}")
    return not any(item.failures for _, items in results for item in items)


if __name__ == "__main__":
    sys.exit(not print_verdicts([Path(argument) for argument in sys.argv[1:]]))
