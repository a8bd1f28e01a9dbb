"""The promises about slots, new versions and recovery, which each phase states."""

import statistics
from collections import Counter
from collections.abc import Iterator

from record import Event, Finding, Record

DEADLINE_SECONDS, MAX_PUBLICATION_SECONDS = 3, 30
OUTCOMES = ("on_time", "late", "refused", "lost", "invalid")
# Responses leave in batches, so the slots of this much time can fall on either side of an interval's bounds.
BOUNDARY_SECONDS = 0.25


def measure_slots(record: Record, start: float, end: float) -> tuple[float, str]:
    """Returns the share of the due slots that were on time. A slot that was never sent counts as missed."""
    counts, due_count, previous_ms, lateness_ms = Counter[str](), 0.0, 0, 0.0
    session_count, tick_seconds = record.settings["session_count"], record.settings["tick_seconds"]
    for row in record.series:
        if start < record.start + row["time_ms"] / 1000 <= end:
            profiles = row.get("link_profiles", {}).values()
            rate = (session_count - sum(use["clients"] for use in profiles)) / tick_seconds
            rate += sum(1000 * use["clients"] / use["tick_ms"] for use in profiles)
            due_count += rate * (row["time_ms"] - previous_ms) / 1000
            counts += Counter({outcome: row["slots"][outcome] for outcome in OUTCOMES})
            lateness_ms = max(lateness_ms, row["max_link_lateness_ms"])
        previous_ms = row["time_ms"]
    min_due_count = due_count - BOUNDARY_SECONDS * session_count / tick_seconds
    share = counts["on_time"] / max(counts.total(), min_due_count, 1)
    return share, f"{share:.2%} of {due_count:.0f} due {dict(counts)}, generator lateness {lateness_ms:.0f} ms"


def list_checks(record: Record, start: float, end: float) -> list[Event]:
    return [check for check in record.checks if start < check["start"] and check["time"] <= end]


def verify_slots(record: Record) -> Iterator[Finding]:
    stalls = [
        f"{event['seconds']:.1f} s at {record.describe_time(event['time'])}" for event in record.events["relay_stall"]
    ]
    yield Finding("on time", 0, [], f"the relay of the delayed network stalled for {stalls}" * bool(stalls))
    for phase in record.phases:
        start, end, tick_seconds = (
            phase["measured_start"] + DEADLINE_SECONDS,
            phase["end"],
            record.settings["tick_seconds"],
        )
        # Sessions are not spread evenly over a tick.
        end -= (end - start + 0.05) % tick_seconds - 0.05
        if end - start < 1:
            continue
        share, note = measure_slots(record, start, end)
        note = f"{record.describe_time(phase['time'])}: {note}"
        if phase["on_time"] is None:
            yield Finding("on time", 0, [], note)
            continue
        yield Finding("on time", 1, [f"{note}; expected {phase['on_time']:.1%}"] * (share < phase["on_time"]), note)
        checks = [check for check in list_checks(record, start, phase["end"]) if "harmless" in check["url"]]
        yield Finding("service", len(checks), [check for check in checks if check["result"]["status"] == "refused"])


def verify_publications(record: Record) -> Iterator[Finding]:
    saves = {save["step"]: save["time"] for save in record.events["saved"]}
    for attempt in record.events["publish"]:
        end = float(saves.get(attempt["step"]) or record.end)
        phases = [phase for phase in record.phases if phase["has_versions"]]
        seconds = sum(max(0, min(end, phase["end"]) - max(attempt["time"], phase["time"])) for phase in phases)
        failure = f"step {attempt['step']} from {record.describe_time(attempt['time'])} took {seconds:.1f} s"
        yield Finding("versions", 1, [failure] * (seconds > MAX_PUBLICATION_SECONDS), failure * (seconds > 10))


def verify_fairness(record: Record) -> Iterator[Finding]:
    """A busy session always has a lookup, so its answers count its served slots. They must vary no more than by chance."""
    for phase in filter(lambda phase: phase.get("is_shared"), record.phases):
        ended = [check for check in record.checks if phase["time"] < check["time"] <= phase["end"]]
        answers = Counter(check["client"] for check in ended if check["result"]["status"] == "listed")
        counts = sorted(answers[str(index)] for index in range(record.settings["busy_session_count"] or 1))
        tick_count = (phase["end"] - phase["time"]) / record.settings["tick_seconds"]
        mean, deviation = statistics.mean(counts), statistics.pstdev(counts)
        chance = (mean * max(0, 1 - mean / tick_count)) ** 0.5
        note = f"{phase['label']}: answers per session in {tick_count:.0f} ticks: {counts[0]} to {counts[-1]}, "
        note += f"mean {mean:.1f}, deviation {deviation:.2f}, by chance {chance:.2f}"
        yield Finding("fair", len(counts), [note] * (counts[0] == 0 or deviation > 1.25 * chance + 0.5), note)


def verify_requirements(record: Record) -> Iterator[Finding]:
    for event in record.events["requirement"]:
        note = f"{record.describe_time(event['time'])}: {event['label']}: {event['seconds']} s"
        yield Finding(event["promise"], 1, [(note, event["causes"])] * (event["seconds"] is None), note)
    # 137 follows SIGKILL.
    failures: list[object] = [event for event in record.events["exit"] if event["code"] not in (0, 137)]
    failures += record.events["end"][0]["exited"] + [name for name, text in record.logs.items() if "panicked" in text]
    yield Finding("no crash", len(record.events["spawn"]), failures)
    yield Finding(
        "complete record",
        1,
        [*record.events["error"], *record.capture_drops] + ["no end"] * (not record.events["done"]),
    )


VERIFIERS = [verify_slots, verify_publications, verify_fairness, verify_requirements]
