// A local cluster for the tests.

import { execFile, execFileSync, spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const EXTENSION_DIRECTORY = fileURLToPath(new URL("..", import.meta.url));
export const LIST_PATH = join(EXTENSION_DIRECTORY, "test/list.jsonl");
export const BINARY_PATH = process.env.BLINDLIST ?? join(EXTENSION_DIRECTORY, "../target/debug/blindlist");

export const runBlindlist = (...commandArguments) => execFileSync(BINARY_PATH, commandArguments);

/** Returns the user and system time of a process and of its exited children, in ms, or 0 if it has exited. */
export function readCpuTime(processId) {
  const CLOCK_TICK_MS = 10;
  try {
    const fields = readFileSync(`/proc/${processId}/stat`, "utf8").split(") ").at(-1).split(" ");
    return fields.slice(11, 15).reduce((sum, tickCount) => sum + tickCount * CLOCK_TICK_MS, 0);
  } catch (error) {
    if (["ENOENT", "ESRCH"].includes(error.code)) return 0;
    throw error;
  }
}

export class Cluster {
  directory = "";
  #startOutput = "";
  /** @type {string | undefined} */
  #agentAddress;

  /** @param {string[]} options Options of `cluster up`. */
  async start(options) {
    // The quote and the space test the script that `extension register` writes.
    this.directory = await mkdtemp(join(tmpdir(), "blindlist 'test-"));
    const { stderr } = await this.runCommand(["cluster", "up", "--list", LIST_PATH, ...options]);
    this.#startOutput = stderr;
    // A change of version during a test would clear the callers' caches.
    const version = Number(stderr.match(/ready at version (\d+)/)?.[1]);
    await waitUntil(`the agent has version ${version}`, async () => (await this.getAgentStatus()).version === version);
  }

  get socketPath() {
    return join(this.directory, "run/agent.sock");
  }

  get safeBrowsingUrl() {
    const url = this.#startOutput.match(/http:\/\/127\.0\.0\.1:\d+\/v4\/threatMatches:find/)?.[0];
    if (!url) throw new Error(`cluster up printed no Safe Browsing address, which needs root: ${this.#startOutput}`);
    return url;
  }

  /** @param {string[]} commandArguments */
  runCommand(commandArguments) {
    // The cluster's processes exit with this one.
    const env = { ...process.env, BLINDLIST_OWNER_PID: String(process.pid) };
    return promisify(execFile)(BINARY_PATH, [...commandArguments, "--dir", this.directory], { env });
  }

  /** @returns {Promise<{ name: string, pid: number, management_address: string }[]>} */
  async listNodes() {
    return JSON.parse((await this.runCommand(["cluster", "status", "--json"])).stdout).nodes;
  }

  async getAgentStatus() {
    this.#agentAddress ??= (await this.listNodes()).find(({ name }) => name === "agent")?.management_address;
    return (await fetch(`http://${this.#agentAddress}/status`)).json();
  }

  /** Stops the agent, and runs `body` with one that has no state and an empty mirror. @param {() => Promise<void>} body */
  async runAgentWithoutPrefilter(body) {
    await this.runCommand(["cluster", "down", "agent"]);
    const [sourcePath, configPath] = ["config", "other"].map((name) =>
      join(this.directory, `nodes/agent/${name}.toml`),
    );
    const config = (await readFile(sourcePath, "utf8")).replace(/^(filter_source|state_directory) = .*/gm, '$1 = "$1"');
    await writeFile(configPath, config);
    const agent = spawn(BINARY_PATH, ["agent", "--config", configPath], { stdio: "ignore" });
    try {
      const hasFailed = async () => (await this.getAgentStatus()).details.protection.cause === "download_failed";
      await waitUntil("the download fails", () => hasFailed().catch(() => false));
      await body();
    } finally {
      agent.kill();
    }
  }

  /** Runs `body` while the nodes whose names start with `prefix` are paused. @param {string} prefix @param {() => Promise<void>} body */
  async pauseNodesDuring(prefix, body) {
    const nodes = (await this.listNodes()).filter(({ name }) => name.startsWith(prefix));
    nodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
    try {
      await body();
    } finally {
      nodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
      await this.waitUntilListed("toolbar.test");
    }
  }

  /** Lists `urls`, and waits until the agent answers from that version. @param {string[]} urls */
  async publishUrls(...urls) {
    const updatePath = join(this.directory, "update.jsonl");
    const entries = urls.map((url) => `${JSON.stringify({ op: "upsert", url, threat_type: "other" })}\n`);
    await writeFile(updatePath, entries.join(""));
    await this.runCommand(["publish", "--update", updatePath]);
    await this.waitUntilListed(urls[0]);
  }

  /** @param {string} url */
  waitUntilListed(url) {
    const checkListedUrl = () => this.runCommand(["check", url]).catch((error) => error);
    return waitUntil(`the agent lists ${url}`, async () => (await checkListedUrl()).code === 1);
  }

  async stop() {
    await this.runCommand(["cluster", "down"]);
    await rm(this.directory, { recursive: true });
  }
}

/** Returns the first truthy result of `condition`. An exception counts as a falsy one until the timeout. */
export async function waitUntil(description, condition, timeoutMs = Number(process.env.WAIT_TIMEOUT_MS ?? 30_000)) {
  for (const deadline = Date.now() + timeoutMs; ; await sleep(50)) {
    let cause;
    const result = await Promise.resolve()
      .then(condition)
      .catch((error) => void (cause = error));
    if (result) return result;
    if (Date.now() > deadline)
      throw new Error(`timed out after ${timeoutMs} ms waiting until ${description}`, { cause });
  }
}
