"""The measured wall-clock and CPU seconds of each job, which determine its order and its reservation."""

import csv
from math import ceil
from pathlib import Path
from typing import NamedTuple

from job import REPOSITORY, CpuClass, Job

DURATIONS_PATH = REPOSITORY / ".ci" / "durations.tsv"
# A job's load comes in bursts, so it reserves more than its mean.
LOAD_MARGIN = 1.3
MIN_RESERVED_SHARE = 1 / 4
# Sums of these steps are exact in floating point.
SHARE_STEP_COUNT = 16


class Duration(NamedTuple):
    seconds: int
    cpu_seconds: int


def read_durations(path: Path) -> dict[str, Duration]:
    with path.open(newline="") as file:
        return {name: Duration(int(seconds), int(cpu)) for name, seconds, cpu in csv.reader(file, "excel-tab")}


def write_durations(path: Path, durations: dict[str, Duration]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file, "excel-tab", lineterminator="\n").writerows(
            [name, *durations[name]] for name in sorted(durations)
        )


def apply_duration(job: Job, duration: Duration) -> None:
    job.estimated_seconds = duration.seconds
    if job.cpu_class is CpuClass.SHARED:
        share = LOAD_MARGIN * duration.cpu_seconds / duration.seconds / job.cpu_count
        job.reserved_share = min(1, max(MIN_RESERVED_SHARE, ceil(share * SHARE_STEP_COUNT) / SHARE_STEP_COUNT))
