#!/usr/bin/env python3
"""Times the removal of false positives at real agents of a `fleet` cluster, and checks that they stay removed."""

import argparse
import asyncio
import json
import math
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

NGINX_INCLUDE = Path(__file__).resolve().parents[1] / "deploy/nginx/blindlist-filters.conf"
TIMEOUT_SECONDS = 600


@dataclass
class Agent:
    """One connection, so that all checks share a cache, as those of one site in a browser do."""

    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    refusal_count: int = 0

    async def check_url(self, url: str) -> tuple[str, int]:
        """Returns the status and the version, which is 0 for a refusal."""
        self.writer.write(json.dumps({"id": 1, "url": url}).encode() + b"\n")
        while (event := json.loads(await self.reader.readline()))["event"] != "result":
            pass
        self.refusal_count += event["status"] == "refused"
        return event["status"], event.get("version", 0)

    async def wait_for_version(self, url: str, min_version: int, expected: str) -> float:
        """Checks `url` every second, and returns the time of the first answer from `min_version` or later."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while (result := await self.check_url(url))[1] < min_version:
                await asyncio.sleep(1)
        assert result[0] == expected, f"{url} is {result}; expected {expected}"
        return time.monotonic()


@dataclass
class Deployment:
    binary: Path
    agents: list[Agent]
    publisher: str = "publisher-0"

    async def run_command(self, command: str) -> str:
        result = await asyncio.to_thread(
            subprocess.run, [str(self.binary), *command.split()], capture_output=True, text=True
        )
        assert result.returncode == 0, f"{command}: {result.stderr}"
        return result.stdout

    async def run_at_publisher(self, command: str) -> str:
        return await self.run_command(f"{command} --config cluster/nodes/{self.publisher}/config.toml")

    async def write_version(self, command: str) -> int:
        return int(json.loads(await self.run_at_publisher(command))["version"])

    async def wait_for_agents(self, url: str, version: int, expected: str) -> list[float]:
        return sorted(await asyncio.gather(*(agent.wait_for_version(url, version, expected) for agent in self.agents)))

    async def time_removal(self, case: str, url: str) -> None:
        start, refusal_count = time.monotonic(), sum(agent.refusal_count for agent in self.agents)
        version = await self.write_version(f"allow {url}")
        saved_time, times = time.monotonic(), await self.wait_for_agents(url, version, "not_listed")
        shares = [f"{share:.0%} {times[math.ceil(share * len(times)) - 1] - start:.0f} s" for share in (0.5, 0.99, 1)]
        refusal_count = sum(agent.refusal_count for agent in self.agents) - refusal_count
        print(f"{case}: saved {saved_time - start:.1f} s, {', '.join(shares)}, {refusal_count} refusals", flush=True)

    async def check_after_import(self, case: str, urls: list[str]) -> None:
        """Waits until the feed's entry for `case` is listed, and expects that no agent lists `urls` then."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while (result := await self.agents[0].check_url(f"{case}.example"))[0] != "listed":
                await asyncio.sleep(1)
        for url in urls:
            await self.wait_for_agents(url, result[1], "not_listed")
        print(f"{case}: still removed in version {result[1]}", flush=True)


def add_feed_entry(host: str) -> None:
    temporary_path, path = Path("feeds/hosts.tmp"), Path("feeds/hosts.txt")
    temporary_path.write_text(f"{path.read_text()}{host}\n")
    temporary_path.rename(path)


def start_process(stack: ExitStack, *command: str | Path) -> None:
    process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    stack.callback(process.terminate)


async def start_agent(stack: ExitStack, binary: Path, index: int, mirror_port: int) -> Agent:
    settings = {
        "client_file": "cluster/public/client.toml",
        "api_socket": f"{index}.sock",
        "state_directory": f"state-{index}",
        "bind_address": f"127.{1 + index // 256}.{index % 256}.1:0",
        "filter_source": f"http://127.0.0.1:{mirror_port}",
    }
    Path(f"{index}.toml").write_text("".join(f'{name} = "{value}"\n' for name, value in settings.items()))
    start_process(stack, binary, "agent", "--config", f"{index}.toml")
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            try:
                return Agent(*await asyncio.open_unix_connection(f"{index}.sock"))
            except OSError:
                await asyncio.sleep(0.1)


async def run_cases(arguments: argparse.Namespace, stack: ExitStack) -> None:
    deployment, mirror_port = Deployment(arguments.binary, []), arguments.base_port + 99
    Path("feeds").mkdir()
    Path("feeds/hosts.txt").write_text("".join(f"host-{index}.example\n" for index in range(arguments.records)))
    for name, count in [("small", 300), ("second", 300), ("large", 300_000)]:
        Path(f"{name}.txt").write_text("".join(f"{name}-{index}.example\n" for index in range(count)))
    stack.callback(subprocess.run, [arguments.binary, "cluster", "down", "--dir", "cluster"])
    await deployment.run_command(
        "cluster up --dir cluster --profile fleet --list feeds/hosts.txt --feed-directory feeds --no-agent"
        f" --max-records {arguments.records + 500_000} --set publisher_count=2 --base-port {arguments.base_port}"
    )
    Path("nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; error_log stderr; events { worker_connections 4096; }"
        f"http {{ access_log off; server {{ listen 127.0.0.1:{mirror_port}; root cluster/filters;"
        f" include {NGINX_INCLUDE}; }} }}"
    )
    start_process(stack, "nginx", "-p", Path.cwd(), "-c", "nginx.conf")
    for index in range(arguments.agents):
        deployment.agents.append(await start_agent(stack, arguments.binary, index, mirror_port))
    urls = ["host-1.example", "host-2.example", "host-3.example"]

    await deployment.wait_for_agents(urls[0], 1, "listed")
    await deployment.write_version("publish --update small.txt")
    await deployment.time_removal("after a version", urls[0])

    await deployment.wait_for_agents(urls[1], 1, "listed")
    update = asyncio.create_task(deployment.write_version("publish --update large.txt"))
    await asyncio.sleep(1)
    await deployment.time_removal("behind a large update", urls[1])
    await update

    # A client keeps a version that it has just taken, so this is the slowest case.
    await deployment.wait_for_agents(urls[2], 1, "listed")
    await deployment.write_version("publish --update second.txt")
    await asyncio.sleep(60)
    await deployment.time_removal("a minute after a version", urls[2])

    add_feed_entry("import.example")
    await deployment.check_after_import("import", urls)
    for case, publisher in [("restart", "publisher-0"), ("standby", "publisher-1")]:
        await deployment.run_command("cluster down --dir cluster publisher-0")
        add_feed_entry(f"{case}.example")
        await deployment.run_command(f"cluster start --dir cluster {publisher}")
        deployment.publisher = publisher
        await deployment.check_after_import(case, urls)
    print(await deployment.run_at_publisher(f"feeds which {urls[0]}"))
    print(await deployment.run_command("versions list --dir cluster"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve())
    parser.add_argument("--agents", type=int, default=300)
    parser.add_argument("--records", type=int, default=500_000)
    parser.add_argument("--base-port", type=int, default=23000)
    arguments = parser.parse_args()
    os.environ.update(BLINDLIST_OWNER_PID=str(os.getpid()), NO_PROXY="127.0.0.1")
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        asyncio.run(run_cases(arguments, stack))


if __name__ == "__main__":
    main()
