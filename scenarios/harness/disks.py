"""Full, stalled and damaged file systems."""

import contextlib
import ctypes
import os
import shutil
from pathlib import Path

from harness.processes import StrPath, run_command
from harness.scenario import require

# With this option of strace, no block of a file is in the page cache.
UNCACHED_READS = "-einject=preadv2:error=EAGAIN"
STALLING_FSYNC_SOURCE = """
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    char path[4096];
    snprintf(path, sizeof path, "%s/stall-%d", getenv("BLINDLIST_ISOLATED"), getpid());
    while (access(path, F_OK) == 0) usleep(100000);
    return syscall(SYS_fsync, descriptor);
}
"""


def mount_tmpfs(path: StrPath, size: str) -> None:
    Path(path).mkdir(parents=True, exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path)


def fill_disk(directory: StrPath) -> Path:
    """Takes all free space of the tmpfs at directory, and returns the path of the file that holds it."""
    require(os.path.ismount(directory), f"{directory} is not a mount point")
    path = Path(directory) / "filler"
    with open(path, "ab", buffering=0) as file:
        for block_size in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while file.write(bytes(block_size)):
                    pass
    return path


def erase_directory(directory: StrPath) -> None:
    """Keeps directory itself, which may be a mount point."""
    for path in list(Path(directory).iterdir()):
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def mount_stalled_share(path: str) -> None:
    """Mounts a FUSE file system whose server never reads, so each access blocks like one to an unreachable NFS server."""
    options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0".encode()
    require(ctypes.CDLL(None).mount(b"none", path.encode(), b"fuse", 0, options) == 0, "cannot mount FUSE")


def preload_stalling_fsync() -> None:
    """Sets LD_PRELOAD, so that `stall_fsync` applies to the processes that start later."""
    run_command("cc", "-shared", "-fPIC", "-xc", "-o", "stall.so", "-", input_text=STALLING_FSYNC_SOURCE)
    os.environ["LD_PRELOAD"] = os.path.abspath("stall.so")


def stall_fsync(pid: int) -> None:
    Path(f"stall-{pid}").touch()
