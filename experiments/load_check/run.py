#!/usr/bin/env python3
"""Runs a sequence of faults on a loaded `fleet` deployment at the 30 s tick. `verify.py` checks the record. See README.md."""

import argparse
import os
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import model
from deployment import Deployment, log_event, run_command, start_thread, wait_until

TICK_SECONDS = 30
# Two ticks beyond the freshness bound.
LONG_TICK_COUNT = 22
NO_NODE = "^$"


def observe_phase(label: str, tick_count: float, action: Callable[[], object] = lambda: None) -> None:
    """Runs `action`, and returns `tick_count` ticks after its start at the earliest."""
    log_event("phase", label=label)
    end = time.time() + tick_count * TICK_SECONDS
    action()
    time.sleep(max(0, end - time.time()))
    log_event("state", causes=deployment.list_causes(), leaders=deployment.list_leaders())


def run_logged(command: str) -> bool:
    start, result = time.time(), run_command(command, must_succeed=False)
    output = (result.stdout + result.stderr)[-400:]
    log_event(
        "command", command=command, exit_code=result.returncode, seconds=round(time.time() - start, 1), output=output
    )
    return result.returncode == 0


def restart_nodes(pattern: str) -> None:
    deployment.start_nodes(pattern)
    log_event("recovery", seconds=wait_until(lambda: not deployment.list_causes(), 120, 1))


def kill_leader(pattern: str, number: signal.Signals = signal.SIGKILL) -> None:
    """Signals nodes that include the leader, and measures the time until a successor saves a version by itself."""
    with deployment.publication_lock:
        version = deployment.get_saved_version()
        deployment.signal_nodes(pattern, number)
        log_event("takeover", seconds=wait_until(lambda: deployment.get_saved_version() > version, 90))
    deployment.publish_step()


def check_new_agent() -> None:
    agent = deployment.start_agent()
    is_protected = wait_until(
        lambda: deployment.check_url(agent, "https://harmless-0.test/")["status"] == "not_listed", 60
    )
    log_event("new_agent", seconds=is_protected)


def lose_zone(zone: str = "zone-0") -> None:
    pattern = deployment.get_zone_pattern(zone)
    has_leader = deployment.list_leaders()[0] in deployment.list_names(pattern)
    observe_phase(
        f"{zone} is dead", 6, lambda: kill_leader(pattern) if has_leader else deployment.signal_nodes(pattern)
    )
    observe_phase(f"{zone} returns", 3, lambda: restart_nodes(pattern))


def lose_publisher() -> None:
    leader = deployment.list_leaders()[0]
    observe_phase(f"leader {leader} is dead", 1, lambda: kill_leader(leader))
    observe_phase("a new client starts", 2, check_new_agent)
    observe_phase(f"{leader} returns", 1, lambda: restart_nodes(leader))


def pause_publisher() -> None:
    leader = deployment.list_leaders()[0]
    observe_phase(f"leader {leader} is paused", 1, lambda: kill_leader(leader, signal.SIGSTOP))
    observe_phase(f"{leader} resumes", 1, lambda: deployment.signal_nodes(leader, signal.SIGCONT))


def add_machine() -> None:
    command = f"{deployment.launch_prefix} {options.patched_program} cluster add-machine --dir c"
    observe_phase("add-machine", 4, lambda: run_logged(command))


def remove_machine() -> None:
    observe_phase("remove-machine", 4, lambda: run_logged("blindlist cluster remove-machine --dir c --worker 0"))


def lose_group() -> None:
    observe_phase("group 0 of a is dead", 7, lambda: deployment.signal_nodes("a-frontend-[01]$"))
    observe_phase("group 0 returns", 6, lambda: restart_nodes("a-frontend-[01]$"))


def restart_beside_dead_store() -> None:
    def restart_store() -> None:
        deployment.signal_nodes("a-store-1")
        time.sleep(2)
        deployment.start_nodes("a-store-1")

    observe_phase("a-store-0 is dead", 1, lambda: deployment.signal_nodes("a-store-0"))
    observe_phase("a-store-1 restarts", LONG_TICK_COUNT, restart_store)
    observe_phase("a-store-0 returns", 1, lambda: restart_nodes("a-store-0"))


def cut_operator_link() -> None:
    def cut_during_version() -> None:
        """Delays the syncs of b's stores, so that the cut falls between the staging at a and the votes."""
        deployment.set_disk_stall("b-store")
        publication = start_thread(deployment.publish_step)
        is_staged = wait_until(
            lambda: deployment.get_status("a-store-0")["details"]["replica"]["staged_version"], 60, 0.01
        )
        deployment.set_cuts(("a-store", "b-store"), ("b-store", "a-store"))
        deployment.set_disk_stall(NO_NODE)
        log_event("cut", seconds_until_staged=is_staged)
        publication.join(60)

    observe_phase("the operators' link is cut", LONG_TICK_COUNT, cut_during_version)
    observe_phase("the link returns", 1, deployment.set_cuts)


def stall_updates() -> None:
    """Stalls the leader's disk and those of two thirds of a's workers, and cuts as many of b's from the stores."""
    workers = f"worker-[0-{2 * options.machines // 3 - 1}]$"
    deployment.set_cuts(("b-store", f"b-{workers}"))
    observe_phase(
        "stalled disks",
        LONG_TICK_COUNT + 2,
        lambda: deployment.set_disk_stall(f"{deployment.list_leaders()[0]}|a-{workers}"),
    )
    deployment.set_cuts()
    observe_phase("the disks return", 2, lambda: deployment.set_disk_stall(NO_NODE))


def lose_frontends() -> None:
    def watch_new_entry() -> None:
        deployment.signal_nodes("b-frontend")
        deployment.publish_step()
        url = f"https://step-{deployment.step}.test/"

        def watch_agent(agent: str) -> None:
            seconds = wait_until(
                lambda: deployment.check_url(agent, url).get("suspected"), LONG_TICK_COUNT * TICK_SECONDS, 5
            )
            log_event("suspected", agent=agent, seconds=seconds)

        for agent in ["agent-0", "agent-2", "agent-4", "agent-6"]:
            start_thread(watch_agent, agent)

    # A later update would remove the watched entry.
    interval, options.update_seconds = options.update_seconds, 400
    observe_phase("b's frontends are dead", LONG_TICK_COUNT + 1, watch_new_entry)
    options.update_seconds = interval
    observe_phase("b's frontends return", 6, lambda: restart_nodes("b-frontend"))


def restore_old_disks() -> None:
    """Returns all of operator a to copies of its disks that lack a version, and then erases those of b."""

    def replace_disks(pattern: str, has_copy: bool) -> None:
        deployment.signal_nodes(pattern)
        time.sleep(2)
        for name in deployment.list_names(pattern):
            shutil.rmtree(f"c/data/{name}", ignore_errors=True)
            if has_copy and Path(f"copies/{name}").exists():
                shutil.copytree(f"copies/{name}", f"c/data/{name}")
        restart_nodes(pattern)

    with deployment.publication_lock:
        shutil.copytree("c/data", "copies")
    deployment.publish_step()
    observe_phase("a restarts with old disks", 6, lambda: replace_disks("^a-", True))
    observe_phase("b restarts with empty disks", 6, lambda: replace_disks("^b-", False))


def pause_clients() -> None:
    """Delays the requests of all sessions together, as a stall of the generator or of a shared path does."""

    def pause_repeatedly() -> None:
        for _ in range(10):
            deployment.replay.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            deployment.replay.send_signal(signal.SIGCONT)
            time.sleep(2.5)

    observe_phase("the clients pause ten times for 200 ms", 3, pause_repeatedly)


def attack_clients() -> None:
    """Runs each attack of malicious_operator.patch at operator b."""
    for attack, tick_count in [
        ("flip", 2),
        ("", 3),
        ("replay", 2),
        ("", 3),
        ("forge", 2),
        ("", 3),
        ("freeze", LONG_TICK_COUNT + 3),
        ("", 5),
    ]:
        Path("attack").write_text(attack)
        observe_phase(
            attack or "no attack", tick_count, deployment.publish_step if attack == "freeze" else lambda: None
        )


def resize_list() -> None:
    """Doubles the capacity and changes the tick. Kills each of `--victims` in turn, once its step is reached."""
    command = f"{deployment.launch_prefix} blindlist resize --dir c --max-records {2 * options.records} --tick-ms {options.new_tick_ms}"
    has_reached_step = {
        "staged": lambda: deployment.get_status("b-store-2")["details"]["replica"]["staged_version"],
        "saved": lambda: deployment.get_status("b-store-2")["details"]["replica"]["max_records"] > options.records,
        "draining": lambda: "group_move" in Path("c/public/b-topology.toml").read_text(),
    }

    def kill_victims() -> None:
        for victim, step in (pair.split(":") for pair in options.victims):
            log_event("step", step=step, seconds=wait_until(has_reached_step[step], 900, 0.02))
            deployment.signal_nodes(victim)
            time.sleep(10)
            deployment.start_nodes(victim)

    def repeat_resize() -> None:
        start_thread(kill_victims)
        for _ in range(3):
            if run_logged(command):
                return
            time.sleep(15)

    observe_phase("resize", 1, repeat_resize)
    observe_phase("after the resize", 4)


FAULTS: dict[str, Callable[[], None]] = {
    "zone": lose_zone,
    "zone-1": lambda: lose_zone("zone-1"),
    "publisher": lose_publisher,
    "paused-publisher": pause_publisher,
    "add": add_machine,
    "remove": remove_machine,
    "group": lose_group,
    "store": restart_beside_dead_store,
    "link": cut_operator_link,
    "stall": stall_updates,
    "frontends": lose_frontends,
    "disks": restore_old_disks,
    "paused-clients": pause_clients,
    "attacks": attack_clients,
    "resize": resize_list,
}
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
parser.add_argument("output_directory", type=Path)
parser.add_argument("faults", nargs="+", choices=FAULTS)
parser.add_argument("--records", type=int, default=100_000)
parser.add_argument("--machines", type=int, default=6)
parser.add_argument("--zones", type=int, default=3)
parser.add_argument("--scan-rate", type=float, default=0.00051, help="for `plan`")
parser.add_argument("--planned-clients", type=int, default=6000, help="for `plan`")
parser.add_argument("--load", type=float, default=0.85, help="the sessions, as a share of --planned-clients")
parser.add_argument("--patched-program", default="blindlist", help="for the workers and b's frontends")
parser.add_argument("--scan-speed", type=float, default="inf", help="a patched worker's slots per second")
parser.add_argument("--update-seconds", type=int, default=150)
parser.add_argument("--new-tick-ms", type=int, default=20_000)
parser.add_argument("--victims", nargs="*", default=[], metavar="NODE:STEP", help="killed for 10 s in `resize`")
parser.add_argument(
    "--link-cpus", type=int, nargs="+", default=os.sched_getaffinity(0), help="for the nodes' real-time link threads"
)
parser.add_argument("--set", nargs="*", default=[], metavar="FIELD=VALUE", help="changes to the planned spec")
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()
if os.getpid() > 10:
    parser.error(f"the process ID is {os.getpid()}; expected new PID and network namespaces")
for variable in [name for name in os.environ if name.lower().endswith("_proxy")]:
    del os.environ[variable]
os.environ["NO_COLOR"] = "1"
options.output_directory.mkdir()
os.chdir(options.output_directory)
deployment = Deployment(options)
run_logged(f"blindlist allow --dir c {model.ALLOWED_FEED_HOST}")
deployment.publish_step()
deployment.start_clients(seconds=2400)
observe_phase("baseline", 2)
for fault in options.faults:
    FAULTS[fault]()
time.sleep(5)
deployment.stop_clients()
run_logged("blindlist feeds status --dir c")
