"""Commands, threads and the event log of one scenario, whose output directory is the working directory."""

import json
import os
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

SHELL_FILE = Path(__file__).resolve().with_name("shell.sh")


def log_event(event: str, **fields: object) -> None:
    line = json.dumps({"event": event, "time": time.time(), **fields}) + "\n"
    with open("events.jsonl", "ab", buffering=0) as file:
        file.write(line.encode())


def run_shell(script: str, must_succeed: bool = True) -> subprocess.CompletedProcess[str]:
    """Runs `script` in the runbook's shell, up to its first failing command."""
    result = subprocess.run(["bash", "-ec", f"source {SHELL_FILE}\n{script}"], capture_output=True, text=True)
    with open("commands.log", "a") as log:
        print(time.strftime("%T"), script, result.returncode, result.stdout[-3000:], result.stderr[-3000:], file=log)
    assert result.returncode == 0 or not must_succeed, f"{script}: {result.stdout[-600:]} {result.stderr[-600:]}"
    return result


def start_process(log_name: str, command: str) -> subprocess.Popen[bytes]:
    with open(f"{log_name}.log", "a") as log:
        return subprocess.Popen(command.split(), stdout=log, stderr=log, stdin=subprocess.DEVNULL)


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    def run_logged() -> None:
        try:
            function(*arguments)
        except Exception:
            log_event("error", message=traceback.format_exc()[-1500:])

    thread = threading.Thread(target=run_logged, daemon=True)
    thread.start()
    return thread


def wait_until(is_met: Callable[[], object], timeout_seconds: float, interval_seconds: float = 0.25) -> float | None:
    """Returns the elapsed seconds, or None after `timeout_seconds`."""
    start = time.time()
    while time.time() - start < timeout_seconds:
        if is_met():
            return round(time.time() - start, 1)
        time.sleep(interval_seconds)
    return None


def require_namespaces() -> None:
    interfaces = [line.split(":")[0].strip() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    assert os.getpid() < 10 and "lo" in interfaces, f"expected new PID and network namespaces: pid={os.getpid()}"
    routes = Path("/proc/net/route").read_text().splitlines()[1:]
    assert not routes, f"expected a network namespace without routes: interfaces={interfaces}"
