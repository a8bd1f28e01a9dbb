"""The promises about answers and saved versions."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import model
from record import Event, Finding, Record


def get_version_steps(record: Record) -> dict[int, int]:
    """Returns the step of each version whose export equals the model."""
    return {row["version"]: row["step"] for row in record.events["export"] if row["step"] is not None}


def list_answers(record: Record) -> list[Event]:
    return [check for check in record.checks if check["result"]["status"] != "refused"]


def is_exact(check: Event, steps: dict[int, int]) -> bool:
    result = check["result"]
    for decision in check.get("decisions", []):
        matches = model.find_matches(check["url"], steps[decision["version"]]) if decision["version"] in steps else []
        if (decision["expression"], decision["threat_type"]) not in [match[:2] for match in matches]:
            return False
    if result["status"] == "refused":
        return bool(result.get("code")) and "version" not in result
    actual = [(match["expression"], match["threat_type"], match["detail"]) for match in result.get("matches", [])]
    expected = model.find_matches(check["url"], steps[result["version"]]) if result["version"] in steps else None
    return actual == expected and (result["status"] == "listed") == bool(actual)


def verify_exactness(record: Record) -> Iterator[Finding]:
    steps = get_version_steps(record)
    failures: list[object] = [check for check in record.checks if not is_exact(check, steps)]
    counts = Counter(check["result"].get("code") or check["result"]["status"] for check in record.checks)
    yield Finding("exact", len(record.checks), failures, str(dict(counts)))


def verify_order(record: Record) -> Iterator[Finding]:
    newest, failures = dict[str, tuple[int, float]](), list[object]()
    for check in list_answers(record):
        version, (newest_version, time) = check["result"]["version"], newest.get(check["client"], (0, 0))
        if version < newest_version and check["start"] > time:
            failures.append(check)
        if version > newest_version:
            newest[check["client"]] = (version, check["time"])
    yield Finding("monotonic", len(list_answers(record)), failures)


def verify_freshness(record: Record) -> Iterator[Finding]:
    """An agent's answer may be used until `valid_ms` after its request, so that time counts too."""
    saves = record.events["saved"] + record.events["seen"]
    successor_times = {
        version: min((save["time"] for save in saves if save["version"] > version), default=float("inf"))
        for version in {check["result"]["version"] for check in list_answers(record)}
    }
    failures, max_seconds = list[object](), 0.0
    for check in list_answers(record):
        successor_time = successor_times[check["result"]["version"]]
        max_seconds = max(max_seconds, check["time"] - successor_time)
        last_use = max(check["time"], check["start"] + check["result"].get("valid_ms", 0) / 1000)
        if last_use - successor_time > record.settings["freshness_seconds"]:
            failures.append((f"usable for {last_use - successor_time:.1f} s", check))
    note = f"at most {max_seconds:.1f} of {record.settings['freshness_seconds']} s behind"
    yield Finding("fresh", len(list_answers(record)), failures, note)


def verify_durability(record: Record) -> Iterator[Finding]:
    """All six stores export one list for each version. No step is skipped or undone, except by a declared restore."""
    exports, failures = defaultdict[int, list[Event]](list), list[object]()
    for row in record.events["export"]:
        exports[row["version"]].append(row)
    steps = get_version_steps(record)
    failures += [
        row for rows in exports.values() for row in rows if row["step"] is None or row["step"] != steps[row["version"]]
    ]
    failures += [save for save in record.events["saved"] if steps.get(save["version"]) != save["step"]]
    failures += [seen for seen in record.events["seen"] if seen["version"] not in steps]
    failures += [version for version in steps if steps.get(version + 1, steps[version]) < steps[version]]
    for restore in record.events["restore"]:
        first_version = min((version for version in steps if version >> 40), default=0)
        failures += [restore] * (
            steps.get(first_version)
            not in (
                restore["step"],
                *(save["step"] for save in record.events["saved"] if save["version"] == first_version),
            )
        )
    yield Finding("durable", len(record.events["export"]), failures, f"{len(exports)} versions")


def verify_results(record: Record) -> Iterator[Finding]:
    """The timeout is ten ticks. New versions can double it, and a change of the link profile adds two ticks and deadlines."""
    ticks_ms = [use["tick_ms"] for row in record.series for use in row.get("link_profiles", {}).values()]
    timeout_seconds = 22 * max(ticks_ms) / 1000 + 7 if ticks_ms else 20 * record.settings["tick_seconds"] + 1
    counts = Counter(row["lookup_index"] for row in record.replay_results)
    last_offset_ms = 1000 * (record.end - record.start - timeout_seconds)
    indices = [index for index, row in enumerate(record.lookups) if int(row[0]) < last_offset_ms]
    failures: list[object] = [record.lookups[index] for index in indices if counts[index] != 1]
    failures += record.events["no_result"]
    failures += [check for check in record.checks if check["time"] - check["start"] > timeout_seconds]
    yield Finding("results", len(indices) + len(record.events["check"]), failures)


VERIFIERS = [verify_exactness, verify_order, verify_freshness, verify_durability, verify_results]
