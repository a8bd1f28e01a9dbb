"""Assigns CPUs to jobs. It does no I/O."""

from collections.abc import Iterator

from job import CpuClass, Job, matches_any

# The share of the CPUs that BACKGROUND jobs never use, and SHARED jobs only while no EXCLUSIVE job waits.
EXCLUSIVE_CPU_SHARE = 7 / 16


class Scheduler:
    """Tracks the reservations. A cluster sizes and pins its threads by its affinity mask, so each job gets few CPUs."""

    def __init__(self, cpus: list[int]) -> None:
        self.all_cpus = cpus
        self.shared_cpus = cpus[int(len(cpus) * EXCLUSIVE_CPU_SHARE) :]
        self.reservations: dict[Job, list[int]] = {}
        self.reserved_shares = dict.fromkeys(cpus, 0.0)

    def assign_cpus(self, ready_jobs: list[Job]) -> Iterator[tuple[Job, list[int]]]:
        """Reserves CPUs for those of `ready_jobs` that fit, longest first, and yields each with its affinity mask."""
        is_exclusive_job_ready = any(job.cpu_class is CpuClass.EXCLUSIVE for job in ready_jobs)
        # The first job of each class that does not fit keeps later jobs off its CPUs, so that it cannot starve.
        draining_cpus: dict[CpuClass, list[int]] = {}
        active_names = {job.name for job in [*ready_jobs, *self.reservations]}
        for job in sorted(ready_jobs, key=lambda job: -job.estimated_seconds):
            if job.predecessors and any(matches_any(name, job.predecessors) for name in active_names):
                continue
            if job.cpu_class is CpuClass.SETUP:
                self.reservations[job] = []
                yield job, self.get_affinity(job)
                continue
            if job.cpu_class is CpuClass.EXCLUSIVE:
                cpu_count = min(job.cpu_count, len(self.all_cpus))
                candidates = self.list_cpus_without_compilers()
            else:
                cpu_count = min(job.cpu_count, len(self.shared_cpus))
                is_confined = is_exclusive_job_ready or job.cpu_class is CpuClass.BACKGROUND
                candidates = (self.shared_cpus if is_confined else self.all_cpus)[::-1]
            excluded_cpus = {cpu for cpus in draining_cpus.values() for cpu in cpus}
            candidates = [cpu for cpu in candidates if cpu not in excluded_cpus]
            cpus = self.sort_candidates(job, candidates)[:cpu_count]
            if len(cpus) < cpu_count:
                continue
            if all(self.reserved_shares[cpu] + job.reserved_share <= 1 for cpu in cpus):
                self.reservations[job] = cpus
                for cpu in cpus:
                    self.reserved_shares[cpu] += job.reserved_share
                yield job, self.get_affinity(job)
            else:
                draining_cpus.setdefault(job.cpu_class, cpus)

    def sort_candidates(self, job: Job, cpus: list[int]) -> list[int]:
        """Puts the least reserved CPUs first, except that BACKGROUND jobs fill one pair after another.

        Their reservations last for minutes. Spread out, they would leave no CPUs for a wide job with a high load.
        """
        if job.cpu_class is CpuClass.BACKGROUND:
            return sorted(cpus, key=lambda cpu: max(1, self.reserved_shares[cpu] + job.reserved_share))
        return sorted(cpus, key=self.reserved_shares.__getitem__)

    def release_cpus(self, job: Job) -> None:
        for cpu in self.reservations.pop(job):
            self.reserved_shares[cpu] -= job.reserved_share

    def get_affinity(self, job: Job) -> list[int]:
        wide_masks = {CpuClass.SETUP: self.all_cpus, CpuClass.BACKGROUND: self.shared_cpus}
        return sorted(wide_masks.get(job.cpu_class, self.reservations[job]))

    def list_cpus_without_compilers(self) -> list[int]:
        used = {cpu for job in self.reservations if not job.is_real_time() for cpu in self.get_affinity(job)}
        return [cpu for cpu in self.all_cpus if cpu not in used]
