"""The unit of work of the queue."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from enum import Enum, auto
from fnmatch import fnmatchcase
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


class CpuClass(Enum):
    """How a job gets its CPUs."""

    # All CPUs, with network access. No EXCLUSIVE job runs meanwhile.
    SETUP = auto()
    # The idle time of the CPUs that SHARED jobs use, with network access. For work that does not depend on a clock.
    BACKGROUND = auto()
    # CPUs that other SHARED jobs use too, as far as their measured loads fit.
    SHARED = auto()
    # CPUs that no other job uses.
    EXCLUSIVE = auto()


@dataclass(eq=False)
class Job:
    """One command. The defaults suit a command that has never been measured."""

    name: str
    command: list[str]
    cpu_class: CpuClass
    dependencies: list[str] = field(default_factory=list)
    # Patterns of the jobs that go first if they are ready or running. Unlike dependencies, they need not be selected or pass.
    predecessors: list[str] = field(default_factory=list)
    cpu_count: int = 2
    # The share of its CPUs that the job reserves.
    reserved_share: float = 1.0
    estimated_seconds: float = 120
    working_directory: Path = REPOSITORY
    is_expected_failure: bool = False
    # Whether the temporary files of a SHARED or EXCLUSIVE job are on disk, instead of on a tmpfs.
    uses_disk: bool = False
    # Returns the jobs that are only known after this one has passed.
    list_further_jobs: Callable[[], list["Job"]] = list

    def is_real_time(self) -> bool:
        return self.cpu_class in (CpuClass.SHARED, CpuClass.EXCLUSIVE)


def matches_any(name: str, patterns: Iterable[str]) -> bool:
    """Returns whether one of the glob `patterns` matches `name`, or its part before a `/`, a `::` or a space."""
    suffixes = ("", "/*", "::*", " *")
    return any(
        name == pattern or fnmatchcase(name, pattern.rstrip("/") + suffix)
        for pattern in patterns
        for suffix in suffixes
    )
