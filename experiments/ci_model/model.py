"""Estimates the duration of .ci/run on 32 CPUs from .ci/durations.tsv, with the real catalog and scheduler.

Usage: model.py [RUNNER_DIRECTORY]. The build and the tests take their recorded times, varied by 5%. The background
jobs divide the CPU time that the tests leave idle on their CPUs. The cache of releases is taken to be full.
"""

import importlib
import random
import statistics
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, sys.argv[1] if len(sys.argv) > 1 else str(Path(__file__).parents[2] / ".ci" / "runner"))
catalog, durations, scheduler = map(importlib.import_module, ["catalog", "durations", "scheduler"])
CPU_COUNT = 32
# The mean number of CPUs that one background job can use.
MAX_BACKGROUND_LOAD = 8
RECORDS = durations.read_durations(durations.DURATIONS_PATH)


def list_jobs() -> list[Any]:
    """Adds the tests, which the catalog only knows after a build."""
    jobs = catalog.list_jobs(False)
    for name in sorted(RECORDS.keys() - {job.name for job in jobs}):
        if name.startswith("tests/"):
            cpu_class = catalog.CpuClass["BACKGROUND" if name.startswith("tests/simulator") else "SHARED"]
            job = catalog.Job(name, [], cpu_class, ["build"], cpu_count=8 if name == "tests/workspace" else 2)
            jobs += catalog.configure_jobs([job])
    return list(jobs)


def simulate_run(seed: int) -> dict[str, int]:
    """Returns the second at which the last job of each class ends."""
    generator, queue, pending = random.Random(seed), scheduler.Scheduler(list(range(CPU_COUNT))), list_jobs()
    running: dict[Any, list[int]] = {}
    # CPU seconds for a background job, and otherwise seconds.
    remaining: dict[Any, float] = {}
    passed: set[str] = set()
    end_times, now, has_change = {}, 0, True
    while pending or running:
        ready_jobs = [job for job in pending if passed.issuperset(job.dependencies)] if has_change else []
        for job, cpus in queue.assign_cpus(ready_jobs):
            pending.remove(job)
            seconds, cpu_seconds = RECORDS.get(job.name, (60, 30))
            running[job] = cpus
            remaining[job] = generator.uniform(0.95, 1.05) * (cpu_seconds if is_background(job) else seconds)
        loads = [0.0] * CPU_COUNT
        for job, cpus in running.items():
            seconds, cpu_seconds = RECORDS.get(job.name, (60, 30))
            for cpu in [] if is_background(job) else cpus:
                loads[cpu] += cpu_seconds / seconds / len(cpus)
        background_count = sum(map(is_background, running))
        now, has_change = now + 1, False
        for job, cpus in list(running.items()):
            idle = sum(max(0, 1 - loads[cpu]) for cpu in cpus)
            remaining[job] -= min(MAX_BACKGROUND_LOAD, idle / background_count) if is_background(job) else 1
            if remaining[job] <= 0:
                del running[job]
                queue.release_cpus(job)
                passed.add(job.name)
                end_times[job.cpu_class.name], has_change = now, True
    return end_times


def is_background(job: Any) -> bool:
    return bool(job.cpu_class.name == "BACKGROUND")


results = list(map(simulate_run, range(5)))
print({name: round(statistics.mean(result[name] for result in results)) for name in results[0]})
print("seconds:", sorted(max(result.values()) for result in results))
