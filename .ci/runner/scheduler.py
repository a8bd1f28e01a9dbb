"""Assigns CPUs to jobs. It does no I/O."""

from collections.abc import Iterator
from math import ceil

from job import CpuClass, Job

# A cluster sizes and pins its threads by its affinity mask, so jobs get whole groups of CPUs, and not one large pool.
CPUS_PER_GROUP = 2
# The share of the groups that BACKGROUND jobs never use, and SHARED jobs only while no EXCLUSIVE job waits.
EXCLUSIVE_GROUP_SHARE = 1 / 3


class Scheduler:
    """Tracks the reservations on groups of CPUs."""

    def __init__(self, cpus: list[int]) -> None:
        group_count = max(1, len(cpus) // CPUS_PER_GROUP)
        bounds = [index * len(cpus) // group_count for index in range(group_count + 1)]
        self.group_cpus = [cpus[bounds[index] : bounds[index + 1]] for index in range(group_count)]
        self.all_groups = range(group_count)
        self.shared_groups = range(int(group_count * EXCLUSIVE_GROUP_SHARE), group_count)
        self.reservations: dict[Job, list[int]] = {}

    def assign_cpus(self, ready_jobs: list[Job]) -> Iterator[tuple[Job, list[int]]]:
        """Reserves CPUs for those of `ready_jobs` that fit, longest first, and yields each with its CPUs."""
        is_exclusive_job_ready = any(job.cpu_class is CpuClass.EXCLUSIVE for job in ready_jobs)
        # The first job of each class that does not fit keeps later jobs off its groups, so that it cannot starve.
        draining_groups: dict[CpuClass, list[int]] = {}
        for job in sorted(ready_jobs, key=lambda job: -job.estimated_seconds):
            if job.cpu_class is CpuClass.SETUP:
                self.reservations[job] = []
                yield job, self.get_cpus(job)
                continue
            group_count = ceil(job.cpu_count / CPUS_PER_GROUP)
            if job.cpu_class is CpuClass.EXCLUSIVE:
                group_count = min(group_count, len(self.all_groups))
                candidates = self.list_groups_without_compilers()
            else:
                group_count = min(group_count, len(self.shared_groups))
                is_confined = is_exclusive_job_ready or job.cpu_class is CpuClass.BACKGROUND
                candidates = list(reversed(self.shared_groups if is_confined else self.all_groups))
            excluded_groups = {group for groups in draining_groups.values() for group in groups}
            candidates = [group for group in candidates if group not in excluded_groups]
            groups = sorted(candidates, key=self.get_reserved_share)[:group_count]
            if len(groups) < group_count:
                continue
            if all(self.get_reserved_share(group) + job.reserved_share <= 1 for group in groups):
                self.reservations[job] = groups
                yield job, self.get_cpus(job)
            else:
                draining_groups.setdefault(job.cpu_class, groups)

    def release_cpus(self, job: Job) -> None:
        del self.reservations[job]

    def get_reserved_share(self, group: int) -> float:
        return sum(job.reserved_share for job, groups in self.reservations.items() if group in groups)

    def get_affinity_groups(self, job: Job) -> list[int]:
        wide_groups = {CpuClass.SETUP: self.all_groups, CpuClass.BACKGROUND: self.shared_groups}
        return sorted(wide_groups.get(job.cpu_class, self.reservations[job]))

    def get_cpus(self, job: Job) -> list[int]:
        return [cpu for group in self.get_affinity_groups(job) for cpu in self.group_cpus[group]]

    def list_groups_without_compilers(self) -> list[int]:
        used = {group for job in self.reservations if not job.is_real_time() for group in self.get_affinity_groups(job)}
        return [group for group in self.all_groups if group not in used]
