// A local cluster, local pages and a browser for the tests.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { text } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

export const EXTENSION_DIRECTORY = fileURLToPath(new URL("..", import.meta.url));
export const LIST_PATH = join(EXTENSION_DIRECTORY, "test/list.jsonl");
export const BINARY_PATH = process.env.BLINDLIST ?? join(EXTENSION_DIRECTORY, "../target/debug/blindlist");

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

/** @param {string} description @param {() => Promise<boolean>} isMet */
export async function waitUntil(description, isMet, timeoutMs = 30_000) {
  const deadline = Date.now() + timeoutMs;
  while (!(await isMet())) {
    if (Date.now() > deadline) throw new Error(`timed out after ${timeoutMs} ms waiting until ${description}`);
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
}

/**
 * Chromium drops a request to close a tab if a navigation commits meanwhile, and `page.close()` then never returns.
 * @param {import("playwright-core").Page} page
 */
export async function closeTab(page) {
  const requestClosure = async () => {
    const session = await page.context().newCDPSession(page);
    const { targetInfo } = await session.send("Target.getTargetInfo");
    await session.send("Target.closeTarget", { targetId: targetInfo.targetId });
  };
  // The request fails if the tab has closed first.
  const timer = setInterval(() => requestClosure().catch(() => {}), 2000);
  await page.close().finally(() => clearInterval(timer));
}

/**
 * Serves a page for every URL. `?redirect=URL` redirects by status code, `?script=URL` by script; `?reload` loops.
 * `?body=TEXT` is the page, or the script at a path in `.js`, and `?empty` has status 204. `file.bin` is a download.
 * `requests` receives the method, URL and body of each request other than for an icon.
 */
export async function startPageServer() {
  /** @type {string[]} */
  const requests = [];
  const server = createServer({ maxHeaderSize: 4 << 20 }, async (request, response) => {
    const body = await text(request).catch(() => "(cancelled)");
    const line = `${request.method} http://${request.headers.host}${request.url} ${body}`;
    if (request.url !== "/favicon.ico") requests.push(line.trim());
    const parameters = new URL(request.url ?? "", "http://localhost").searchParams;
    const [redirect, script] = [parameters.get("redirect"), parameters.get("script")];
    if (redirect) return void response.writeHead(302, { location: redirect }).end();
    if (request.url?.includes("/file.bin")) {
      return void response.writeHead(200, { "content-disposition": "attachment" }).end("Local file");
    }
    if (parameters.has("empty")) return void response.writeHead(204).end();
    response.writeHead(200, { "content-type": request.url?.includes(".js?") ? "text/javascript" : "text/html" });
    if (parameters.has("body")) return void response.end(parameters.get("body"));
    if (parameters.has("reload")) return void response.end("<script>location.reload()</script>");
    response.end(script ? `<script>location.replace(${JSON.stringify(script)})</script>` : "<h1>Local page</h1>");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return { server, port, requests };
}

/** Starts headless Chromium with the extension. Names under `.test` and `.localhost` are loopback; no other resolves. @param {string} userDataDirectory */
export function launchBrowser(userDataDirectory) {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find((path) => existsSync(path));
  if (!executablePath) throw new Error("chromium is not on PATH, and CHROMIUM is not set");
  return chromium.launchPersistentContext(userDataDirectory, {
    executablePath,
    viewport: { width: 1000, height: 640 },
    ignoreDefaultArgs: ["--disable-extensions", "--disable-back-forward-cache"],
    args: [
      `--load-extension=${EXTENSION_DIRECTORY}`,
      "--host-resolver-rules=MAP *.test 127.0.0.1, MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
      "--no-proxy-server",
      "--disable-gpu",
      "--disable-quic",
    ],
  });
}
