"""The versions, agents and captures of a recorded deployment."""

import json
import time
from pathlib import Path
from typing import Any

from harness.capture import start_capture
from harness.network import JsonObject
from harness.processes import Process, run_command
from harness.recording.agent import RecordedAgent
from harness.recording.entries import (
    EXCEPTION,
    HOT_HOST_COUNT,
    LEDGER_KEYS,
    Changes,
    Record,
    compute_list_digest,
    create_detail,
    format_entry,
    list_expressions,
)
from harness.recording.faults import FaultInjector
from harness.records import THREAT_TYPES, find_version
from harness.scenario import start_thread, wait_until


class Deployment(FaultInjector):
    """Each update is a step, and self.states has the changed entries after each step."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.captures: list[Process] = []
        self.state: Changes = {}
        self.states: list[Changes] = [{}]
        self.unconfirmed_changes: Changes = {}
        # The time after which history_check.py starts no further fault.
        self.deadline = float("inf")
        self.is_checking = self.is_publishing = True
        self.use_leader, self.command_timeout_seconds = False, 45

    def find_leader(self) -> str | None:
        details = {name: self.get_status(name).get("details", {}) for name in self.get_names("publisher")}
        leaders = [(status["epoch"], name) for name, status in details.items() if status.get("is_leader")]
        return max(leaders)[1] if leaders else None

    def run_publisher_command(self, *arguments: object) -> tuple[int | None, str]:
        """Runs at a random publisher, which takes over for a write, or at the leader if there is one and use_leader is set."""
        name = self.use_leader and self.find_leader() or self.random.choice(self.get_names("publisher"))
        result = run_command(
            "blindlist", *arguments, "--config", self.nodes[name]["config"], check=False, timeout_seconds=None
        )
        return find_version(result), result.stderr

    def create_changes(self, bulk_count: int) -> Changes:
        """Rewrites the entries and exceptions of some hot hosts. bulk_count entries replace those of the previous bulk change."""
        changes: Changes = {}
        step = len(self.states)
        for index in self.random.sample(range(HOT_HOST_COUNT), 15):
            host = f"hot-{index}.test"
            for expression in (f"{host}/", f"{host}/p/", f"{host}/p/x.html", f"www.{host}/"):
                # The publisher stores an exception only while an entry covers it.
                is_covered = any(changes.get(other) not in (None, EXCEPTION) for other in list_expressions(expression))
                threat: Record = [self.random.choice(THREAT_TYPES), create_detail(self.random)]
                changes[expression] = self.random.choice(
                    [None, None, threat, threat, EXCEPTION if is_covered else threat]
                )
        if bulk_count:
            changes |= {expression: None for expression in self.state if expression.startswith("bulk-")}
            changes |= {
                f"bulk-{index}.test/": ["malware", f"step {step}"]
                for index in self.random.sample(range(2 * bulk_count), bulk_count)
            }
        return changes

    def publish_step(self, changes: Changes | None = None, rollback_target: JsonObject | None = None) -> int | None:
        """Repeats one update, or a rollback to a recorded publication, until it is acknowledged. Returns its version."""
        step = len(self.states)
        if rollback_target:
            target = self.states[rollback_target["step"]]
            changes = dict.fromkeys(self.state) | target
            arguments = [
                "rollback",
                "--to",
                rollback_target["version"],
                "--store-directory",
                self.nodes["b-store-0"]["data"],
            ]
        else:
            changes = self.unconfirmed_changes | (changes or {}) | {"step.test/": ["other", str(step)]}
            open("update.jsonl", "w").writelines(format_entry(*item) for item in changes.items())
            arguments = ["publish", "--update", "update.jsonl"]
        self.state = {expression: record for expression, record in (self.state | changes).items() if record}
        self.states.append(self.state)
        self.record["steps"].append(changes)
        publication: JsonObject = {
            "step": step,
            "history": len(self.record["restores"]),
            "start": time.time(),
            "end": None,
            "version": None,
        }
        self.record["publications"].append(publication)
        self.unconfirmed_changes = changes
        while self.is_publishing:
            version, publication["error"] = self.run_publisher_command(
                *arguments, "--timeout", self.command_timeout_seconds
            )
            if version:
                publication.update(version=version, end=time.time())
                self.unconfirmed_changes = {}
                return version
            time.sleep(0.3)
        return None

    def publish_step_to_completion(self, changes: Changes | None = None) -> int:
        """Publishes while no other publication runs, and returns the step."""
        self.is_publishing = True
        self.publish_step(self.create_changes(0) if changes is None else changes)
        return len(self.states) - 1

    def record_restore(self, backup_step: int, is_declared: bool = True) -> None:
        """Starts a new history, whose first step has the contents of backup_step."""
        self.record["steps"].append(dict.fromkeys(self.state) | self.states[backup_step])
        self.state, self.unconfirmed_changes = self.states[backup_step], {}
        self.states.append(self.state)
        self.record["restores"].append({"time": time.time(), "step": len(self.states) - 1, "is_declared": is_declared})

    def start_publishing(self, interval_seconds: float, bulk_share: float = 0.1, rollback_share: float = 0.0) -> None:
        def run() -> None:
            while self.is_publishing:
                done = [
                    item
                    for item in self.record["publications"][-5:]
                    if item["version"] and item["history"] == len(self.record["restores"])
                ]
                if done and self.random.random() < rollback_share:
                    self.publish_step(rollback_target=self.random.choice(done))
                else:
                    self.publish_step(self.create_changes(1500 if self.random.random() < bulk_share else 0))
                wait_until(lambda: not self.is_publishing, interval_seconds * self.random.uniform(0.2, 1.8), 0.05)

        self.is_publishing = True
        self.publisher_thread = start_thread(run)

    def stop_publishing(self) -> None:
        self.is_publishing = False
        if hasattr(self, "publisher_thread"):
            self.publisher_thread.join()

    def record_exports(self) -> None:
        """Exports every version of the current history from the disk of every store."""

        def export_store(name: str) -> None:
            config = self.nodes[name]["config"]
            for line in run_command(
                "blindlist", "versions", "list", "--json", "--config", config, check=False
            ).stdout.splitlines():
                listing = json.loads(line)
                result = run_command(
                    "blindlist", "export", "--config", config, "--version", listing["version"], check=False
                )
                rows = map(json.loads, result.stdout.splitlines())
                records = {row["hash"]: [row["threat_type"], row["detail"]] for row in rows}
                ledger = {key: records.pop(hash)[1] for hash, key in LEDGER_KEYS.items() if hash in records}
                digest = None if result.returncode else compute_list_digest(records)
                self.record["exports"].append(
                    {
                        "history": len(self.record["restores"]),
                        "store": name,
                        "digest": digest,
                        "ledger": ledger,
                        "listing": listing,
                        "error": result.stderr[-200:],
                    }
                )

        for thread in [start_thread(export_store, name) for name in self.get_names("store")]:
            thread.join()

    def add_agent(
        self,
        name: str,
        load: str = "light",
        uses_streams: bool = False,
        has_tmpfs: bool = False,
        filter_source: str | None = None,
    ) -> RecordedAgent:
        """By default the agent reads the prefilter directories of all publishers."""
        directories = [str(Path(self.nodes[node]["data"]).with_name("filters")) for node in self.get_names("publisher")]
        self.agents[name] = RecordedAgent(
            self, name, load, uses_streams, has_tmpfs, [filter_source] if filter_source else directories
        )
        return self.agents[name]

    def start_captures(self, has_servers: bool = True) -> None:
        self.captures.append(start_capture("clients", "clients", 96, "net 10.77.0.0/16"))
        if has_servers:
            self.captures.append(start_capture("servers", "lo", 42, "udp"))

    def stop_captures(self) -> None:
        self.record.setdefault("capture_end", time.time())
        time.sleep(1.2)
        for capture in self.captures:
            capture.terminate()
            capture.wait()

    def finish_record(self) -> JsonObject:
        """Stops the load, waits for every result, kills all nodes, exports what their disks hold, and writes record.json."""
        self.stop_publishing()
        self.is_checking = False
        timeout_seconds = 2 * max(agent.check_timeout_seconds for agent in self.agents.values()) + 3
        wait_until(
            lambda: all(check["results"] or check.get("is_aborted") for check in self.record["checks"]),
            timeout_seconds,
            1,
        )
        self.stop_captures()
        self.record["end"] = time.time()
        self.kill_processes(*self.nodes)
        self.record_exports()
        text = json.dumps(self.record | {key: list(self.record[key]) for key in ("statuses", "protection_events")})
        open("record.json", "w").write(text)
        return dict(json.loads(text))
