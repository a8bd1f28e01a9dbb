"""The faults, each with what it requires. A scenario is a sequence of faults on one deployment."""

import random
import signal
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from clients import Clients
from deployment import Deployment, Settings
from network import WideAreaNetwork, set_drop_rules
from processes import log_event, run_shell, start_thread, wait_until

NO_NODE = "^$"
ZONE_HOSTS = [("a-0", "b-0", "publisher"), ("a-1", "b-1", "publisher-1"), ("a-2", "b-2", "publisher-2")]
ROLE_PATTERNS = ["leader", "publisher", "a-store", "b-store", "worker", "frontend"]


class Faults:
    def __init__(self, deployment: Deployment, clients: Clients, seed: int) -> None:
        self.deployment, self.clients, self.random = deployment, clients, random.Random(seed)
        self.tick_seconds = deployment.settings.tick_seconds
        # Enough for an unrenewed version to expire.
        self.expiry_ticks = deployment.settings.freshness_seconds // self.tick_seconds + 3

    def observe(
        self,
        label: str,
        tick_count: int,
        action: Callable[[], object] = lambda: None,
        on_time: float | None = 0.999,
        first_tick: int = 1,
        has_versions: bool = True,
        **requirements: object,
    ) -> None:
        """Runs `action`, and returns `tick_count` ticks after its start at the earliest.

        From `first_tick`, the share `on_time` of the due slots must be on time, and no harmless link may be refused.
        With `has_versions`, each update must be saved within 30 s.
        """
        start = time.time()
        measured_start = start + (first_tick - 1) * self.tick_seconds
        log_event(
            "phase",
            label=label,
            on_time=on_time,
            measured_start=measured_start,
            has_versions=has_versions,
            **requirements,
        )
        action()
        # The slots of the last tick end one deadline later.
        time.sleep(max(0, start + tick_count * self.tick_seconds + 3 - time.time()))

    def require(self, promise: str, label: str, is_met: Callable[[], object], timeout_seconds: float) -> None:
        seconds = wait_until(is_met, timeout_seconds, 0.5)
        causes = self.deployment.list_causes() if seconds is None else {}
        log_event("requirement", promise=promise, label=label, seconds=seconds, causes=causes)

    def recover(self, action: Callable[[], object] = lambda: None, first_tick: int = 4) -> None:
        """Ends a fault. All nodes must become ready, and an update must then reach a client."""

        def wait_for_nodes() -> None:
            action()
            self.require("recovery", "all nodes are ready", lambda: not self.deployment.list_causes(), 90)

        self.observe("the fault ends", 0, wait_for_nodes, on_time=None, has_versions=False)
        self.observe("after the fault", first_tick + 2, self.deployment.publish_step, first_tick=first_tick)

    def run_section(self, heading: str, script: str = "") -> None:
        start = time.time()
        result = run_shell(script or f"run_section '{heading}'", must_succeed=False)
        seconds = round(time.time() - start, 1) if result.returncode == 0 else None
        log_event("requirement", promise="runbook", label=heading, seconds=seconds, causes=result.stderr[-300:])

    def kill_leader(self, pattern: str, number: signal.Signals = signal.SIGKILL) -> None:
        with self.deployment.publication_lock:
            time.sleep(1)
            version = max(self.deployment.saved_versions)
            self.deployment.signal_nodes(pattern, number)
            self.require("versions", "a successor saves", lambda: max(self.deployment.saved_versions) > version, 30)

    def lose_zone(self) -> None:
        deployment = self.deployment
        pattern = deployment.get_host_pattern(*ZONE_HOSTS[int(deployment.get_leader()[-1])])
        self.observe("the leader's zone is dead", 5, lambda: self.kill_leader(pattern), first_tick=2)
        agent = self.clients.start_agent()
        url = "https://harmless-0.test/"
        self.require(
            "service", "a new client", lambda: self.clients.check_url(agent, url)["status"] == "not_listed", 30
        )
        self.observe("the zone returns", 3, lambda: deployment.start_nodes(pattern))

    def pause_leader(self) -> None:
        leader = self.deployment.get_leader()
        self.observe("the leader is paused", 3, lambda: self.kill_leader(leader, signal.SIGSTOP))
        self.observe("the leader resumes", 2, lambda: self.deployment.signal_nodes(leader, signal.SIGCONT))

    def restart_beside_dead_store(self) -> None:
        def restart_store() -> None:
            self.deployment.signal_nodes("a-store-0")
            time.sleep(5)
            self.deployment.signal_nodes("a-store-1")
            self.deployment.start_nodes("a-store-1")

        self.observe("one store is dead and another restarts", self.expiry_ticks + 1, restart_store)
        self.observe("the store returns", 2, lambda: self.deployment.start_nodes("a-store-0"))

    def cut_operator_link(self) -> None:
        deployment = self.deployment

        def cut_during_version() -> None:
            deployment.set_node_files("stalls", "b-store")
            start_thread(deployment.publish_step)
            wait_until(lambda: deployment.get_status("a-store-0")["details"]["replica"]["staged_version"], 20, 0.02)
            set_drop_rules(deployment.format_cut("a-store", "b-store"), deployment.format_cut("b-store", "a-store"))
            deployment.set_node_files("stalls", NO_NODE)

        self.observe("the operators' link is cut during a version", self.expiry_ticks, cut_during_version)
        set_drop_rules()

    def stall_disks(self) -> None:
        deployment = self.deployment
        set_drop_rules(deployment.format_cut("b-store", "b-worker-[01]"))
        deployment.set_node_files("stalls", f"{deployment.get_leader()}|a-worker-[01]")
        self.observe("the leader's and two workers' disks stall, and two workers hear no store", self.expiry_ticks)
        set_drop_rules()
        self.recover(lambda: deployment.set_node_files("stalls", NO_NODE), first_tick=1)

    def lose_frontends(self) -> None:
        def check_new_entry() -> object:
            return self.clients.check_url("agent-0", f"https://step-{self.deployment.step}.test/").get("suspected")

        def kill_frontends() -> None:
            self.deployment.signal_nodes("b-frontend")
            with self.deployment.publication_lock:
                self.deployment.publish_step()
                self.require(
                    "service", "a new entry is suspected", check_new_entry, 30 + self.expiry_ticks * self.tick_seconds
                )

        self.observe("all frontends of b are dead", self.expiry_ticks, kill_frontends, on_time=None)
        self.recover(lambda: self.deployment.start_nodes("b-frontend"))

    def lose_group(self, tick_count: int = 5) -> None:
        pattern = "a-frontend-[01]$"
        self.observe("a group is dead", tick_count, lambda: self.deployment.signal_nodes(pattern), first_tick=3)
        self.observe("the group returns", 2, lambda: self.deployment.start_nodes(pattern))

    def overload_after_group_loss(self) -> None:
        deployment = self.deployment
        self.observe("half of a's groups are dead", 4, lambda: deployment.signal_nodes("a-frontend-[01]$"), None)
        self.observe("one group has all clients", 16, on_time=0.5, is_shared=True)
        deployment.set_node_files("attacks", "worker", "slow=300")
        self.observe("the workers slow down", 4, on_time=None)
        self.observe("one worker of each operator dies", 3, lambda: deployment.signal_nodes("worker-0"), None)
        self.observe("the workers have three quarters of the needed speed", 24, on_time=0.5, is_shared=True)
        deployment.set_node_files("attacks", NO_NODE)
        self.recover(lambda: deployment.start_nodes(""), first_tick=8)

    def create_network(self) -> WideAreaNetwork:
        addresses = map(self.deployment.get_management_address, self.deployment.list_names())
        return WideAreaNetwork({int(address.split(":")[1]) for address in addresses})

    def impair_network(self) -> None:
        network, pattern = self.create_network(), self.deployment.get_host_pattern("a-1")
        self.observe("70 ms round trip", 6, lambda: network.set_conditions(70, 5, 0), first_tick=2)
        self.observe("and 1% loss", 12, lambda: network.set_conditions(70, 5, 0.01), on_time=0.998)
        self.observe("and a dead machine", 8, lambda: self.deployment.signal_nodes(pattern), 0.98, first_tick=2)
        self.deployment.start_nodes(pattern)
        self.observe("300 ms, reordering and 10% loss", 12, lambda: network.set_conditions(200, 100, 0.1), None)
        self.observe("1.2 s round trip", 8, lambda: network.set_conditions(1200, 50, 0), None, has_versions=False)
        self.recover(lambda: network.set_conditions(70, 5, 0))

    def block_udp(self) -> None:
        deployment, network = self.deployment, self.create_network()
        network.set_conditions(70, 0, 0)
        indices = iter(range(10_000, 15_000))

        def require_answers(label: str) -> None:
            def has_answer(agent: str) -> object:
                return self.clients.check_url(agent, f"https://listed-{next(indices)}.example/")["status"] == "listed"

            self.require("streams", label, lambda: has_answer("agent-0") and has_answer("agent-2"), 90)

        set_drop_rules("ip saddr 127.0.9.0/24 meta l4proto udp", "ip daddr 127.0.9.0/24 meta l4proto udp")
        self.observe("the agents' UDP is blocked", 8, lambda: require_answers("UDP is blocked"), has_joins=True)
        self.observe("streams", 14, has_streams=True)
        pattern = deployment.get_host_pattern("a-0", "b-1")
        self.observe("two machines are dead", 4, lambda: deployment.signal_nodes(pattern), first_tick=2)
        require_answers("two machines are dead")
        self.observe("the machines return", 3, lambda: deployment.start_nodes(pattern))
        self.observe("all frontends restart", 0, lambda: deployment.replace_disks("frontend", False), None)
        require_answers("all frontends have restarted")
        self.observe("UDP works again", 5, set_drop_rules, has_joins=True)
        self.recover(first_tick=1)
        require_answers("UDP works again")

    def change_machines(self) -> None:
        def run_for_machine(heading: str, index: int) -> None:
            edits = f"s/a-3/a-{index}/g; s/--address $network.1.10/--zone zone-{index % 3} --address $network.1.{index + 7}/"
            action = partial(self.run_section, heading, f"run_section '{heading}' '{edits}'")
            self.observe(f"{heading}: a-{index}", 5, action, changes_links=True)

        # The second machine brings a group of frontends.
        for heading, index in [("Add a machine", 3), ("Add a machine", 4), ("Remove a machine", 4)]:
            run_for_machine(heading, index)
        self.observe(
            "a machine is replaced", 5, lambda: self.run_section("Replace a machine"), first_tick=2, changes_links=True
        )
        self.observe("rolling restart", 3, lambda: self.run_section("Rolling upgrade"))

    def return_old_disks(self) -> None:
        deployment = self.deployment
        deployment.copy_disks("")
        deployment.publish_step()
        self.recover(lambda: deployment.replace_disks("^a-", True))
        self.recover(lambda: deployment.replace_disks("^b-", False))
        self.recover(lambda: deployment.replace_disks("publisher", True))
        deployment.signal_nodes("")
        self.recover(lambda: deployment.start_nodes(""))

    def restore_backup(self) -> None:
        """Rolls back every store and publisher without a declaration, and then runs `init restore`."""
        deployment = self.deployment
        with deployment.publication_lock:
            self.run_section("Back up")
            deployment.copy_disks("store|publisher")
            backup_step = deployment.step
            deployment.publish_step()
            self.observe("two later updates", 6, deployment.publish_step)
            deployment.signal_nodes("publisher")
            time.sleep(2)
            self.observe("exports", 0, deployment.export_versions, has_versions=False)
            self.observe(
                "undeclared rollback",
                self.expiry_ticks,
                lambda: deployment.replace_disks("store|publisher", True),
                on_time=None,
                has_versions=False,
            )
            deployment.saved_versions.clear()
            deployment.listed_step = backup_step
            log_event("restore", step=backup_step)
            script = "restore_options=--discard-later-versions; run_section Restore"
            self.observe("init restore", 6, lambda: self.run_section("Restore", script), None, has_versions=False)
        self.recover()

    def kill_random_node(self, role_pattern: str, delay_seconds: float) -> None:
        time.sleep(delay_seconds)
        deployment = self.deployment
        name = (
            deployment.get_leader()
            if role_pattern == "leader"
            else self.random.choice(deployment.list_names(role_pattern))
        )
        deployment.signal_nodes(f"{name}$")
        time.sleep(self.random.uniform(0.5, 4))
        deployment.start_nodes(f"{name}$")

    def resize_with_kills(self) -> None:
        """Changes the capacity six times. Each time, two nodes die at random while the table is staged, and one once it is saved."""
        deployment, max_records = self.deployment, self.deployment.settings.max_records
        self.run_section("Resize the list", f"max_records={max_records}; run_section 'Resize the list'")

        def get_replica(name: str) -> dict[str, int]:
            return dict(deployment.get_status(name).get("details", {}).get("replica", {}))

        def kill_during_resize(role_pattern: str, capacity: int) -> None:
            wait_until(lambda: get_replica("a-store-0").get("staged_version"), 60, 0.05)
            self.kill_random_node(role_pattern, 12 * self.random.random() ** 2)
            wait_until(lambda: not deployment.list_causes(), 30, 1)
            self.kill_random_node(self.random.choice(ROLE_PATTERNS), self.random.uniform(5, 20))
            wait_until(lambda: get_replica("b-store-1").get("max_records") == capacity, 120, 0.05)
            self.kill_random_node(self.random.choice(ROLE_PATTERNS), 2 * self.random.random() ** 2)

        def resize_list(role_pattern: str, capacity: int) -> None:
            with deployment.publication_lock:
                killer = start_thread(kill_during_resize, role_pattern, capacity)
                command = f"resize --max-records {capacity}"
                self.require("runbook", command, lambda: not deployment.run_at_leader(command).returncode, 120)
                killer.join()
            names = deployment.list_names("store")
            self.require(
                "runbook", "capacity", lambda: {get_replica(n).get("max_records") for n in names} == {capacity}, 30
            )
            deployment.publish_step()

        for index, role_pattern in enumerate(self.random.sample(ROLE_PATTERNS, len(ROLE_PATTERNS))):
            capacity = max_records * (1 + index % 2)
            label = f"resize to {capacity}, first killing: {role_pattern}"
            self.observe(label, 7, partial(resize_list, role_pattern, capacity), 0.99, has_versions=False)

    def change_tick(self, has_kills: bool = False) -> None:
        """Runs the runbook's block for the link profile. With `has_kills`, repeats each failed command."""
        deployment = self.deployment
        groups = " ".join(map(str, range(len(deployment.list_names("a-frontend")) // 2)))
        script = f"profile_options='--tick-ms {1200 * self.tick_seconds}' groups='{groups}' drain_seconds={self.tick_seconds + 4}"
        if has_kills:
            script += '\non_host() { for _ in 1 2 3 4 5 6; do env -C "$REHEARSAL_ROOT/${1%%-*}" "${@:2}" && return; sleep 3; done; false; }'

        def run_change() -> None:
            change = start_thread(
                self.run_section, "Change the link profile", f"{script}\nrun_section 'Change the link profile'"
            )
            roles = self.random.sample(ROLE_PATTERNS, len(ROLE_PATTERNS)) if has_kills else []
            for role_pattern in roles:
                self.kill_random_node(role_pattern, self.random.uniform(0, self.tick_seconds))
                wait_until(lambda: not deployment.list_causes(), 30)
            change.join()

        self.observe(
            "the tick changes" + " while nodes die" * has_kills, 3, run_change, 0.99, changes_links=True, has_joins=True
        )
        self.observe("after the change", 6, first_tick=2)

    def run_random_faults(self) -> None:
        """Overlaps kills, pauses, one-way cuts and disk losses. At most one store per operator loses its disk at a time."""
        deployment = self.deployment

        def run_fault() -> None:
            kind = self.random.choice(["kill", "pause", "cut", "disk", "stall"])
            names = self.random.sample(deployment.list_names(), self.random.randint(1, 7))
            pattern, seconds = "|".join(f"{name}$" for name in names), self.random.uniform(1, 12)
            log_event("fault", kind=kind, nodes=names)
            if kind == "disk":
                deployment.replace_disks(
                    self.random.choice(deployment.list_names("store-0|worker|publisher-1")), self.random.random() < 0.5
                )
            elif kind == "cut":
                set_drop_rules(deployment.format_cut(*self.random.sample([pattern, ""], 2)))
            elif kind == "stall":
                deployment.set_node_files("stalls", pattern)
            else:
                deployment.signal_nodes(pattern, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            time.sleep(seconds)

        def end_faults() -> None:
            set_drop_rules()
            deployment.set_node_files("stalls", NO_NODE)
            deployment.signal_nodes("", signal.SIGCONT)
            deployment.start_nodes("")

        def run_faults() -> None:
            end = time.time() + 240
            while time.time() < end:
                for _ in range(self.random.randint(1, 3)):
                    run_fault()
                end_faults()
                time.sleep(self.random.uniform(0, 12))

        deployment.copy_disks("")
        self.observe("random faults", 0, run_faults, on_time=None, has_versions=False)
        self.recover(first_tick=6)

    def attack(
        self,
        pattern: str,
        name: str,
        tick_count: int,
        action: Callable[[], object] = lambda: None,
        on_time: float | None = None,
    ) -> None:
        deployment = self.deployment
        deployment.set_node_files("attacks", pattern, name)
        start_thread(deployment.publish_step)
        self.observe(f"{pattern}: {name}", tick_count, action, on_time, first_tick=3, has_versions=on_time is not None)
        deployment.set_node_files("attacks", NO_NODE)
        # A node keeps the objects that it has altered.
        self.recover(lambda: deployment.replace_disks(pattern, False) if name == "objects" else None, first_tick=6)

    def attack_with_frontends(self) -> None:
        for name in ["flip", "replay", "forge", "renumber"]:
            self.attack("b-frontend", name, 4)

    def attack_with_listings(self) -> None:
        self.attack("b-frontend", "objects", 8)
        self.attack("b-frontend|b-store", "freeze", self.expiry_ticks)

    def freeze_until_expiry(self) -> None:
        self.deployment.set_node_files("attacks", "b-frontend", "freeze")
        self.observe("b-frontend: freeze", self.expiry_ticks - 2, self.deployment.publish_step, on_time=None)

    def attack_with_workers(self) -> None:
        self.attack("b-worker-1", "answers", 6, on_time=0.99)
        self.attack("b-worker-2", "some-answers", 10)
        self.attack("b-worker", "answers", 4)

    def attack_with_stores(self) -> None:
        def erase_disks() -> None:
            self.deployment.replace_disks("a-store-0|b-worker-0|publisher-1", False)

        self.attack("b-store-1", "reports", 8, erase_disks)
        self.attack("b-store", "reports", 8, erase_disks)
        self.attack("b-store", "objects", 8, erase_disks)


SHORT = Settings()
MALICIOUS = replace(SHORT, patched_nodes="^b-")
REAL = Settings(tick_seconds=30, freshness_seconds=600, update_seconds=100, session_count=3000, planned_clients=3500)

SCENARIOS: dict[str, tuple[Settings, list[Callable[[Faults], None]]]] = {
    "failover": (SHORT, [Faults.lose_zone, Faults.pause_leader, Faults.restart_beside_dead_store, Faults.lose_group]),
    "cuts": (SHORT, [Faults.cut_operator_link, Faults.stall_disks, Faults.lose_frontends]),
    "network": (SHORT, [Faults.impair_network]),
    "streams": (SHORT, [Faults.block_udp]),
    "machines": (SHORT, [Faults.change_machines]),
    "overload": (
        replace(SHORT, patched_nodes="worker", session_count=4000, planned_clients=4000, busy_session_count=400),
        [Faults.overload_after_group_loss],
    ),
    "disks": (SHORT, [Faults.return_old_disks]),
    "restore": (SHORT, [Faults.restore_backup]),
    "resize": (SHORT, [Faults.resize_with_kills]),
    "tick": (replace(SHORT, planned_clients=1300), [Faults.change_tick]),
    "tick-kills": (
        replace(
            SHORT, tick_seconds=15, freshness_seconds=180, update_seconds=60, session_count=1500, planned_clients=3300
        ),
        [lambda faults: faults.change_tick(has_kills=True)],
    ),
    "random": (replace(SHORT, update_seconds=8), [Faults.run_random_faults]),
    "bad-shares": (MALICIOUS, [Faults.attack_with_frontends]),
    "bad-listings": (MALICIOUS, [Faults.attack_with_listings]),
    "bad-workers": (MALICIOUS, [Faults.attack_with_workers]),
    "bad-stores": (MALICIOUS, [Faults.attack_with_stores]),
    "real-failover": (REAL, [Faults.lose_zone, Faults.lose_group]),
    "real-freeze": (replace(REAL, patched_nodes="^b-", update_seconds=300), [Faults.freeze_until_expiry]),
    "real-tick": (replace(REAL, planned_clients=6500), [Faults.change_tick]),
}
