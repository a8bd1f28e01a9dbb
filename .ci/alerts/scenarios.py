"""Each fault of the simulator, and some others, as steps on real processes, with the alert that must name it."""

import ctypes
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from testbed import Alert, Testbed, repeat_in_background, run_tool

STORE, WORKER, FRONTEND, PUBLISHER = "a-store-1", "a-worker-1", "a-frontend-1", "publisher-0"
REVOCATION = "revoke --root-key cluster/roots/a.toml --key {key}"
PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, WAIT_ALL_THREADS = 0x4206, 0x4207, 17, 0x40000000


@dataclass
class Scenario:
    inject_fault: Callable[[Testbed], object]
    expected: Alert | None
    """The only alert of kind `cause` that may fire. With `None`, no alert of any kind may fire."""
    observed_minutes: int = 9
    unscraped_pattern: str = "$"
    prepare: Callable[[Testbed], object] = lambda _: None


def add_feed(_: Testbed) -> None:
    Path("feed.txt").write_text("from-feed.example\n")
    Path("feed.txt").rename("feeds/feed.txt")


def update_and_restart(testbed: Testbed) -> None:
    testbed.run_command("rolling-restart")
    testbed.restart_canary()
    testbed.publish_update()
    testbed.publish_update(5000)


def send_signal(name: str, number: int, testbed: Testbed) -> None:
    os.kill(testbed.get_pid(name), number)


def crash_store(change_disk: Callable[[Path], object], testbed: Testbed) -> None:
    send_signal(STORE, signal.SIGKILL, testbed)
    time.sleep(1)
    change_disk(testbed.get_data_directory(STORE))
    testbed.run_command(f"cluster start {STORE}")


def back_up_store(testbed: Testbed) -> None:
    shutil.copytree(testbed.get_data_directory(STORE), "backup")
    testbed.publish_update()


def restore_backup(directory: Path) -> None:
    shutil.rmtree(directory)
    shutil.copytree("backup", directory)


def corrupt_snapshot(directory: Path) -> None:
    path = max(directory.glob("*.snapshot"))
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def mount_small_disk(testbed: Testbed) -> None:
    directory = testbed.get_data_directory(STORE)
    testbed.run_command(f"cluster down {STORE}")
    shutil.copytree(directory, "backup")
    run_tool("mount", "-t", "tmpfs", "-o", "size=4m", "none", directory)
    shutil.copytree("backup", directory, dirs_exist_ok=True)
    testbed.run_command(f"cluster start {STORE}")


def fill_disk(testbed: Testbed) -> None:
    directory = testbed.get_data_directory(STORE)
    (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free))
    testbed.publish_update()


def pause_repeatedly(testbed: Testbed) -> None:
    pid = testbed.get_pid(WORKER)

    def pause_once() -> None:
        for number in (signal.SIGSTOP, signal.SIGCONT):
            os.kill(pid, number)
            time.sleep(0.7)

    repeat_in_background(pause_once)


def delay_jobs(name: str, thread_name: str, delay_seconds: float, testbed: Testbed) -> None:
    """Stops one thread of the node for `delay_seconds` at a time, while its other threads run."""
    tasks = Path(f"/proc/{testbed.get_pid(name)}/task").iterdir()
    thread_id = next(int(task.name) for task in tasks if (task / "comm").read_text().strip() == thread_name)
    libc = ctypes.CDLL(None, use_errno=True)

    def send_request(request: int) -> None:
        assert libc.ptrace(request, thread_id, None, None) == 0, os.strerror(ctypes.get_errno())

    def delay_once() -> None:
        send_request(PTRACE_SEIZE)
        send_request(PTRACE_INTERRUPT)
        os.waitpid(thread_id, WAIT_ALL_THREADS)
        time.sleep(delay_seconds)
        send_request(PTRACE_DETACH)
        time.sleep(0.2)

    repeat_in_background(delay_once)
    testbed.publish_update()


def start_with_settable_clock(testbed: Testbed) -> None:
    Path("clock-offset").write_text("+0")
    environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(Path("clock-offset").resolve()),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    testbed.run_command(f"cluster down {STORE}")
    testbed.run_command(f"cluster start {STORE}", environment)


def partition_nodes(first_pattern: str, second_pattern: str, testbed: Testbed) -> None:
    testbed.drop_datagrams(first_pattern, second_pattern)
    testbed.drop_datagrams(second_pattern, first_pattern)


def send_invalid_datagrams(testbed: Testbed) -> None:
    ports = [int(address.rsplit(":")[-1]) for address in testbed.get_nodes()[FRONTEND]["addresses"]]
    sender, generator = socket.socket(type=socket.SOCK_DGRAM), random.Random(1)

    def send_batch() -> None:
        for port in 5 * ports:
            sender.sendto(generator.randbytes(generator.randrange(1, 1300)), ("127.0.0.1", port))
        time.sleep(0.01)

    repeat_in_background(send_batch)


def configure_canary(pattern: str, new_text: str, testbed: Testbed) -> None:
    path = Path("cluster/nodes/agent/config.toml")
    assert re.search(pattern, path.read_text()), f"{path} lacks {pattern!r}"
    path.write_text(re.sub(pattern, new_text, path.read_text()))
    testbed.restart_canary()


def change_canary_port(testbed: Testbed) -> None:
    testbed.add_firewall_rule("udp sport 30000 udp sport set 30001")
    testbed.add_firewall_rule("udp dport 30000 drop")
    testbed.add_firewall_rule("udp dport 30001 udp dport set 30000")


def overload_client(testbed: Testbed) -> None:
    command = [str(testbed.binary), "check", "--config", testbed.start_agent()]
    generator = random.Random(1)

    def start_check() -> None:
        url = f"listed-{generator.randrange(1000)}.example"
        subprocess.Popen([*command, url], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        testbed.wait_minutes(0.05)

    repeat_in_background(start_check)


def use_mirror(testbed: Testbed) -> None:
    Path("cluster/mirror").symlink_to("filters")
    configure_canary("/filters", "/mirror", testbed)


def remove_mirror(testbed: Testbed) -> None:
    Path("cluster/mirror").unlink()
    testbed.publish_update(5000)


def replace_frontends(testbed: Testbed) -> None:
    testbed.replace_node("b-frontend-0")
    testbed.replace_node("b-frontend-1")
    testbed.restart_canary()
    testbed.publish_update()


def start_attack(name: str, testbed: Testbed) -> None:
    Path("attack").write_text(name)
    if name.endswith("KeyStatements"):
        change_keys([REVOCATION.format(key="1" * 64)], [STORE], testbed)
    testbed.publish_update()


def change_keys(commands: list[str], reloaded_nodes: list[str], testbed: Testbed) -> None:
    """Runs `init` commands in a site of operator a whose files are those of the cluster."""
    Path("site").mkdir()
    for name in ("public", "nodes"):
        Path("site", name).symlink_to(f"../cluster/{name}")
    Path("site/site.toml").write_text(
        'party = "a"\nbase_port = 21000\ndata_root = "data"\ncells = [0]\n[hosts.local]\naddress = "127.0.0.1"\n'
        'processes = ["a-store-*", "a-worker-*", "a-frontend-*"]\n'
    )
    secret = tomllib.loads(Path(f"cluster/nodes/{WORKER}/secret.toml").read_text())
    for command in commands:
        arguments = command.format(key=secret["delegation"]["value"]["verifying_key"]).split()
        run_tool(testbed.binary, "init", *arguments, "--dir", "site")
    for name in reloaded_nodes:
        send_signal(name, signal.SIGHUP, testbed)


def shorten_delegation(valid_seconds: int, testbed: Testbed) -> None:
    delegate = f"delegate --root-key cluster/roots/a.toml --not-after {int(time.time()) + valid_seconds}"
    change_keys([f"{command} {WORKER}" for command in ("keys", delegate, "install")], [WORKER], testbed)


# The alert for each `Attack` of the simulator. Nobody scrapes the malicious operator.
ATTACK_ALERTS = {
    "AlterShares": "VerificationFailed",
    "AlterOneBit": "VerificationFailed",
    "MislabelFragments": "VerificationFailed",
    "AnswerFromOldVersion": "VerificationFailed",
    "ReplayResponses": "VerificationFailed",
    "CorruptFrames": "VerificationFailed",
    "InflateValidity": "OperatorsDisagree",
    "ListOtherManifests": "OperatorsDisagree",
    "HideKeyStatements": "OperatorsDisagree",
    "AnnounceFalseKeyStatements": "OperatorsDisagree",
    "ForgeManifest": "OperatorsDisagree",
    "AcknowledgeFutureRequest": "OperatorsDisagree",
}

# The part of a name before the hyphen is the simulator's name of the fault.
SCENARIOS = {
    "Healthy": Scenario(update_and_restart, None, observed_minutes=6, prepare=add_feed),
    "Crash-worker": Scenario(partial(send_signal, WORKER, signal.SIGKILL), Alert("ProcessDown", WORKER)),
    "Crash-frontend": Scenario(partial(send_signal, FRONTEND, signal.SIGKILL), Alert("ProcessDown", FRONTEND)),
    "Crash-publisher": Scenario(partial(send_signal, PUBLISHER, signal.SIGKILL), Alert("ProcessDown", PUBLISHER), 20),
    "Current": Scenario(partial(crash_store, lambda _: None), Alert("ProcessCrashed", STORE)),
    "Empty": Scenario(partial(crash_store, shutil.rmtree), Alert("StoreLostVersions", STORE)),
    "Old": Scenario(partial(crash_store, restore_backup), Alert("StoreLostVersions", STORE), prepare=back_up_store),
    "Corrupt": Scenario(partial(crash_store, corrupt_snapshot), Alert("DamagedFiles", STORE)),
    "CorruptFile": Scenario(
        lambda testbed: corrupt_snapshot(testbed.get_data_directory(STORE)), Alert("DamagedFiles", STORE)
    ),
    "FullDisk": Scenario(fill_disk, Alert("DiskErrors", STORE), prepare=mount_small_disk),
    "Pause": Scenario(partial(send_signal, STORE, signal.SIGSTOP), Alert("ProcessDown", STORE)),
    "Pause-repeated": Scenario(pause_repeatedly, Alert("TicksSkipped", WORKER)),
    "SlowJobs-worker": Scenario(partial(delay_jobs, WORKER, "compute", 3), Alert("WorkerSlow", WORKER)),
    "SlowJobs-store": Scenario(partial(delay_jobs, STORE, "disk", 600), Alert("StoreSlow", STORE)),
    "StalledDisk": Scenario(partial(delay_jobs, WORKER, "disk", 600), Alert("DiskErrors", WORKER), 15),
    "ClockStep": Scenario(
        lambda _: Path("clock-offset").write_text("+3d"), Alert("ClockWrong", STORE), prepare=start_with_settable_clock
    ),
    "WrongAnswers": Scenario(
        lambda testbed: testbed.replace_node(WORKER), Alert("WorkerExcluded", WORKER), unscraped_pattern=WORKER
    ),
    "DropIncoming": Scenario(lambda testbed: testbed.drop_datagrams("", WORKER), Alert("NodeIsolated", WORKER)),
    "DropOutgoing": Scenario(lambda testbed: testbed.drop_datagrams(STORE, ""), Alert("NodeIsolated", STORE)),
    "Isolate": Scenario(partial(partition_nodes, PUBLISHER, ""), Alert("NodeIsolated", PUBLISHER)),
    "OneWayPartition": Scenario(lambda testbed: testbed.drop_datagrams("a-frontend", "a-worker"), Alert("Partition")),
    "Partition": Scenario(partial(partition_nodes, "a-", "b-"), Alert("Partition")),
    "Network": Scenario(lambda testbed: testbed.drop_datagrams("", "", percent=3), Alert("PacketLoss")),
    "Flood": Scenario(send_invalid_datagrams, Alert("InvalidDatagrams", FRONTEND)),
    "Takeover": Scenario(lambda testbed: testbed.publish_update(publisher="publisher-1"), None),
    # A client follows its new port, and its demand must be invisible.
    "Rebind": Scenario(
        change_canary_port,
        None,
        prepare=partial(configure_canary, "bind_address = .*", 'bind_address = "127.0.0.1:30000"'),
    ),
    "Overload": Scenario(overload_client, None),
    "TooManyClients": Scenario(lambda testbed: [testbed.start_agent() for _ in range(20)], Alert("GroupFull")),
    "RevokedKey": Scenario(partial(change_keys, [REVOCATION], [STORE]), Alert("KeyRejected"), 15),
    "RevokedKey-reloaded": Scenario(partial(change_keys, [REVOCATION], [STORE, WORKER]), Alert("KeyInvalid", WORKER)),
    "ExpiredKey": Scenario(partial(shorten_delegation, 10), Alert("KeyInvalid", WORKER)),
    "ExpiringKey": Scenario(partial(shorten_delegation, 20 * 86400), Alert("DelegationExpiring")),
    # This only shows that the faulty node starts: the testbed signs no link profiles, so it has no listing to alter.
    "ListFalseProfiles": Scenario(partial(start_attack, "ListFalseProfiles"), None, 12, "b-", replace_frontends),
    "MirrorDown": Scenario(remove_mirror, Alert("DownloadFailed", "agent"), 20, prepare=use_mirror),
} | {
    name: Scenario(partial(start_attack, name), Alert(alert, "agent"), 20, "b-", replace_frontends)
    for name, alert in ATTACK_ALERTS.items()
}

# Variants that only hold other faults, and faults that look like one of `SCENARIOS` from outside the process.
# A disk or mirror from before a restore is an old copy, like `Backup`; scenarios/ has them on real processes.
# A removal from a pool is a step of the runbook, after which the worker is no target.
OTHER_FAULTS = {"Hosts", "Attack", "CrashInJob", "Suspend", "Backup", "Abandoned", "AbandonedMirror", "RemovedFromPool"}
