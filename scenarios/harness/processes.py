"""Commands and background processes. `blindlist` is on the PATH."""

import os
import shlex
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from harness.scenario import ignore_os_errors, require, wait_or_fail

StrPath = str | Path
Result = subprocess.CompletedProcess[str]
Process = subprocess.Popen[bytes]
COMMAND_TIMEOUT_SECONDS = 120


def run_command(
    *arguments: object,
    check: bool = True,
    input_text: str | None = None,
    timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS,
) -> Result:
    command = [os.fsdecode(argument) if isinstance(argument, bytes) else str(argument) for argument in arguments]
    result = subprocess.run(
        command, input=input_text, capture_output=True, text=True, errors="replace", timeout=timeout_seconds
    )
    output = f"{result.stdout[-3000:]} {result.stderr[-3000:]}"
    require(not check or result.returncode == 0, f"{command} exited with {result.returncode}: {output}")
    return result


def run_shell(script: str, check: bool = True, timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS) -> Result:
    """The script ends at its first failing command."""
    return run_command("bash", "-ec", script, check=check, timeout_seconds=timeout_seconds)


def start_process(
    command: str | Sequence[object], log_path: StrPath, environment: Mapping[str, str] | None = None
) -> Process:
    """Appends the output to log_path. environment is added to that of this process."""
    arguments = shlex.split(command) if isinstance(command, str) else list(map(str, command))
    with open(log_path, "a") as log_file:
        return subprocess.Popen(
            arguments,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            env={**os.environ, **(environment or {})},
        )


def attach_strace(pid: int, *options: str) -> Process:
    """Returns once strace traces every thread of the process."""
    strace = subprocess.Popen(["strace", "-qf", *options, f"-p{pid}"])

    def is_attached() -> bool:
        return all(
            f"TracerPid:\t{strace.pid}\n" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")
        )

    wait_or_fail(ignore_os_errors(is_attached), description=f"strace has not attached to process {pid}")
    return strace


def is_process_running(pid: int) -> bool:
    """A process has closed its files once only a zombie's main thread is left."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def signal_processes(pids: Sequence[int], signal_number: int) -> None:
    for pid in filter(is_process_running, pids):
        os.kill(pid, signal_number)


def select_release(directory: StrPath) -> None:
    """Makes later commands use the programs in directory."""
    os.environ["PATH"] = f"{directory}:{os.environ['PATH']}"


def find_faketime_library() -> str:
    return str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")))
