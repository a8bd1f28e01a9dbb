"""Runs a scenario in its own namespaces, and turns its verdict into the exit status."""

import os
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn, TypeVar

T = TypeVar("T")
OptionValue = TypeVar("OptionValue", int, float, str)

IS_CONTROL = "--control" in sys.argv
START_TIME = time.time()
SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path(os.environ.get("BLINDLIST_BIN", SOURCE_DIRECTORY / "target" / "debug")).resolve()
DEFAULT_TIMEOUT_SECONDS = 295
# The exit statuses within the namespaces. A crash of the script or of `unshare` yields neither.
HOLDS_STATUS, BROKEN_STATUS = 10, 11
# The shell stays as process 1: it reaps orphans, and its exit ends every process that the scenario has left.
# Through /run/bin, an unprivileged user can execute the programs wherever they are stored.
NAMESPACE_SCRIPT = """set -e; umask 022; ip link set lo up
mount -t tmpfs -o mode=755 tmpfs /run; mount --mkdir --bind "$BLINDLIST_BIN" /run/bin
PATH=/run/bin:$PATH timeout "$@" || exit"""


class HarnessError(Exception):
    """A step that is not under test has failed."""


def get_option(name: str, default: OptionValue) -> OptionValue:
    """Returns the value of the argument --name=VALUE, converted to the type of default."""
    values = (argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}="))
    return type(default)(next(values, default))


def print_log(*values: object) -> None:
    sys.stdout.write(f"[{time.time() - START_TIME:6.1f}] {' '.join(map(str, values))}\n")


def require(value: T | None, message: object) -> T:
    if not value:
        raise HarnessError(message)
    return value


def wait_until(predicate: Callable[[], T], timeout_seconds: float, interval_seconds: float = 0.1) -> T:
    """Returns the first true value of predicate, or its last false one. Only the first call may begin after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        time.sleep(interval_seconds)
        if time.monotonic() >= deadline:
            break
    return value


def wait_or_fail(
    predicate: Callable[[], T | None], timeout_seconds: float = 60, description: str = "the predicate is false"
) -> T:
    return require(wait_until(predicate, timeout_seconds), f"timeout after {timeout_seconds} s: {description}")


def ignore_os_errors(predicate: Callable[[], T]) -> Callable[[], T | None]:
    """Adapts a predicate for `wait_until` that fails while its server is not listening."""

    def call_predicate() -> T | None:
        try:
            return predicate()
        except OSError:
            return None

    return call_predicate


def call_or_exit(function: Callable[..., T], *arguments: object) -> T:
    """Ends the scenario as a failure of the harness if function raises an exception."""
    try:
        return function(*arguments)
    except BaseException:
        traceback.print_exc()
        os._exit(2)


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=call_or_exit, args=(function, *arguments), daemon=True)
    thread.start()
    return thread


def run_isolated(command: Sequence[str], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> NoReturn:
    """Runs command in new network, mount and PID namespaces and in an empty directory, and exits with the verdict."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.lower().endswith("_proxy") and name != "BLINDLIST_OWNER_PID"
    }
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        os.chmod(temporary_directory, 0o755)
        directory = os.path.abspath(os.environ.get("KEEP_DIRECTORY", temporary_directory))
        os.makedirs(directory, exist_ok=True)
        environment |= {
            "BLINDLIST_BIN": str(BINARY_DIRECTORY),
            "BLINDLIST_ISOLATED": directory,
            "BLINDLIST_SRC": str(SOURCE_DIRECTORY),
            "NO_COLOR": "1",
            "PYTHONPATH": str(SOURCE_DIRECTORY / "scenarios"),
            "REHEARSAL": str(SOURCE_DIRECTORY / "deploy" / "rehearsal.sh"),
        }
        unshare = "unshare --net --mount-proc --pid --kill-child".split() + ["--map-root-user"] * (os.geteuid() != 0)
        timeout = os.environ.get("TIMEOUT_SECONDS", str(timeout_seconds))
        arguments = [*unshare, "bash", "-c", NAMESPACE_SCRIPT, "bash", timeout, *command]
        status = subprocess.call(arguments, cwd=directory, env=environment)
    exit_status = {HOLDS_STATUS: 0, BROKEN_STATUS: 1}.get(status, 2)
    print("RESULT:", ["the promise holds", "the promise is broken", f"the harness failed with {status}"][exit_status])
    sys.exit(exit_status)


def run_scenario(test: Callable[[], object], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> NoReturn:
    """Runs the script again in isolation, and there calls test.

    test returns a false value if the promise holds, and otherwise a true one, such as a description of the violation.
    It may also return the pair of such a value and a description of the outcome.
    """
    if "BLINDLIST_ISOLATED" not in os.environ:
        run_isolated([sys.executable, "-Bu", os.path.abspath(sys.argv[0]), *sys.argv[1:]], timeout_seconds)
    result = call_or_exit(test)
    is_broken, description = result if isinstance(result, tuple) else (result, result)
    if description and isinstance(description, str):
        print_log(description)
    os._exit(BROKEN_STATUS if is_broken else HOLDS_STATUS)
