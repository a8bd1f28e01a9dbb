"""PRE8, LIB1: a slow disk blocks a caller for at most 50 ms, and delays no check that needs no disk.

The agent's state directory is on ext4 on a loop device, whose backing file a FUSE server in this script can stall.
Trigger: the snapshot is evicted from the page cache, the device stalls for 20 s, and one caller checks 600 unlisted URLs.
Expected: another caller's Safe Browsing request with `X-Server-Timeout: 1` is answered in about a second.
Observed: it is answered only when the stall ends. `preadv2(RWF_NOWAIT)` starts readahead, and waits in the kernel once the
device's queue is full. Kernels on which that flag starts no readahead never showed the bug.
Control: the caller checks 20 URLs during the same stall, which does not fill the queue.
"""

import ctypes
import glob
import os
import struct
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from harness.agent import Agent
from harness.cluster import start_fleet
from harness.processes import run_command
from harness.records import encode_lines
from harness.scenario import IS_CONTROL, print_log, require, run_scenario, start_thread, wait_or_fail

DISK_SIZE, STALL_SECONDS = 64 << 20, 20
FUSE_GETATTR, FUSE_OPEN, FUSE_READ, FUSE_WRITE, FUSE_INIT, FUSE_INTERRUPT = 3, 14, 15, 16, 26, 36
FUSE_ENOSYS, FOPEN_DIRECT_IO = -38, 1


def serve_file(descriptor: int, is_running: threading.Event) -> None:
    """Serves one file in memory. Each request waits until is_running is set."""
    contents = bytearray(DISK_SIZE)
    while True:
        try:
            request = os.read(descriptor, 2 << 20)
        except OSError:
            return
        (opcode, unique), body, error, reply = struct.unpack_from("<IQ", request, 4), request[40:], 0, b""
        is_running.wait(2 * STALL_SECONDS)
        if opcode == FUSE_INIT:
            reply = struct.pack("<IIIIHHI", 7, 22, 0, 1 << 5, 0, 0, 1 << 17)
        elif opcode == FUSE_GETATTR:
            reply = struct.pack(
                "<QII6Q10I", 3600, 0, 0, 1, DISK_SIZE, 0, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0
            )
        elif opcode == FUSE_OPEN:
            reply = struct.pack("<QII", 0, FOPEN_DIRECT_IO, 0)
        elif opcode == FUSE_READ:
            offset, size = struct.unpack_from("<QI", body, 8)
            reply = bytes(contents[offset : offset + size])
        elif opcode == FUSE_WRITE:
            offset, size = struct.unpack_from("<QI", body, 8)
            contents[offset : offset + size], reply = body[40 : 40 + size], struct.pack("<II", size, 0)
        elif opcode == FUSE_INTERRUPT:
            continue
        else:
            error = FUSE_ENOSYS
        os.write(descriptor, struct.pack("<IiQ", 16 + len(reply), error, unique) + reply)


def mount_disk(directory: str, is_running: threading.Event) -> None:
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    Path("disk.img").touch()
    options = f"fd={descriptor},rootmode=100000,user_id=0,group_id=0".encode()
    require(ctypes.CDLL(None).mount(b"none", b"disk.img", b"fuse", 0, options) == 0, "cannot mount FUSE")
    start_thread(serve_file, descriptor, is_running)
    run_command("mkfs.ext4", "-qF", "-b4096", "-O^has_journal", "-Enodiscard,lazy_itable_init=0", "disk.img")
    run_command("mount", "--mkdir", "-o", "loop,noatime", "disk.img", directory)


def evict_file(path: str) -> None:
    with open(path, "rb") as file:
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_request() -> tuple[int, float]:
    request = urllib.request.Request(
        "http://127.0.0.1:983/v5/urls:search?urls=other.test", headers={"X-Server-Timeout": "1"}
    )
    start_time = time.monotonic()
    try:
        status = urllib.request.urlopen(request, timeout=60).status
    except urllib.error.HTTPError as error:
        status = error.code
    return status, round(time.monotonic() - start_time, 2)


def test_scenario() -> bool:
    cluster, is_running = start_fleet(record_count=1_000_000, tick_ms=3000), threading.Event()
    is_running.set()
    mount_disk("agent/state", is_running)
    agent = Agent("agent", cluster.client_file, [cluster.filter_directory], 'safe_browsing_address = "127.0.0.1:983"')
    try:
        wait_or_fail(lambda: glob.glob("agent/state/*/filter.log") and agent.is_protected())
        time.sleep(3)
        evict_file(glob.glob("agent/state/*/*.snapshot")[0])
        is_running.clear()
        threading.Timer(STALL_SECONDS, is_running.set).start()
        connection, _ = agent.connect_api()
        requests = ({"id": index, "url": f"http://site-{index}.test/"} for index in range(20 if IS_CONTROL else 600))
        connection.sendall(encode_lines(requests))
        time.sleep(2)
        print_log("threads in the kernel:", list_blocked_threads(agent.process.pid))
        status, seconds = measure_request()
    finally:
        is_running.wait(STALL_SECONDS)
        is_running.set()
        agent.stop_process()
        run_command("umount", "agent/state")
    print_log(f"the request with a timeout of 1 s got {status} after {seconds} s")
    return seconds > 5


def list_blocked_threads(pid: int) -> dict[str, str]:
    paths = [path.parent for path in Path(f"/proc/{pid}/task").glob("*/stat") if ") D " in path.read_text()]
    return {(path / "comm").read_text().strip(): (path / "wchan").read_text() for path in paths}


run_scenario(test_scenario)
