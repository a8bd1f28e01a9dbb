"""Runs a deployment under load and faults, records answers and packets, and checks the record against the promises.

    scenarios/run scenarios/history/history_check.py SCENARIO [--seconds N] [--profile fleet|small] [--stripes 1|4] [--tick-ms N] [--freshness-ms N] [--control]
    scenarios/run scenarios/history/history_check.py --check DIRECTORY    checks the record that KEEP_DIRECTORY has kept
    scenarios/run scenarios/history/history_check.py --plant DIRECTORY    plants one fault at a time in that record, and fails unless each is found

--control leaves out the scenario's faults. SEED selects the faults and updates. ../README.md describes the environment;
runs of over 290 s need TIMEOUT_SECONDS. history_rules.py has the rules.
"""

import argparse
import itertools
import os
import signal
import sys
import threading
import time

from harness.recording.deployment import Deployment
from harness.recording.entries import LEDGER_KEYS, format_entry
from harness.scenario import IS_CONTROL, print_log, run_scenario, start_thread, wait_until
from harness.sites import run_site_shell

SCENARIOS = {}
STRIPED_SUITE = 33


def add_scenario(function):
    SCENARIOS[function.__name__.removeprefix("run_")] = function


def start_deployment(
    options, copy_count=1, tmpfs_size=None, update_ticks=6, filter_source=None, rollback_share=0.1, **fields
):
    """Starts copy_count agents for each load, on UDP and on streams, and the updates."""
    plan_options = f"--profile fleet --stripes 1 --clients 100 --tick-ms {options.tick_ms or 1000} --slots-per-client {options.slots}"
    plan_options += " --data-shards 2 --parity-shards 1" * options.coded
    if options.profile == "small":
        plan_options = f"--profile small --clients {20 * copy_count} --tick-ms {options.tick_ms or 200} --slots-per-client 8 --data-shards 2 --parity-shards 1"
    fields |= {"freshness_ms": options.freshness_ms, "publish_interval_ms": options.freshness_ms // 2}
    fields |= {"prefilter_bits": options.prefilter_bits} if options.prefilter_bits else {}
    fields |= dict(setting.split("=") for setting in options.set)
    fields |= {"suite": STRIPED_SUITE} if options.stripes > 1 else {}
    deployment = Deployment(plan_options, tmpfs_size, options.records, **fields)
    deployment.start_captures(not options.no_server_capture)
    if filter_source:
        copy_mirror()
    for index in range(copy_count):
        for transport in ("udp",) if options.udp_only else ("udp", "tcp"):
            for load in ("idle", "serial", "light", "overload"):
                deployment.add_agent(
                    f"{transport}-{load}-{index}", load, transport == "tcp", bool(tmpfs_size), filter_source
                )
    deployment.add_agent("udp-search", "idle").start_safe_browsing_client(2 * deployment.tick_seconds)
    deployment.expect(
        "AVA12", deployment.wait_for_agents(20 + 3 * deployment.tick_seconds), "all agents answer after their start"
    )
    deployment.start_publishing(max(update_ticks * deployment.tick_seconds, 1.5), options.bulk_share, rollback_share)
    deployment.deadline = time.time() + options.seconds
    return deployment


def copy_mirror():
    """Copies the pointer last, and deletes nothing."""
    source = "publisher/data/g1/publisher-0/filters"
    run_site_shell(
        f"""mkdir -p mirror; cp {source}/filter.pointer pointer.new; cp -rn {source}/. mirror/; mv pointer.new mirror/filter.pointer""",
        False,
    )


def expect_recovery(deployment, promise, text):
    deployment.expect(promise, deployment.wait_for_nodes(90), f"all nodes are ready after {text}")
    is_protected = deployment.wait_for_agents(30 + 8 * deployment.tick_seconds)
    deployment.expect(
        promise,
        is_protected,
        f"all agents are protected after {text}: {[name for name, agent in deployment.agents.items() if not agent.is_answering()]}",
    )


def iterate_rounds(deployment):
    while time.time() < deployment.deadline:
        if IS_CONTROL:
            time.sleep(1)
        else:
            yield deployment.random


def inject_agent_fault(deployment, generator, name):
    lease_seconds = max(4 * deployment.tick_seconds, 10)
    seconds = generator.choice(
        [0.2, 1, deployment.tick_seconds * 1.5, 7, lease_seconds * 1.2, min(deployment.freshness_seconds * 1.1, 150)]
    )
    kind = generator.choice(
        ["kill", "pause", "pause", "cut", "cut_inbound", "cut_outbound", "corrupt", "wipe", "old_disk"]
    )
    deployment.inject_fault(
        kind,
        [name],
        seconds if kind in ("pause", "cut", "cut_inbound", "cut_outbound", "old_disk") else min(seconds, 7),
        True,
    )
    deployment.expect(
        "AVA2",
        wait_until(deployment.agents[name].is_answering, 30 + 5 * deployment.tick_seconds),
        f"{name} is protected after {kind}",
    )


@add_scenario
def run_overload(options):
    """No fault. The agents change between no demand and 20 times the cover budget."""
    deployment = start_deployment(options, 2)
    for _generator in iterate_rounds(deployment):
        for name, agent in deployment.agents.items():
            if "overload" in name or name.endswith("idle-1"):
                agent.set_load("overload" if agent.load == "idle" else "idle")
        time.sleep(max(10, 12 * deployment.tick_seconds))
    return deployment


@add_scenario
def run_tolerated(options):
    """Faults within the redundancy: one store, worker and frontend of each operator, and the publisher."""
    deployment = start_deployment(options)
    for generator in iterate_rounds(deployment):
        names = [
            generator.choice(deployment.get_names(f"{party}-{role}"))
            for party in "ab"
            for role in ("store", "worker", "frontend")
        ] + ["publisher-0"]
        seconds = generator.choice([0.2, 2, 8])
        for thread in [
            start_thread(
                deployment.inject_fault,
                generator.choice(["kill", "pause", "cut", "cut_inbound", "cut_outbound"]),
                [name],
                seconds,
                True,
            )
            for name in generator.sample(names, generator.randint(1, 4))
        ]:
            thread.join()
        time.sleep(max(5 * deployment.tick_seconds, 8))
        expect_recovery(deployment, "AVA2", "tolerated faults")
    return deployment


@add_scenario
def run_chaos(options):
    """Faults beyond the redundancy, among them whole roles and whole operators."""
    deployment = start_deployment(options)
    patterns = [
        "^a-",
        "^b-",
        "a-store",
        "store",
        "b-worker",
        "worker",
        "a-frontend",
        "frontend",
        "store|publisher",
        "b-store-[01]",
        "frontend-[01]",
        ".",
    ]
    for generator in iterate_rounds(deployment):
        names = deployment.get_names(generator.choice(patterns))
        with deployment.record_fault("outage", []):
            seconds = generator.choice(
                [
                    1,
                    5,
                    12,
                    3.5 * deployment.tick_seconds,
                    min(deployment.freshness_seconds * 1.2, 6 * deployment.tick_seconds + 30),
                ]
            )
            deployment.inject_fault(
                generator.choice(["kill", "pause", "cut", "cut_inbound", "cut_outbound"]), names, seconds
            )
            expect_recovery(deployment, "AVA2", "an outage")
        time.sleep(3 * deployment.tick_seconds)
    return deployment


@add_scenario
def run_disks(options):
    """Empty, old, corrupt and full disks. At most one operator loses data at a time."""
    deployment = start_deployment(options, tmpfs_size="64m")
    for generator in iterate_rounds(deployment):
        kind = generator.choice(
            ["wipe", "old_disk", "corrupt", "corrupt_live", "delete_live", "full_disk", "full_disk"]
        )
        party = generator.choice("ab")
        pattern, is_tolerated = generator.choice(
            [
                (f"{party}-store-{generator.randrange(3)}", True),
                (f"{party}-worker-1", True),
                ("publisher", True),
                (f"{party}-store", False),
                (f"{party}-(store|worker)", False),
                ("agents", True),
            ]
        )
        names = (
            [name for name in deployment.agents if "search" not in name]
            if pattern == "agents"
            else deployment.get_names(pattern)
        )
        with deployment.record_fault("recovery", [], is_tolerated):
            deployment.inject_fault(
                kind, names, 1 if kind in ("wipe", "corrupt") else generator.choice([5, 15]), is_tolerated
            )
            if kind.endswith("_live"):
                deployment.inject_fault("kill", names, 0, is_tolerated)
            expect_recovery(deployment, "DUR3", kind)
            time.sleep(3)
    return deployment


@add_scenario
def run_agents(options):
    """Kills, pauses and cuts off the agents, and damages their state directories."""
    deployment = start_deployment(options, 2)

    def run_faults(name):
        for generator in iterate_rounds(deployment):
            time.sleep(generator.uniform(4, 10) * deployment.tick_seconds)
            inject_agent_fault(deployment, generator, name)

    for thread in [start_thread(run_faults, name) for name in deployment.agents]:
        thread.join()
    return deployment


@add_scenario
def run_mirror(options):
    """The mirror lags and stalls, while agents lose their state."""
    deployment = start_deployment(options, 2, update_ticks=1.5, filter_source="mirror")
    with deployment.record_fault("lagging_mirror", []):
        for generator in iterate_rounds(deployment):
            deployment.inject_fault("wipe", [generator.choice(list(deployment.agents))], 0)
            time.sleep(generator.choice([1, 2, 4, 12, 25]) * max(deployment.tick_seconds, 1))
            copy_mirror()
        deployment.stop_publishing()
        time.sleep(1)
        copy_mirror()
        expect_recovery(deployment, "PRE4", "the mirror has caught up")
    return deployment


@add_scenario
def run_stalls(options):
    """One worker of each operator pauses for 200 ms again and again."""
    deployment = start_deployment(options)
    for generator in iterate_rounds(deployment):
        deployment.inject_fault(
            "pause", [generator.choice(deployment.get_names(f"{party}-worker")) for party in "ab"], 0.2, True
        )
        time.sleep(generator.uniform(0.3, 1.5))
    return deployment


@add_scenario
def run_network(options):
    """The agents' networks lose a share of the packets in both directions."""
    deployment = start_deployment(options, 2)
    for generator in iterate_rounds(deployment):
        with deployment.record_fault("loss", deployment.agents):
            percent = generator.choice([3, 20, 50])
            deployment.set_rules(
                "loss", [f"ip saddr 10.78.0.0/16 ip daddr 10.77.0.0/16 numgen random mod 100 < {percent} drop"]
            )
            for agent in deployment.agents.values():
                agent.set_rules([f"ip saddr 10.77.0.0/16 numgen random mod 100 < {percent} drop"])
            time.sleep(20 + 5 * deployment.tick_seconds)
            deployment.set_rules("loss", [])
            for agent in deployment.agents.values():
                agent.set_rules([])
            expect_recovery(deployment, "AVA2", "packet loss")
    return deployment


@add_scenario
def run_no_publisher(options):
    """The publisher stays dead beyond max_version_age_seconds, while one store after another restarts or loses its disk."""
    max_age_seconds = 2 * options.freshness_ms // 1000
    deployment = start_deployment(options, max_version_age_seconds=max_age_seconds)
    for generator in iterate_rounds(deployment):
        time.sleep(5 * deployment.tick_seconds)
        deployment.stop_publishing()
        with deployment.record_fault("kill", ["publisher-0"]):
            deployment.kill_processes("publisher-0")
            end_time = time.time() + max_age_seconds + deployment.freshness_seconds
            while time.time() < end_time:
                deployment.inject_fault(
                    generator.choice(["kill", "wipe", "old_disk"]),
                    [f"{party}-store-{generator.randrange(3)}" for party in "ab"],
                    1,
                    True,
                )
                time.sleep(6)
            deployment.start_processes("publisher-0")
            expect_recovery(deployment, "AVA9", "the publisher's return")
        deployment.start_publishing(6 * deployment.tick_seconds)
    return deployment


@add_scenario
def run_full(options):
    """The operators have fewer leases than there are agents. Those that wait must get the leases that others give up."""
    deployment = start_deployment(options, leases_per_group=4)
    with deployment.record_fault("outage", []):
        for name in ("udp-late-0", "udp-late-1", "tcp-late-0", "tcp-late-1"):
            deployment.add_agent(name, "light", name.startswith("tcp"))
        for generator in iterate_rounds(deployment):
            time.sleep(10 + 3 * deployment.tick_seconds)
            admitted = [name for name, agent in deployment.agents.items() if agent.is_answering()]
            deployment.expect("KEY9 KEY11", len(admitted) == 8, f"all 8 leases are in use: {admitted}")
            names = generator.sample(admitted, 3)
            with deployment.record_fault("kill", names):
                deployment.kill_processes(*names)
                others = [agent for name, agent in deployment.agents.items() if name not in names]
                is_admitted = wait_until(
                    lambda: all(agent.is_answering() for agent in others), 40 + 15 * deployment.tick_seconds
                )
                deployment.expect(
                    "KEY9",
                    is_admitted,
                    f"the free leases are taken; waiting: {[agent.name for agent in others if not agent.is_answering()]}",
                )
                deployment.start_processes(*names)
    return deployment


def restart_hosts(deployment):
    def restart_party(party):
        with deployment.record_fault("rolling_restart", deployment.get_names(f"^{party}-"), True):
            result = run_site_shell(
                f'blindlist rolling-restart --dir {party}/g1 --timeout 400 --command "$(print_restart_command {party})"',
                False,
            )
            deployment.expect("OPS7", result.returncode == 0, f"rolling-restart of {party}: {result.stderr[-300:]}")

    restart_party("publisher")
    for thread in [start_thread(restart_party, party) for party in "ab"]:
        thread.join()


@add_scenario
def run_rolling(options):
    """Both operators run rolling-restart at the same time, during updates."""
    deployment = start_deployment(options, options.copies, update_ticks=2 if options.tick_ms == 30000 else 4)
    for _ in iterate_rounds(deployment):
        time.sleep(4 * deployment.tick_seconds)
        restart_hosts(deployment)
    return deployment


@add_scenario
def run_resize(options):
    """The table grows and shrinks, while nodes fail within the redundancy."""
    deployment = start_deployment(options)

    def resize_table(max_records):
        def is_resized():
            version, _ = deployment.run_publisher_command("resize", "--max-records", max_records, "--timeout", 60)
            return version or get_max_records() == max_records

        print_log(f"resize to {max_records}")
        is_met = wait_until(is_resized, 90, 0.5) and wait_until(lambda: get_max_records() == max_records, 30)
        deployment.expect("RES1", is_met, f"the stores have max_records={max_records}")

    def get_max_records():
        return deployment.get_status("b-store-2").get("details", {}).get("replica", {}).get("max_records")

    sizes = itertools.cycle([2 * options.records, options.records // 2, options.records + 1, options.records * 3 // 5])
    for generator in iterate_rounds(deployment):
        threads = [start_thread(resize_table, next(sizes))]
        time.sleep(generator.choice([0, 0.1, 0.5, 1]))
        for pattern in generator.sample(
            ["a-store", "b-store-[01]", "a-worker", "b-worker", "frontend", "publisher"], 2
        ):
            name = generator.choice(deployment.get_names(pattern))
            kind = generator.choice(["kill", "pause", "cut", "wipe"])
            threads.append(start_thread(deployment.inject_fault, kind, [name], generator.choice([0.2, 3]), True))
        for thread in threads:
            thread.join()
        time.sleep(max(5 * deployment.tick_seconds, 8))
        expect_recovery(deployment, "RES2", "a resize")
    return deployment


def start_ledger_writers(deployment):
    """One writer counts upwards in an entry, and another allows one entry after another. Neither repeats a request."""
    counter_key, *allowed_keys = LEDGER_KEYS.values()
    open("ledger.jsonl", "w").writelines(format_entry(key, ["other", "0"]) for key in LEDGER_KEYS.values())
    assert wait_until(lambda: deployment.run_publisher_command("publish", "--update", "ledger.jsonl")[0], 60)

    def run_writer(create_write):
        for index in range(1, len(allowed_keys)):
            if time.time() < deployment.deadline:
                key, value, arguments = create_write(index)
                version, error = deployment.run_publisher_command(*arguments, "--timeout", 6)
                deployment.record["writes"].append({"key": key, "value": value, "version": version, "error": error})
                time.sleep(deployment.random.uniform(1, 8))

    def create_count(index):
        open("counter.jsonl", "w").write(format_entry(counter_key, ["other", str(index)]))
        return counter_key, index, ["publish", "--update", "counter.jsonl"]

    return [
        start_thread(run_writer, create_count),
        start_thread(run_writer, lambda index: (allowed_keys[index], None, ["allow", allowed_keys[index]])),
    ]


def cut_links(deployment, first_names, second_names, seconds):
    """Drops the datagrams between two sets of nodes."""
    ends = [
        [address.split(":") for name in names for address in deployment.nodes[name]["addresses"]]
        for names in (first_names, second_names)
    ]
    rules = [
        f"ip saddr {source[0]} udp sport {source[1]} ip daddr {destination[0]} udp dport {destination[1]} drop"
        for pair in itertools.product(*ends)
        for source, destination in itertools.permutations(pair)
    ]
    with deployment.record_fault("cut_links", first_names + second_names, True) as fault:
        deployment.set_rules(id(fault), rules)
        time.sleep(seconds)
        deployment.set_rules(id(fault), [])


@add_scenario
def run_failover(options):
    """Three writers use three publishers, while the leader fails together with a standby, a store or the operators' link."""
    deployment = start_deployment(options, rollback_share=0, publisher_count=3)
    deployment.command_timeout_seconds = 8
    writers, get_names = start_ledger_writers(deployment), deployment.get_names
    for generator in iterate_rounds(deployment):
        deployment.use_leader = generator.random() < 0.5
        leader, seconds = deployment.find_leader() or "publisher-0", generator.choice([3, 8, 14])
        standby = generator.choice([name for name in get_names("publisher") if name != leader])
        party, store = generator.choice("ab"), generator.choice(get_names("store"))
        leader_faults = [
            (deployment.inject_fault, kind, [leader], seconds, True)
            for kind in ("kill", "pause", "pause", "cut", "cut_inbound", "cut_outbound", "wipe", "old_disk")
        ] + [
            (cut_links, deployment, [leader], get_names(f"{party}-store{suffix}"), seconds) for suffix in ("", "-[01]")
        ]
        other_faults = [
            (deployment.inject_fault, kind, [name], seconds / 2, True)
            for kind in ("old_disk", "wipe", "pause")
            for name in (standby, store)
        ] + [(cut_links, deployment, get_names("a-store"), get_names("b-store"), seconds + 8)] * 2
        for thread in [start_thread(*generator.choice(faults)) for faults in (leader_faults, other_faults)]:
            thread.join()
        expect_recovery(deployment, "ELE3", "a failover")
        deployment.expect("ELE3", wait_until(deployment.find_leader, 30), "a publisher leads")
        time.sleep(generator.uniform(0, 4))
    for thread in writers:
        thread.join()
    return deployment


def change_link_profile(deployment, stripe_count, tick_ms):
    """Runs the block of the runbook. As it says, a failed step is repeated."""
    changes, frontends = deployment.record["profile_changes"], deployment.get_names("a-frontend")
    changes.append({"start": time.time(), "tick_ms": tick_ms})
    profile_options = f"--stripes {stripe_count} --tick-ms {tick_ms}"
    print_log(f"link profile {profile_options}")

    def run_step(script):
        is_met = wait_until(lambda: run_site_shell(script, False).returncode == 0, 120, 1)
        deployment.expect("PRO1", is_met, script)

    def reload_parties():
        run_step("update_parties")
        deployment.expect("PRO1", deployment.wait_for_nodes(90), "all nodes are ready")

    def sign_profiles(arguments):
        run_site_shell(f"""blindlist init link-profile --dir publisher/$site --root-key publisher/offline/root.toml {arguments}
            send_files publisher link-profiles.toml""")
        reload_parties()
        is_met = wait_until(lambda: deployment.run_publisher_command("resize", "--timeout", 60)[0], 120, 1)
        deployment.expect("PRO1", is_met and deployment.wait_for_nodes(90), f"resize after {arguments}")

    def move_groups(moved_count, draining_count):
        value = (
            f"{{ profile_serial = {len(changes)}, moved_groups = {moved_count}, draining_groups = {draining_count} }}"
        )
        run_site_shell(f"sed -i -e '1i group_move = {value}' -e '/^group_move/d' {{a,b}}/$site/site.toml")
        run_step("update_parties")

    sign_profiles(profile_options)
    for group in range(len(frontends) // 2):
        move_groups(group, 1)
        time.sleep(deployment.tick_seconds + 4)
        move_groups(group + 1, 0)
        with deployment.fault_lock:
            deployment.inject_fault("kill", deployment.get_names(f"frontend-({2 * group}|{2 * group + 1})$"), 0)
        deployment.expect("PRO1", deployment.wait_for_nodes(90), f"all nodes are ready after group {group}")
    sign_profiles("--finish")
    changes[-1]["end"] = time.time()


def choose_group(deployment, generator):
    group = generator.randrange(len(deployment.get_names("a-frontend")) // 2)
    return deployment.get_names(f"{generator.choice(['a', 'b', '[ab]'])}-frontend-({2 * group}|{2 * group + 1})$")


@add_scenario
def run_profile(options):
    """The stripes and the tick change back and forth, while the leader, a store, a worker or a group fails."""
    deployment = start_deployment(options, publisher_count=3)
    deployment.use_leader, deployment.fault_lock = True, threading.Lock()
    tick_ms = round(1000 * deployment.tick_seconds)
    profiles = itertools.cycle([(5 - options.stripes, tick_ms + 200), (options.stripes, tick_ms)])
    for generator in iterate_rounds(deployment):
        thread = start_thread(change_link_profile, deployment, *next(profiles))
        while thread.is_alive():
            names = generator.choice(
                [[deployment.find_leader() or "publisher-0"], choose_group(deployment, generator)]
                + [[generator.choice(deployment.get_names(role))] for role in ("store", "worker")]
            )
            with deployment.fault_lock:
                kind = generator.choice(["kill", "pause", "cut", "wipe"])
                deployment.inject_fault(kind, names, generator.choice([1, 7]), len(names) == 1)
            thread.join(generator.uniform(6, 12))
        expect_recovery(deployment, "PRO1", "a change of the link profile")
        serials = {deployment.get_status(name)["details"]["link_profile_serial"] for name in deployment.agents}
        deployment.expect(
            "PRO1", serials == {len(deployment.record["profile_changes"])}, f"agents' profiles: {serials}"
        )
        # The traffic rules exempt about 30 s after a fault.
        time.sleep(30 + 10 * deployment.tick_seconds)
    return deployment


@add_scenario
def run_groups(options):
    """One frontend group fails at one operator or at both, together with the leader."""
    deployment = start_deployment(options, publisher_count=3)
    deployment.record["moves_clients"] = True
    for generator in iterate_rounds(deployment):
        kind, seconds = generator.choice(["kill", "pause", "cut"]), 12 * deployment.tick_seconds
        threads = [
            start_thread(deployment.inject_fault, kind, choose_group(deployment, generator), seconds),
            start_thread(deployment.inject_fault, kind, [deployment.find_leader() or "publisher-0"], seconds, True),
        ]
        time.sleep(7 * deployment.tick_seconds)
        is_met = deployment.wait_for_agents(4 * deployment.tick_seconds)
        deployment.expect("GRP1", is_met, "all agents are protected while a group is away")
        for thread in threads:
            thread.join()
        expect_recovery(deployment, "GRP1", "the loss of a group")
    return deployment


def export_backup(deployment):
    """Stops the updates, writes backup.seed, and returns its step."""
    deployment.stop_publishing()
    backup_step = deployment.publish_step_to_completion()
    run_site_shell(
        "on_host publisher blindlist export --config g1/nodes/publisher-0/config.toml --seed-file - >publisher/g1/public/backup.seed"
    )
    return backup_step


def publish_lost_versions(deployment, generator):
    """Resizes the table and updates it. Returns threads that keep some agents away for the time that follows."""
    max_records = deployment.spec["generation"]["max_records"] * generator.choice([0.6, 1, 2])
    deployment.run_publisher_command("resize", "--max-records", int(max_records), "--timeout", 60)
    deployment.start_publishing(max(deployment.tick_seconds * 2, 2))
    time.sleep(generator.uniform(4, 10) * max(deployment.tick_seconds, 1))
    deployment.stop_publishing()
    return [
        start_thread(
            deployment.inject_fault,
            generator.choice(["pause", "cut", "kill"]),
            [name],
            generator.uniform(5, 20) + 3 * deployment.tick_seconds,
        )
        for name in deployment.agents
        if name.endswith("-1")
    ]


def declare_restore(deployment, generator, backup_step, agent_threads):
    """Runs the runbook's restore. A random selection of the stopped nodes has lost its disk."""
    names = generator.choice([list(deployment.nodes), deployment.get_names("store|publisher")])
    with deployment.record_fault("restore", names):
        deployment.kill_processes(*names)
        deployment.record_exports()
        list(map(deployment.wipe_disk, generator.sample(names, generator.choice([0, 3, len(names)]))))
        deployment.record_restore(backup_step)
        serial = 127 + len(deployment.record["restores"])
        run_site_shell(f"""send_files publisher backup.seed
            for party in publisher a b; do
                blindlist init restore --dir $party/$site --seed $party/$site/public/backup.seed --discard-later-versions --serial {serial}
                blindlist init restore --dir $party/$site --root-key $party/offline/root.toml
                send_files $party $party-restore.toml
            done
            for party in publisher a b; do
                blindlist init push --dir $party/$site --restore --seed $party/$site/public/backup.seed --discard-later-versions
            done""")
        deployment.start_processes(*names)
        deployment.expect("OPS8", deployment.wait_for_nodes(90), "all nodes are ready after the restore")
        deployment.record["restores"][-1]["ready_time"] = time.time()
        deployment.start_publishing(max(deployment.tick_seconds * generator.choice([1, 6]), 2))
        for thread in agent_threads:
            thread.join()
        expect_recovery(deployment, "OPS8", "the restore")


@add_scenario
def run_restore(options):
    """A declared restore from a backup. Some agents are away meanwhile."""
    deployment = start_deployment(options, 2, update_ticks=2)
    for generator in iterate_rounds(deployment):
        backup_step = export_backup(deployment)
        declare_restore(deployment, generator, backup_step, publish_lost_versions(deployment, generator))
        time.sleep(15 + 3 * deployment.tick_seconds)
    return deployment


@add_scenario
def run_rollback(options):
    """Disks return to old copies, and updates are attempted before the restore is declared."""
    deployment = start_deployment(options, 2, update_ticks=2)
    patterns = itertools.cycle([".", "store|publisher"])
    for generator in iterate_rounds(deployment):
        backup_step, names = export_backup(deployment), deployment.get_names(next(patterns))
        directories = [os.path.dirname(deployment.get_data_directory(name)) for name in names]
        with deployment.record_fault("pause", names):
            deployment.send_signal(names, signal.SIGSTOP)
            run_site_shell(f"tar -cf old-disks.tar {' '.join(directories)}")
            deployment.send_signal(names, signal.SIGCONT)
        agent_threads = publish_lost_versions(deployment, generator)
        with deployment.record_fault("restore", names):
            deployment.kill_processes(*names)
            deployment.record_exports()
            run_site_shell(f"rm -r {' '.join(directories)}; tar -xf old-disks.tar")
            deployment.record_restore(backup_step, False)
            deployment.start_processes(*names)
            deployment.start_publishing(2)
            time.sleep(deployment.freshness_seconds)
            deployment.stop_publishing()
            declare_restore(deployment, generator, backup_step, agent_threads)
        time.sleep(15 + 3 * deployment.tick_seconds)
    return deployment


@add_scenario
def run_revoke(options):
    """Revokes and replaces the keys of an operator's host, then the publisher's, and replaces a root.

    Each round ends with the restore of a backup that the revoked keys have signed.
    """
    deployment = start_deployment(options)
    for generator in iterate_rounds(deployment):
        backup_step = export_backup(deployment)
        deployment.start_publishing(6 * deployment.tick_seconds)
        party, host_index = generator.choice("ab"), generator.randrange(3)
        names = run_site_shell(f"blindlist init nodes --dir {party}/g1 --host {party}-{host_index}").stdout.split()
        store = next(name for name in deployment.get_names(f"{party}-store") if name not in names)
        if not options.publisher_only:
            with deployment.record_fault("revoke_host", names, True):
                run_site_shell(f"""saved_version=$(blindlist versions newest --config {deployment.nodes[store]["config"]})
                    blindlist init revoke --dir {party}/g1 --root-key {party}/offline/root.toml --host {party}-{host_index} --saved-version $saved_version
                    blindlist init push --dir {party}/g1 {store}; reload_nodes {party} {store}""")

                def get_serials(name):
                    return deployment.get_status(name).get("details", {}).get("key_statement_serials")

                others = [name for name in deployment.nodes if name not in names]
                time.sleep(10)
                deployment.expect(
                    "KEY5",
                    all(get_serials(name) == get_serials(store) for name in others),
                    "all nodes hold the statement after 10 s",
                )
                time.sleep(deployment.freshness_seconds)
                counts = [deployment.get_status(name)["details"]["lease_count"] for name in names if "frontend" in name]
                deployment.expect(
                    "KEY5", not any(counts), f"no client uses a revoked frontend after the freshness bound: {counts}"
                )
                run_site_shell(
                    f"blindlist init push --dir {party}/g1 --rotate --host {party}-{host_index}; sign_offline {party}; send_files {party} {party}-directory.toml; update_parties"
                )
                expect_recovery(deployment, "KEY3", "new keys of a host")
                time.sleep(6 * deployment.tick_seconds)
            with deployment.record_fault("replace_root", [], True):
                run_site_shell(f"""party={generator.choice(["a", "b", "publisher"])}
                    blindlist init rotate-root --dir $party/$site --root-key $party/offline/root.toml --new-root-key $party/offline/next.toml
                    mv $party/offline/next.toml $party/offline/root.toml; send_files $party $party-keys.toml; sign_offline $party
                    [[ $party == publisher ]] || send_files $party $party-directory.toml; update_parties""")
                time.sleep(deployment.freshness_seconds)
                expect_recovery(deployment, "KEY7", "a new root")
            with deployment.record_fault("rotate_publisher_key", [], True):
                run_site_shell(
                    "blindlist init push --dir publisher/$site --rotate publisher-0; sign_offline publisher; update_parties"
                )
                time.sleep(deployment.freshness_seconds)
                expect_recovery(deployment, "KEY4", "a rotation of the publisher's key")
        with deployment.record_fault("revoke_publisher", []):
            run_site_shell("""blindlist init revoke --dir publisher/g1 --root-key publisher/offline/root.toml publisher-0
                send_files publisher publisher-keys.toml; blindlist init push --dir a/g1 a-store-0; reload_nodes a a-store-0""")
            revocation = {"start": time.time()}
            time.sleep(deployment.freshness_seconds + 5 + 2 * deployment.tick_seconds)
            deployment.record["revocations"].append(revocation | {"end": time.time()})
            run_site_shell(
                "blindlist init push --dir publisher/$site --rotate publisher-0; sign_offline publisher; update_parties"
            )
            expect_recovery(deployment, "KEY6", "a new key of the publisher")
        time.sleep(6 * deployment.tick_seconds)
        deployment.stop_publishing()
        declare_restore(deployment, generator, backup_step, [])
    return deployment


def test_scenario(options):
    deployment = SCENARIOS[options.scenario](options)
    deployment.record["stripe_count"] = 4 if deployment.record["profile_changes"] else options.stripes
    deployment.finish_record()
    import history_rules

    return history_rules.check_directory(".")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", nargs="?", choices=SCENARIOS, default="tolerated")
    parser.add_argument("--seconds", type=float, default=90)
    parser.add_argument("--profile", choices=["fleet", "small"], default="fleet")
    parser.add_argument("--stripes", type=int, choices=[1, 4], default=1)
    parser.add_argument("--tick-ms", type=int)
    parser.add_argument("--freshness-ms", type=int, default=30000)
    parser.add_argument("--records", type=int, default=20000, help="max_records; the list has up to 4,600 records")
    parser.add_argument("--slots", type=int, default=1, help="the slots per tick of a client of profile fleet")
    parser.add_argument("--prefilter-bits", type=int, help="few bits cause false matches and records with one prefix")
    parser.add_argument(
        "--bulk-share", type=float, default=0.1, help="the share of the updates that replace 1,500 records"
    )
    parser.add_argument("--coded", action="store_true", help="give profile fleet an erasure-coded cell")
    parser.add_argument("--udp-only", action="store_true", help="start no agent on streams")
    parser.add_argument("--no-server-capture", action="store_true", help="check the traffic of client links only")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a field of spec.toml")
    parser.add_argument("--copies", type=int, default=1, help="rolling: the agents of each kind")
    parser.add_argument("--publisher-only", action="store_true", help="revoke: only the publisher's key")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--check", metavar="DIRECTORY")
    parser.add_argument("--plant", metavar="DIRECTORY")
    arguments = parser.parse_args()
    if arguments.check or arguments.plant:
        import history_rules

        sys.exit(
            int(
                history_rules.check_directory(arguments.check)
                if arguments.check
                else history_rules.plant_faults(arguments.plant)
            )
        )
    run_scenario(lambda: test_scenario(arguments))
