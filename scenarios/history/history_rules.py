"""The rules of history_check.py. They read only record.json and the two captures, and import no product code."""

import bisect
import collections
import hashlib
import itertools
import json
import os
import re

import numpy

from harness.capture import group_client_ticks, read_client_packets
from harness.recording.entries import EXCEPTION, compute_list_digest, get_static_records, list_expressions

# A host that is busy may delay the recording of an event by this long.
SLACK_SECONDS = 1.5


class Report:
    def __init__(self):
        self.violations, self.counts, self.figures = collections.defaultdict(list), collections.Counter(), {}

    def require(self, rule, condition, *details):
        """rule starts with the ids of its promises."""
        self.counts[rule] += 1
        if not condition:
            self.violations[rule].append(details)
        return condition

    def print_summary(self, start_time):
        for rule, count in sorted(self.counts.items()):
            print(
                f"{'BROKEN' if self.violations.get(rule) else 'held  '} {len(self.violations.get(rule, [])):6} of {count:8}  {rule}"
            )
        for name, value in self.figures.items():
            print(f"{name}: {value}")

        def make_relative(match):
            return f"t={float(match[0]) - start_time:.3f}"

        for rule, violations in self.violations.items():
            for details in violations[: int(os.environ.get("EXAMPLE_COUNT", 3))]:
                print(rule, "|", re.sub(r"\b1\d{9}\.\d+", make_relative, str(details))[:900])


class History:
    """The expected list after each step, and the step of each version according to the stores' exports."""

    def __init__(self, record, report):
        self.record, self.static = record, get_static_records() | {"step.test/": ["other", "0"]}
        self.states, state, steps_by_digest = [], {}, collections.defaultdict(list)

        def hash_records(records):
            return {hashlib.sha256(expression.encode()).hexdigest(): value for expression, value in records.items()}

        static_hashes = hash_records(self.static)
        for step, changes in enumerate(record["steps"]):
            state = {expression: value for expression, value in (state | changes).items() if value}
            self.states.append(state)
            steps_by_digest[compute_list_digest(static_hashes | hash_records(state))].append(step)
        exports = collections.defaultdict(dict)
        for export in record["exports"]:
            exports[export["history"], export["listing"]["version"]][export["store"]] = export
        self.steps, self.issue_times = {}, {}
        for version, stores in sorted(exports.items()):
            digests = {export["digest"] for export in stores.values()} - {None}
            report.require("ANS5 all stores export the same list under one number", len(digests) == 1, version, digests)
            self.issue_times[version] = min(export["listing"]["issue_time"] for export in stores.values())
            steps = [step for digest in digests for step in steps_by_digest.get(digest, [])]
            if report.require("B1 PUB2 every saved version is the list after some step", steps, version):
                self.steps[version] = steps
        previous = (0, 0)
        for index, restore in enumerate(record["restores"], 1):
            earlier = [number for history, number in exports if history < index]
            later = [item["version"] for item in record["publications"] if item["history"] == index and item["version"]]
            if restore["is_declared"] and later:
                report.require(
                    "HIS1 a declared restore continues above every number", min(later) > max(earlier), restore
                )
        # An upper bound on the time at which each version was saved.
        self.saved_times = {}
        for publication in filter(lambda publication: publication["version"], record["publications"]):
            version = (publication["history"], publication["version"])
            report.require("ANS5 acknowledged numbers increase", version >= previous, publication)
            previous = version
            self.saved_times.setdefault(version, publication["end"])
            report.require(
                "PUB1 PUB2 an acknowledged version has its changes",
                publication["step"] in self.steps.get(version, []),
                publication,
            )
            holders = [name[0] for name, export in exports.get(version, {}).items() if export["digest"]]
            report.require(
                "B2 DUR1 DUR2 two stores of each operator export an acknowledged version",
                min(holders.count("a"), holders.count("b")) >= 2,
                publication,
                holders,
            )
        for index, restore in enumerate(record["restores"]):
            self.saved_times[index + 1, 0] = restore.get("ready_time", float("inf"))
        for check in record["checks"]:
            for result in check["results"]:
                if "version" in result and len(versions := self.list_versions(result["version"], result["time"])) == 1:
                    self.saved_times[versions[0]] = min(
                        self.saved_times.get(versions[0], result["time"]), result["time"]
                    )
        self.superseded_times, earliest = {}, float("inf")
        for version in sorted(set(self.steps) | set(self.saved_times), reverse=True):
            self.superseded_times[version] = earliest
            earliest = min(earliest, self.saved_times.get(version, earliest))

    def list_versions(self, number, time):
        """An undeclared restore may reuse numbers, so a number may stand for a version of each history that has begun by time."""
        history_count = 1 + sum(restore["time"] <= time for restore in self.record["restores"])
        return [
            (index, number)
            for index in range(history_count)
            if (index, number) in self.steps and self.issue_times[index, number] <= time + 1
        ]

    def get_matches(self, url, version):
        """Returns the entries that no exception cancels, most specific first."""
        state = self.states[self.steps[version][0]]
        records = {text: state.get(text) or self.static.get(text) for text in list_expressions(url)}
        exceptions = [expression for expression, value in records.items() if value == EXCEPTION]
        cancelled = {covering for exception in exceptions for covering in list_expressions(exception)}
        return [[expression, *value] for expression, value in records.items() if value and expression not in cancelled]


def list_matches(event):
    return [[match["expression"], match["threat_type"], match["detail"]] for match in event.get("matches", [])]


def find_faults(record, start, end, predicate):
    return [fault for fault in record["faults"] if fault["start"] <= end and start <= fault["end"] and predicate(fault)]


def check_events(check, report):
    """Compares a refusal with the events before it."""
    result, decisions = check["results"][0], [event for event in check["suspected"] if "version" in event]
    report.require(
        "STR1 a provisional event has no detail", all("detail" not in event for event in check["suspected"]), check
    )
    if result["status"] == "refused":
        report.require(
            "STR2 a refusal has the type of its decision, and of its last suspected event",
            [result.get("verified_threat_type"), result.get("threat_type")]
            == [events[-1].get("threat_type") if events else None for events in (decisions, check["suspected"])],
            check,
        )
    elif decisions:
        report.require(
            "STR3 only a later version takes a decision back",
            result["version"] > decisions[0]["version"]
            or result["version"] == decisions[0]["version"]
            and result["status"] == "listed",
            check,
        )


def check_decision_times(record, report):
    """With stripes, a check that meets no other undecided check and no new version is decided by the next slot."""
    generation, previous_ends = record["spec"]["generation"], collections.defaultdict(float)
    limit = (generation["request_interval_ms"] + generation["deadline_ms"]) / 1000 + 0.3
    for check in filter(lambda check: check["suspected"] and check["results"], record["checks"]):
        start, result = check["start"], check["results"][0]
        end = next((event for event in check["suspected"] if "version" in event), result)["time"]
        # A URL with several matches has further decisions to make, until its result.
        is_alone = previous_ends[check["pid"]] < start
        previous_ends[check["pid"]] = max(
            previous_ends[check["pid"]], result["time"] if "hot-" in check["url"] else end
        )
        is_disturbed = find_faults(record, start - 20, end, lambda fault: True) or has_version_change(
            record, check, end
        )
        is_joining = any(0 <= start - time < 3 * limit for time in record["agents"][check["agent"]]["starts"])
        if (
            is_alone
            and not is_joining
            and not is_disturbed
            and "prefilter_bits" in generation
            and result["status"] == "listed"
        ):
            report.require("STR4 pending details delay no decision", end - start <= limit, end - start, check)


def has_version_change(record, check, end):
    """Returns whether the agent's status shows two versions, or none, from just before check until just after end."""
    statuses = [status for status in record["statuses"] if status["pid"] == check["pid"]]
    first = bisect.bisect_left(statuses, check["start"], key=lambda status: status["end"])
    last = bisect.bisect_left(statuses, end, key=lambda status: status["start"])
    versions = {(status["version"], status["filter_version"]) for status in statuses[max(first - 1, 0) : last + 1]}
    return len(versions) != 1


def get_move_seconds(record, start, end):
    """docs/agent.md: a change of the link profile extends the timeout of the checks that overlap it."""
    generation, changes = record["spec"]["generation"], record["profile_changes"]
    if not any(change["start"] <= end and start <= change.get("end", end) for change in changes):
        return 0
    tick_ms = max(generation["request_interval_ms"], *(change["tick_ms"] for change in changes))
    return 2 * (tick_ms + generation["deadline_ms"]) / 1000


def check_answers(record, history, report):
    generation = record["spec"]["generation"]
    freshness, tick = generation["freshness_ms"] / 1000, generation["request_interval_ms"] / 1000
    outcomes, answers, max_staleness, latencies = collections.Counter(), collections.defaultdict(list), 0, []
    statuses, match_counts = collections.defaultdict(list), collections.Counter()
    for status in record["statuses"]:
        statuses[status["pid"]].append(status)
    status_times = {pid: [status["end"] for status in values] for pid, values in statuses.items()}
    for check in record["checks"]:
        name, start, results = check["agent"], check["start"], check["results"]
        if check.get("is_aborted"):
            report.require(
                "CLI1 only a killed agent drops a connection",
                find_faults(record, start - 3, start + check["timeout"] + 200, lambda fault: name in fault["names"]),
                check,
            )
            continue
        if not report.require(
            "AVA1 CLI1 exactly one result and at most two suspected events",
            len(results) == 1 and len(check["suspected"]) <= 2,
            check,
        ):
            continue
        result = results[0]
        end = result["time"]
        is_paused = find_faults(
            record, start - 0.1, end, lambda fault: fault["kind"] == "pause" and name in fault["names"]
        )
        timeout, duration = check["timeout"] + get_move_seconds(record, start, end), end - start - SLACK_SECONDS
        report.require(
            "AVA1 B5 the result arrives within check_timeout, or twice that across a new version",
            is_paused or duration <= timeout or duration <= 2 * timeout and has_version_change(record, check, end),
            check,
        )
        report.require(
            "CLI1 the result names the URL and follows its suspected events",
            result["url"] == check["url"] and all(event["time"] <= end for event in check["suspected"]),
            check,
        )
        check_events(check, report)
        for event in filter(lambda event: "version" in event, check["suspected"]):
            versions = history.list_versions(event["version"], event["time"])
            matches = [match for version in versions for match in history.get_matches(check["url"], version)]
            report.require(
                "ANS1 an early record is in its version",
                [event["expression"], event["threat_type"]] in [list(match[:2]) for match in matches],
                check,
            )
        # The agent's statuses just before the check and just after its submission.
        index = bisect.bisect_left(status_times.get(check["pid"], []), start)
        around = statuses[check["pid"]][max(index - 1, 0) : index + 2] if index else []
        numbers = {status["filter_version"] for status in around}
        if len(around) == 3 and len(numbers) == 1 and None not in numbers and not is_paused:
            versions = history.list_versions(min(numbers), start)
            answered = history.list_versions(result.get("version", 0), end)
            # The cache of a later version may prove the match false.
            is_removed = any(
                later >= version and not history.get_matches(check["url"], later)
                for later in answered
                for version in versions
            )
            if versions and all(history.get_matches(check["url"], version) for version in versions) and not is_removed:
                report.require(
                    "CLI2 PRE1 a URL in the agent's prefilter is suspected at once",
                    check["suspected"] and check["suspected"][0]["time"] - start < SLACK_SECONDS,
                    numbers,
                    check,
                )
            first_event = next((event for event in check["suspected"] if event["time"] < around[2]["start"]), None)
            if versions and generation["prefilter_bits"] > 40:
                matches = [history.get_matches(check["url"], version) for version in versions]
                report.require(
                    "EXC1 the prefilter suspects no allowed URL, and names the most specific uncancelled threat",
                    not first_event or first_event.get("threat_type") in [found[0][1] for found in matches if found],
                    numbers,
                    check,
                )
        outcomes[check["load"], result.get("code", result["status"])] += 1
        if result["status"] == "refused":
            report.require(
                "B1 CLI1 a refusal has a code, no version, and the suspected flag",
                "code" in result
                and "version" not in result
                and result.get("suspected", False) == bool(check["suspected"]),
                check,
            )
            if len(around) == 3 and end - start < 0.1 and result["code"] != "queue_full" and not is_paused:
                is_protected = all(status["protection"]["state"] == "protected" for status in around)
                has_change = (
                    any(
                        event["pid"] == check["pid"] and around[0]["start"] <= event["time"] <= around[2]["end"]
                        for event in record["protection_events"]
                    )
                    if is_protected
                    else False
                )
                report.require(
                    "CLI4 a protected agent refuses nothing on arrival but queue_full",
                    not is_protected or has_change,
                    check,
                    around[1],
                )
            settle_seconds = 10 + 3 * tick
            is_disturbed = find_faults(
                record, start - settle_seconds, end, lambda fault: name in fault["names"] or not fault["is_tolerated"]
            ) or any(start - settle_seconds <= time <= end for time in record["agents"][name]["starts"])
            # With stripes, a detail has only the slots that no decision needs. Concurrent writers also replace its
            # version before four ticks have passed.
            lacks_detail = (
                record["stripe_count"] > 1
                and (check["load"] != "serial" or record["writes"] and has_version_change(record, check, end))
                and result["code"] == "timeout"
                and "verified_threat_type" in result
            )
            if not is_disturbed and result["code"] != "queue_full" and not lacks_detail:
                rule = (
                    "AVA7 an accepted check does not time out"
                    if result["code"] == "timeout"
                    else "AVA2 AVA3 AVA4 no refusal under tolerated faults"
                )
                report.require(rule, False, check)
            continue
        report.counts.update(
            ["AVA7 an accepted check does not time out", "AVA2 AVA3 AVA4 no refusal under tolerated faults"]
        )
        versions = history.list_versions(result["version"], end)
        if not report.require("ANS3 an answer names a saved version", versions, check):
            continue
        matches = list_matches(result)
        # With stripes, the less specific matches may be missing.
        match_count = len(matches) if record["stripe_count"] > 1 and matches else None
        versions = [
            version for version in versions if history.get_matches(check["url"], version)[:match_count] == matches
        ]
        is_exact = versions and bool(list_matches(result)) == (result["status"] == "listed")
        if not report.require(
            "B1 B5 B12 ANS1 CLI10 an answer is exactly that of its version, in order", is_exact, check
        ):
            continue
        if all(history.get_matches(check["url"], version) != matches for version in versions):
            report.require(
                "STR5 only the timeout or a new version omits a match",
                end - start >= check["timeout"] - 0.1 or has_version_change(record, check, end),
                check,
            )
        match_counts[len(matches), max((len(match[2].encode()) for match in matches), default=0) > 100] += 1
        # A pause may fall between the answer and its delivery.
        answer_time = start if is_paused else end
        staleness = answer_time - history.superseded_times[versions[-1]]
        max_staleness = max(max_staleness, staleness)
        report.require(
            "B3 FRE1 FRE2 FRE4 an answer is within the freshness bound", staleness <= freshness + 0.2, staleness, check
        )
        age = answer_time - history.issue_times[versions[-1]]
        report.require(
            "FRE3 no answer uses a version older than max_version_age_seconds",
            age <= record["spec"]["max_version_age_seconds"] + 3,
            age,
            check,
        )
        for revocation in record["revocations"]:
            if revocation["start"] <= answer_time <= revocation["end"]:
                report.figures["last answer after a revocation (s)"] = round(
                    max(answer_time - revocation["start"], report.figures.get("last answer after a revocation (s)", 0)),
                    1,
                )
                report.require(
                    "KEY6 versions of a revoked key expire within the freshness bound",
                    answer_time <= revocation["start"] + freshness + 2,
                    check,
                )
        answers[check["pid"]].append((start, end, versions, check))
        latencies += [end - start] * bool(check["suspected"] and check["load"] == "light")
    for items in answers.values():
        by_end, index, newest = sorted(items, key=lambda item: item[1]), 0, None
        for start, _, versions, check in sorted(items, key=lambda item: item[0]):
            while by_end[index][1] < start:
                newest = max(newest or by_end[index], by_end[index], key=lambda item: item[2][0])
                index += 1
            report.require(
                "ANS4 an agent never returns to an older version",
                not newest or versions[-1] >= newest[2][0],
                check,
                "after",
                newest and newest[3],
            )
            if newest and versions[0][0] > newest[2][-1][0]:
                # docs/versions.md: one that is away until the served number is two above its own takes the served list.
                was_away = find_faults(
                    record, newest[1], check["results"][0]["time"], lambda fault: check["agent"] in fault["names"]
                )
                is_unaware = was_away and versions[-1][1] >= newest[2][0][1] + 2
                report.require(
                    "HIS2 an agent that knows a lost version answers from no later one until the restore is declared",
                    record["restores"][versions[-1][0] - 1]["is_declared"] or is_unaware,
                    check,
                    newest[3],
                )
    for search in filter(lambda search: search["code"] == 200, record["searches"]):
        candidates = [
            version
            for version in history.steps
            if history.issue_times[version] <= search["end"]
            and bool(history.get_matches(search["url"], version)) == bool(search["body"].get("threats"))
        ]
        expiry = max([history.superseded_times[version] + freshness for version in candidates], default=0)
        seconds = float(search["body"]["cacheDuration"].rstrip("s"))
        is_paused = find_faults(record, search["start"], search["end"], lambda fault: search["agent"] in fault["names"])
        report.require(
            "CLI11 CLI15 a Safe Browsing verdict is true of a version that is fresh for its cacheDuration",
            seconds <= 300 and search["start" if is_paused else "end"] + seconds <= expiry + 0.2,
            search,
        )
    for values in statuses.values():
        # After an undeclared restore, a slot may name a number that now stands for another version.
        report.require(
            "ANS8 PRI7 no slot of an honest operator is invalid",
            values[-1]["slots"]["invalid"] == 0 or not all(restore["is_declared"] for restore in record["restores"]),
            values[-1],
        )
        for status in values:
            if status["protection"]["state"] == "protected":
                versions = history.list_versions(status["version"] or 0, status["end"])
                is_fresh = versions and status["start"] - history.superseded_times[versions[-1]] <= freshness + 0.2
                report.require(
                    "CLI4 protected means a fresh version", is_fresh or status["start"] > record["end"] - 5, status
                )
    notice_seconds = tick + 2 * generation["deadline_ms"] / 1000 + 3
    for fault in filter(lambda fault: fault["kind"] in ("cut", "cut_inbound"), record["faults"]):
        for status in record["statuses"] if set(fault["names"]) & set(record["agents"]) else ():
            if (
                status["agent"] in fault["names"]
                and fault["start"] + notice_seconds < status["start"]
                and status["end"] < fault["end"] - 2
            ):
                report.require(
                    "CLI4 an agent notices that it is cut off within a tick and two deadlines",
                    status["protection"]["state"] != "protected",
                    status,
                )
    slots = collections.Counter()
    for values in statuses.values():
        slots.update(values[-1]["slots"])
    if not any(not fault["is_tolerated"] for fault in record["faults"]):
        for first, second in zip(sorted(history.issue_times), sorted(history.issue_times)[1:], strict=False):
            has_fault = find_faults(
                record,
                history.issue_times[first],
                history.issue_times[second],
                lambda fault: any("publisher" in name for name in fault["names"]),
            )
            report.require(
                "FRE5 a version follows within publish_interval_ms",
                has_fault
                or history.issue_times[second] - history.issue_times[first]
                <= generation["publish_interval_ms"] / 1000 + 5,
                first,
            )
    for expectation in record["expectations"]:
        report.require(expectation["promise"] + " expectation of the scenario", expectation["is_met"], expectation)
    report.figures |= {
        "checks": len(record["checks"]),
        "versions": len(history.steps),
        "faults": len(record["faults"]),
        "slots": dict(slots),
        "outcomes": dict(sorted(outcomes.items())),
        "answers by match count and by whether a detail exceeds 100 bytes": dict(sorted(match_counts.items())),
        "max staleness (s)": round(max_staleness, 1),
        "light suspected checks, median and max (s)": latencies
        and (round(float(numpy.median(latencies)), 1), round(max(latencies), 1)),
    }


def check_ledger(record, report):
    """Follows the entries of the concurrent writers through the exported versions."""
    ledgers = {export["listing"]["version"]: export["ledger"] for export in record["exports"] if export["digest"]}
    ledgers = {number: ledger for number, ledger in sorted(ledgers.items()) if ledger}
    for (_, before), (number, after) in itertools.pairwise(ledgers.items()):
        is_monotonic = all(key in before and int(value) >= int(before[key]) for key, value in after.items())
        report.require("ELE2 no version undoes a write, or applies it after a later one", is_monotonic, number)
    for write in filter(lambda write: write["version"], record["writes"]):
        value = ledgers.get(write["version"], {write["key"]: "unsaved"}).get(write["key"])
        report.require("ELE1 a confirmed write is in its version", str(value) == str(write["value"]), write, value)
    report.figures["writes, confirmed"] = (
        len(record["writes"]),
        sum(bool(write["version"]) for write in record["writes"]),
    )


def check_moving_clients(record, packets, report):
    """Compares each agent's datagrams to one operator, whichever group and profile it uses, with those of idle agents."""
    agents = {agent["ip"]: name for name, agent in record["agents"].items() if not agent["uses_streams"]}
    tick, sends = record["spec"]["generation"]["request_interval_ms"] / 1000, collections.defaultdict(list)
    start = max(agent["starts"][0] for agent in record["agents"].values()) + 16 + 2 * tick
    for packet in packets:
        if packet.protocol == "udp" and packet.source[0] in agents and packet.time > start:
            sends[agents[packet.source[0]], packet.destination[0].rsplit(".", 1)[0]].append(packet)
    idle_sizes = {packet.size for (name, _), sent in sends.items() if "idle" in name for packet in sent}
    for key, sent in sends.items():
        sizes = {packet.size for packet in sent}
        report.require("PRO2 GRP2 a busy agent sends the sizes of an idle one", sizes <= idle_sizes, key, sizes)
        times = numpy.array([packet.time for packet in sent])
        counts = numpy.diff(numpy.flatnonzero(numpy.diff(times, prepend=0) > 0.08))
        report.figures[f"{key}: ticks by datagram count"] = dict(collections.Counter(counts.tolist()))
        if not record["profile_changes"]:
            expected = 2 * ((times[-1] - times[0]) / tick + 1)
            report.require(
                "GRP2 an agent sends two requests in each tick", abs(len(sent) - expected) < 2, key, len(sent), expected
            )


def read_server_links(path):
    """Returns {(source, destination): (times, sizes)}. Every record has the snapshot length of 42 bytes."""
    layout = numpy.dtype(
        {
            "names": [
                "seconds",
                "microseconds",
                "source_ip",
                "destination_ip",
                "source_port",
                "destination_port",
                "size",
            ],
            "formats": ["<u4", "<u4", ">u4", ">u4", ">u2", ">u2", ">u2"],
            "offsets": [0, 4, 42, 46, 50, 52, 54],
            "itemsize": 58,
        }
    )
    rows = numpy.memmap(path, layout, "r", 24, ((os.path.getsize(path) - 24) // 58,))

    def get_key(side):
        return (rows[side + "_ip"].astype("u8") & 0xFFFF) << 16 | rows[side + "_port"].astype("u8")

    keys, times, sizes = (
        get_key("source") << 32 | get_key("destination"),
        rows["seconds"] + rows["microseconds"] / 1e6,
        rows["size"].astype("i4") - 8,
    )
    order = numpy.argsort(keys, kind="stable")

    def format_address(key):
        return f"10.77.{key >> 24 & 255}.{key >> 16 & 255}:{key & 0xFFFF}"

    groups = numpy.split(order, numpy.flatnonzero(numpy.diff(keys[order])) + 1)
    return {
        (format_address(int(keys[group[0]]) >> 32), format_address(int(keys[group[0]]))): (times[group], sizes[group])
        for group in groups
    }


def check_server_links(record, links, report):
    names = {address: name for name, node in record["nodes"].items() for address in node["addresses"]}
    settings, tick_total, missing_total = record["spec"]["settings"], 0, 0
    for (source, destination), (times, sizes) in links.items():
        sender, receiver = names[source], names[destination]
        roles = {record["nodes"][name]["role"] for name in (sender, receiver)}
        tick = (
            settings["batch_interval_ms"]
            if roles == {"frontend", "worker"}
            else record["spec"]["replication_interval_ms"]
            if roles <= {"store", "publisher"}
            else settings["control_interval_ms"]
        ) / 1000
        link = f"{sender}>{receiver}"
        report.require(
            "B4 PRI2 a server link has one datagram size",
            sizes.min() == sizes.max(),
            link,
            numpy.unique(sizes, return_counts=True),
        )
        starts = numpy.flatnonzero(numpy.diff(times, prepend=0) > tick / 3)
        counts = numpy.diff(starts, append=len(times))
        count = int(numpy.bincount(counts).argmax())
        stops = [
            fault
            for fault in record["faults"]
            if sender in fault["names"]
            and fault["kind"] in ("kill", "wipe", "old_disk", "corrupt", "pause", "rolling_restart", "restore")
        ]

        def is_stopped(start, end):
            return any(fault["start"] - 0.2 <= end and start <= fault["end"] + 3 for fault in stops)

        # A stall of the sender may split a tick or join two, so a difference counts once it has lasted for three more clusters.
        remainders = numpy.cumsum(counts[1:-1]) % count
        base, failures = 0, []
        for index in numpy.flatnonzero(numpy.diff(remainders, prepend=0)):
            if (
                remainders[index] != base
                and (remainders[index : index + 4] != base).all()
                and index + 4 < len(remainders)
            ):
                base, time = remainders[index], times[starts[index + 1]]
                failures += [(time, int(counts[index + 1]), count)] * (not is_stopped(time - tick, time + tick))
        report.require(
            "B4 B10 PRI2 a server link has the same datagram count in every tick", not failures, link, failures[:3]
        )
        # The lead of a link over its schedule, in ticks. A skipped tick lowers it, and nothing may raise its maximum per second.
        lead = numpy.arange(len(times)) / count - (times - times[0]) / tick
        seconds = numpy.flatnonzero(numpy.diff(numpy.floor(times - times[0]), prepend=-1))
        bursts = list(times[seconds[2:][numpy.diff(numpy.maximum.reduceat(lead, seconds))[1:] > 0.8]])
        # The ticks that follow a stall at once may be one late tick and the current one.
        bursts += list(times[2 * count :][times[2 * count :] - times[: -2 * count] < tick / 4][:200])
        restarts = [fault for fault in stops if fault["kind"] != "pause"]
        bursts = [
            time for time in bursts if not any(fault["start"] - 1 <= time <= fault["end"] + 4 for fault in restarts)
        ]
        report.require("PRI3 a server link sends no missed tick later", not bursts, link, bursts[:2])
        ends = numpy.append(times[starts], record["capture_end"])
        gaps = numpy.diff(ends)
        silences = [
            (ends[index], round(gaps[index], 2))
            for index in numpy.flatnonzero(gaps > 1.6 * tick)
            if not is_stopped(ends[index], ends[index + 1])
        ]
        tick_total, missing_total = (
            tick_total + len(starts),
            missing_total + sum(round(gap / tick) - 1 for _, gap in silences),
        )
        report.require(
            "B4 PRI2 a running server is never silent on a link for a second",
            all(gap < 1 for _, gap in silences),
            link,
            [item for item in silences if item[1] >= 1][:3],
        )
    report.figures["server links, ticks, ticks skipped by running senders"] = (len(links), tick_total, missing_total)


def check_client_links(record, packets, report):
    tick = record["spec"]["generation"]["request_interval_ms"] / 1000
    lease_seconds, agents = max(4 * tick, 10), {agent["ip"]: name for name, agent in record["agents"].items()}
    nodes = {
        (address.split(":")[0], int(address.split(":")[1])): name
        for name, node in record["nodes"].items()
        for address in node["addresses"]
    }
    links, shapes, delays = (
        group_client_ticks(packets, tick),
        collections.defaultdict(collections.Counter),
        collections.defaultdict(list),
    )
    for (protocol, source, _), ticks in links.items():
        shapes[protocol, source[0] in agents].update(
            sizes for _, sizes in ticks if protocol == "tcp" or max(sizes) > 346
        )
    phases = collections.defaultdict(list)
    for phase in record["load_phases"]:
        phases[phase["agent"]].append((phase["start"], phase["load"]))
    for (protocol, source, destination), ticks in links.items():
        is_request = source[0] in agents
        name, frontend = (
            (agents[source[0]], nodes.get(destination)) if is_request else (agents[destination[0]], nodes.get(source))
        )
        # The reply to a stream's probe on UDP is a handshake message.
        if frontend is None or protocol == "udp" and not is_request and record["agents"][name]["uses_streams"]:
            continue
        expected, kind = (
            shapes[protocol, is_request].most_common(1)[0][0],
            f"{protocol} {'request' if is_request else 'response'}",
        )
        ids = "PRI11" if protocol == "tcp" else "B4 B10 B13 PRI2"

        def is_exempt(start, end):
            """The documented exceptions: a join, a fault of the agent, and for responses and streams a fault of the frontend."""
            join_seconds = 16 + 2 * tick

            def is_own(fault):
                return (
                    name in fault["names"]
                    or fault["kind"] in ("outage", "restore")
                    or not fault["is_tolerated"]
                    and any("frontend" in other for other in fault["names"])
                )

            def is_peer(fault):
                return (protocol == "tcp" or not is_request) and frontend in fault["names"]

            return (
                start < ticks[0][0] + 0.3
                or any(start - join_seconds <= time <= end for time in record["agents"][name]["starts"])
                or find_faults(
                    record,
                    start - join_seconds - lease_seconds,
                    end + 0.3,
                    lambda fault: is_own(fault) or is_peer(fault),
                )
            )

        for index, (time, sizes) in enumerate(ticks):
            previous = ticks[max(index - 1, 0)][0]
            if protocol == "udp" and is_request:
                report.require(
                    f"{ids} every {kind} has the same datagrams, also in faults",
                    sizes == expected or len(sizes) != len(expected) and set(sizes) == set(expected),
                    name,
                    frontend,
                    time,
                    sizes,
                )
                report.require(
                    f"PRI3 no two {kind}s follow each other at once",
                    len(sizes) <= len(expected) or is_exempt(time, time) and len(sizes) <= 2 * len(expected),
                    name,
                    frontend,
                    time,
                    sizes,
                )
            if protocol == "tcp" and time > ticks[0][0] + 0.3:
                report.require(
                    f"PRI11 a stall causes no burst of new {kind} bytes",
                    sizes[0] <= 2 * expected[0],
                    name,
                    frontend,
                    time,
                    sizes,
                    expected,
                )
            if not is_exempt(previous, time):
                report.require(
                    f"{ids} a {kind} has the same bytes in every tick",
                    sizes == expected,
                    name,
                    frontend,
                    time,
                    sizes,
                    expected,
                )
                tolerance = max(min(tick / 8, 0.02) + 0.03, tick / 8) if is_request else tick / 2 + 0.02
                report.require(
                    f"{ids} one {kind} in every tick",
                    abs(time - previous - tick) <= tolerance,
                    name,
                    frontend,
                    previous,
                    round(time - previous, 3),
                )
                if is_request and abs(time - previous - tick) < min(tick / 2, 0.1):
                    load = phases[name][bisect.bisect_right(phases[name], (time, "")) - 1][1]
                    delays[protocol, source, destination].append((time, load))
        # A link that ends without a fault.
        if protocol == "udp" and ticks[-1][0] < record["capture_end"] - 1.6 * tick - 0.3:
            report.require(
                f"{ids} a {kind} link does not end without a cause",
                is_exempt(ticks[-1][0], ticks[-1][0] + 2 * tick),
                name,
                frontend,
                ticks[-1][0],
            )
    # Compares the send times within the tick of idle and of overloaded phases of the same links.
    samples = collections.defaultdict(lambda: collections.defaultdict(list))
    for key, items in delays.items() if not record["faults"] else ():
        if {"idle", "overload"} <= {load for _, load in items}:
            offsets = numpy.array([(time - items[0][0] + tick / 2) % tick for time, _ in items])
            for offset, (_, load) in zip(offsets - offsets.mean(), items, strict=False):
                samples["all agents"][load].append(offset)
                samples[agents[key[1][0]]][load].append(offset)
    for name, offsets in samples.items():
        idle, busy = numpy.array(offsets["idle"]), numpy.array(offsets["overload"])
        score = float((busy.mean() - idle.mean()) / numpy.sqrt(idle.var() / len(idle) + busy.var() / len(busy)))
        report.require("B6 PRI3 PRI4 PRI5 send times do not depend on demand", abs(score) < 4.5, name, score)
        if name == "all agents":
            report.figures["send delay of overload less idle (microseconds), z, samples"] = (
                round((busy.mean() - idle.mean()) * 1e6),
                round(score, 1),
                len(idle) + len(busy),
            )
    report.figures["client tick shapes"] = {key: counter.most_common(3) for key, counter in shapes.items()}


def check_local_traces(directory, record, report):
    """PRI12: no log or state file names a checked URL, and the status of a busy agent has the fields of an idle one."""
    for name in record["agents"]:
        paths = [
            os.path.join(root, file) for root, _, files in os.walk(f"{directory}/{name}/state") for file in files
        ] + [f"{directory}/{name}/log"]
        report.require(
            "PRI12 no log or state file names a checked host",
            not any(re.search(rb"(hot|clean|listed)-\d+\.test", open(path, "rb").read()) for path in paths),
            name,
        )
    report.require(
        "PRI12 all statuses have the same fields", len({tuple(sorted(status)) for status in record["statuses"]}) == 1
    )


def read_directory(directory):
    for name in ("servers", "clients"):
        path = f"{directory}/{name}.tcpdump.log"
        assert not os.path.exists(path) or re.search(r"(?m)^0 packets dropped by kernel", open(path).read()), (
            f"the capture of {name} is incomplete"
        )
    has_servers = os.path.exists(f"{directory}/servers.pcap")
    return (
        json.load(open(f"{directory}/record.json")),
        read_server_links(f"{directory}/servers.pcap") if has_servers else {},
        read_client_packets(f"{directory}/clients.pcap"),
    )


def split_by_link_profile(record, server_links, client_packets):
    """Yields the record, server links and client packets of each period between changes of the link profile."""
    changes, generation = record["profile_changes"], record["spec"]["generation"]
    starts = [0] + [change.get("end", float("inf")) for change in changes]
    ends = [change["start"] for change in changes] + [float("inf")]
    ticks_ms = [generation["request_interval_ms"]] + [change["tick_ms"] for change in changes]
    for start, end, tick_ms in zip(starts, ends, ticks_ms, strict=True):
        spec = record["spec"] | {"generation": generation | {"request_interval_ms": tick_ms}}
        links = {
            key: (times[mask], sizes[mask])
            for key, (times, sizes) in server_links.items()
            if (mask := (start <= times) & (times < end)).any()
        }
        packets = [packet for packet in client_packets if start <= packet.time < end]
        yield record | {"spec": spec, "capture_end": min(end, record["capture_end"])}, links, packets


def check_record(record, server_links, client_packets):
    report = Report()
    check_answers(record, History(record, report), report)
    check_decision_times(record, report)
    check_ledger(record, report)
    if record["profile_changes"] or record.get("moves_clients"):
        check_moving_clients(record, client_packets, report)
    for period, links, packets in split_by_link_profile(record, server_links, client_packets):
        check_server_links(period, links, report)
        check_client_links(period, packets, report)
    return report


def check_directory(directory):
    """Returns whether a promise is broken."""
    record, server_links, client_packets = read_directory(directory)
    report = check_record(record, server_links, client_packets)
    check_local_traces(directory, record, report)
    report.print_summary(record["load_phases"][0]["start"])
    return any(report.violations.values())


def plant_faults(directory):
    """Alters a clean record of the scenario `overload` once for each rule. Returns whether any alteration went unnoticed."""
    original, server_links, client_packets = read_directory(directory)
    assert not any(check_record(original, server_links, client_packets).violations.values()), "the record is not clean"
    tick, middle = (
        original["spec"]["generation"]["request_interval_ms"] / 1000,
        (original["load_phases"][0]["start"] + original["capture_end"]) / 2,
    )
    server_links = dict(list(server_links.items())[:3])
    link = next(iter(server_links))
    ips = {name: agent["ip"] for name, agent in original["agents"].items()}

    def find_check(state, status):
        return next(
            check
            for check in state["record"]["checks"]
            if check["start"] > middle
            and check["results"][0]["status"] == status
            and (status != "listed" or "listed-" in check["url"])
        )

    def get_result(state, status):
        return find_check(state, status)["results"][0]

    def find_packet(state, protocol, side, name):
        return next(
            index
            for index, packet in enumerate(state["packets"])
            if packet.time > middle
            and packet.protocol == protocol
            and packet.size > 346
            and getattr(packet, side)[0] == ips[name]
        )

    def replace_packet(state, protocol, side, name, create_packets):
        index = find_packet(state, protocol, side, name)
        state["packets"][index : index + 1] = create_packets(state["packets"][index])

    def replace_link(state, change):
        times, sizes = state["links"][link]
        state["links"][link] = change(times, sizes, int(numpy.searchsorted(times, middle)))

    def delay_busy_requests(state):
        phases = [phase for phase in original["load_phases"] if phase["agent"] == "udp-overload-0"]

        def is_busy(time):
            return [phase["load"] for phase in phases if phase["start"] <= time][-1:] == ["overload"]

        state["packets"] = sorted(
            packet._replace(
                time=packet.time + 0.008 * (packet.source[0] == ips["udp-overload-0"] and is_busy(packet.time))
            )
            for packet in state["packets"]
        )

    def drop_newest_version(state):
        number = max(publication["version"] or 0 for publication in original["publications"])
        state["record"]["exports"] = [
            export
            for export in original["exports"]
            if export["listing"]["version"] != number or export["store"] not in ("a-store-0", "a-store-1")
        ]

    def make_refusal(state, code):
        check = next(
            check for check in state["record"]["checks"] if check["start"] > middle and "clean" in check["url"]
        )
        check["results"][0] = {key: value for key, value in check["results"][0].items() if key != "version"} | {
            "status": "refused",
            "code": code,
        }

    def delay_link(times, sizes, index):
        end = int(numpy.searchsorted(times, times[index] + 0.6))
        return numpy.concatenate([times[:index], numpy.full(end - index, times[end]), times[end:]]), sizes

    def find_answer(state, predicate):
        checks = (check for check in state["record"]["checks"] if "version" in check["results"][0])
        return next(check for check in checks if predicate(check, check["results"][0]))

    def find_matches(state, min_count, min_size=0):
        """Returns the matches of an answer that met neither its timeout nor a new version."""

        def is_selected(check, result):
            return (
                len(result["matches"]) >= min_count
                and len(result["matches"][0]["detail"].encode()) >= min_size
                and result["time"] - check["start"] < check["timeout"] - 1
                and not has_version_change(original, check, result["time"])
            )

        return find_answer(state, is_selected)["results"][0]["matches"]

    def replace_last_chunk(state):
        match = find_matches(state, 1, 51)[0]
        match["detail"] = match["detail"][:-1] + "?"

    def find_allowed_check(state):
        """Returns a check that only an exception has cleared, and the entry that it cancels."""
        history = History(original, Report())

        def find_cancelled(check, result):
            records = history.states[history.steps[0, result["version"]][0]]
            entries = [text for text in list_expressions(check["url"]) if records.get(text, EXCEPTION) != EXCEPTION]
            is_allowed = (
                entries and not result["matches"] and not has_version_change(original, check, result["time"] + 1)
            )
            return is_allowed and {
                "expression": entries[0],
                **dict(zip(("threat_type", "detail"), records[entries[0]], strict=True)),
            }

        check = find_answer(state, lambda check, result: check["start"] > middle and find_cancelled(check, result))
        return check, find_cancelled(check, check["results"][0])

    def ignore_exception(state):
        check, match = find_allowed_check(state)
        check["results"][0].update(status="listed", matches=[match])

    def report_cancelled_entry(state, is_decision):
        check, match = find_allowed_check(state)
        decision = {"version": check["results"][0]["version"], "expression": match["expression"]} if is_decision else {}
        check["suspected"].append({"time": check["start"], "threat_type": match["threat_type"]} | decision)

    def update_all(items, **fields):
        for item in items:
            item.update(fields)

    def list_events(state, is_decision):
        checks = state["record"]["checks"]
        return [event for check in checks for event in check["suspected"] if ("version" in event) == is_decision]

    def delay_light_checks(state):
        for check in filter(lambda check: check["load"] == "light", state["record"]["checks"]):
            check["start"] -= 2 * tick

    faults = {
        "a wrong last chunk": ("B1 B5", replace_last_chunk),
        "the most specific match omitted": ("B1 B5", lambda state: find_matches(state, 2).pop(0)),
        "a match omitted without a cause": ("B1 B5|STR5", lambda state: find_matches(state, 2).pop()),
        "an ignored exception": ("B1 B5", ignore_exception),
        "a decision for a cancelled entry": ("ANS1 an early", lambda state: report_cancelled_entry(state, True)),
        "a suspected allowed page": ("EXC1", lambda state: report_cancelled_entry(state, False)),
        "a wrong type in the prefilter": (
            "EXC1",
            lambda state: update_all(list_events(state, False), threat_type="other"),
        ),
        "a detail in a decision": ("STR1", lambda state: list_events(state, True)[0].update(detail="")),
        "a refusal without its verified type": (
            "STR2",
            lambda state: update_all(
                (check["results"][0] for check in state["record"]["checks"]), verified_threat_type=None
            ),
        ),
        "a decision that its own version takes back": (
            "STR3",
            lambda state: find_answer(
                state,
                lambda check, result: check["suspected"][1:] and check["suspected"][1]["version"] == result["version"],
            )["results"][0].update(status="not_listed"),
        ),
        "decisions two ticks later": ("STR4", delay_light_checks),
        "another detail": ("B1 B5", lambda state: get_result(state, "listed")["matches"][0].update(detail="other")),
        "a listed URL as not listed": (
            "B1 B5",
            lambda state: get_result(state, "listed").update(status="not_listed", matches=[]),
        ),
        "matches of two versions": (
            "B1 B5",
            lambda state: next(
                check for check in state["record"]["checks"] if len(check["results"][0].get("matches", [])) > 1
            )["results"][0]["matches"][1].update(detail="step 0"),
        ),
        "matches in the wrong order": (
            "B1 B5",
            lambda state: next(
                check for check in state["record"]["checks"] if len(check["results"][0].get("matches", [])) > 1
            )["results"][0]["matches"].reverse(),
        ),
        "a wrong early record": (
            "ANS1 an early",
            lambda state: next(
                event for check in state["record"]["checks"] for event in check["suspected"] if "version" in event
            ).update(expression="other.example/"),
        ),
        "an unsaved version": ("ANS3", lambda state: get_result(state, "not_listed").update(version=9999)),
        "the previous version": (
            "ANS4",
            lambda state: get_result(state, "listed").update(version=get_result(state, "listed")["version"] - 2),
        ),
        "a stale version": ("B3", lambda state: get_result(state, "listed").update(version=2)),
        "a missing result": ("AVA1 CLI1", lambda state: find_check(state, "listed")["results"].clear()),
        "a second result": (
            "AVA1 CLI1",
            lambda state: find_check(state, "listed")["results"].append(get_result(state, "listed")),
        ),
        "a late result": ("AVA1 B5", lambda state: get_result(state, "refused").update(time=middle + 1000)),
        "no suspected event": (
            "CLI2",
            lambda state: [
                check["suspected"].clear()
                for check in state["record"]["checks"]
                if "listed-" in check["url"] and "version" in check["results"][0]
            ],
        ),
        "a refusal without a fault": ("AVA2", lambda state: make_refusal(state, "no_response")),
        "a timeout without a fault": ("AVA7", lambda state: make_refusal(state, "timeout")),
        "a lost version": ("B2", drop_newest_version),
        "two lists under one number": ("ANS5 all", lambda state: state["record"]["exports"][-1].update(digest="other")),
        "a lost update": ("PUB1", lambda state: state["record"]["publications"][3].update(step=1)),
        "an answer after a revocation": (
            "KEY6",
            lambda state: state["record"]["revocations"].append({"start": middle - 1000, "end": middle}),
        ),
        "a version beyond its maximum age": (
            "FRE3",
            lambda state: state["record"]["spec"].update(max_version_age_seconds=1),
        ),
        "a cacheDuration beyond the bound": (
            "CLI11",
            lambda state: next(
                search for search in state["record"]["searches"] if "hot" in search["url"] and search["code"] == 200
            )["body"].update(cacheDuration="301s"),
        ),
        "protected on a stale version": (
            "CLI4",
            lambda state: next(status for status in state["record"]["statuses"] if status["start"] > middle).update(
                version=2
            ),
        ),
        "a refusal on arrival while protected": (
            "CLI4 a protected",
            lambda state: make_refusal(state, "no_fresh_version"),
        ),
        "protected while cut off": (
            "CLI4 an agent",
            lambda state: state["record"]["faults"].append(
                {"kind": "cut", "names": ["udp-idle-0"], "start": middle, "end": middle + 20, "is_tolerated": True}
            ),
        ),
        "a longer request": (
            "B4 B10 B13",
            lambda state: replace_packet(
                state, "udp", "source", "udp-light-0", lambda packet: [packet._replace(size=packet.size + 1)]
            ),
        ),
        "a second request": (
            "PRI3 no two",
            lambda state: replace_packet(state, "udp", "source", "udp-light-0", lambda packet: [packet, packet]),
        ),
        "a request between ticks": (
            "B4 B10 B13",
            lambda state: replace_packet(
                state,
                "udp",
                "source",
                "udp-light-0",
                lambda packet: [packet, packet._replace(time=packet.time + tick / 2)],
            ),
        ),
        "a missing request": (
            "B4 B10 B13",
            lambda state: replace_packet(state, "udp", "source", "udp-light-0", lambda packet: []),
        ),
        "a missing response datagram": (
            "B4 B10 B13",
            lambda state: replace_packet(state, "udp", "destination", "udp-light-0", lambda packet: []),
        ),
        "one more byte on a stream": (
            "PRI11",
            lambda state: replace_packet(
                state, "tcp", "source", "tcp-light-0", lambda packet: [packet._replace(size=packet.size + 1)]
            ),
        ),
        "a missing tick on a stream": (
            "PRI11",
            lambda state: replace_packet(state, "tcp", "source", "tcp-light-0", lambda packet: []),
        ),
        "requests 8 ms later under demand": ("B6", delay_busy_requests),
        "one more server datagram": (
            "B4 B10 PRI2|PRI3 a server",
            lambda state: replace_link(
                state,
                lambda times, sizes, index: (
                    numpy.insert(times, index, times[index]),
                    numpy.insert(sizes, index, sizes[0]),
                ),
            ),
        ),
        "seven more server datagrams": (
            "B4 B10 PRI2|PRI3 a server",
            lambda state: replace_link(
                state,
                lambda times, sizes, index: (
                    numpy.insert(times, [index] * 7, times[index]),
                    numpy.insert(sizes, [index] * 7, sizes[0]),
                ),
            ),
        ),
        "a longer server datagram": (
            "B4 PRI2 a server link has one",
            lambda state: replace_link(
                state, lambda times, sizes, index: (times, sizes + (numpy.arange(len(sizes)) == index))
            ),
        ),
        "a silent server": (
            "B4 PRI2 a running",
            lambda state: replace_link(
                state, lambda times, sizes, index: (times[abs(times - middle) > 1], sizes[abs(times - middle) > 1])
            ),
        ),
        "missed ticks sent later": ("PRI3 a server", lambda state: replace_link(state, delay_link)),
    }
    missed_count = 0
    for name, (rule_pattern, plant_fault) in faults.items():
        state = {
            "record": json.loads(json.dumps(original)),
            "links": dict(server_links),
            "packets": list(client_packets),
        }
        plant_fault(state)
        rules = [
            rule
            for rule, violations in check_record(state["record"], state["links"], state["packets"]).violations.items()
            if violations
        ]
        is_found = any(re.match(rule_pattern, rule) for rule in rules)
        missed_count += not is_found
        print(f"{'found ' if is_found else 'MISSED'} {name}: {rules}")
    print(f"{len(faults) - missed_count} of {len(faults)} planted faults were found")
    return missed_count > 0
