// The test site, and a proxy that delays the events of a real agent.

import { execFileSync } from "node:child_process";
import { createHash, createPublicKey } from "node:crypto";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

export const FILE_SIZE = 1_000_000;
const CERTIFICATE_OPTIONS = "req -x509 -newkey rsa:2048 -nodes -subj /CN=site.test -keyout - -out -".split(" ");
const PEM = execFileSync("openssl", CERTIFICATE_OPTIONS, { stdio: "pipe" });
/** With this Chromium takes the site's certificate for a valid one. */
export const PUBLIC_KEY_HASH = createHash("sha256")
  .update(createPublicKey(PEM).export({ type: "spki", format: "der" }))
  .digest("base64");

/**
 * Serves every host on ports 80 and 443. `?redirect=URL` redirects, `?body=TEXT` is the content, `?empty` has
 * status 204, and `?sandbox` an opaque origin. The path's extension gives the type, and a `.txt` file is a download.
 */
export class Site {
  /** The method, URL and body of each request. */
  requests = [];
  /** Whether downloads stop at half their size. */
  stallsDownloads = false;
  /** Without ranges, a resumed download starts again. */
  supportsRanges = true;
  /** Further redirects, from a host and path to a URL. */
  redirects = new Map();
  delayMs = 0;
  responsesResumed = Promise.resolve();

  constructor() {
    const maxHeaderSize = 4 << 20;
    // A connection that closed after its handshake could already have delivered a request.
    const SNICallback = (name, respond) => respond(name.startsWith("http-only.") ? new Error("no HTTPS") : null);
    this.servers = [
      http.createServer({ maxHeaderSize }).listen(80, "127.0.0.1"),
      https.createServer({ maxHeaderSize, key: PEM, cert: PEM, SNICallback }).listen(443, "127.0.0.1"),
    ];
    for (const server of this.servers) {
      server.on("request", (request, response) => this.#handleRequest(request, response));
      server.on("upgrade", (request, socket) => (this.#recordRequest(request), socket.destroy()));
    }
  }

  #recordRequest({ method, headers, url, socket }, body = "") {
    const fullUrl = `${socket.encrypted ? "https" : "http"}://${headers.host}${url}`;
    const { referer: referrer, cookie } = headers;
    if (url !== "/favicon.ico") this.requests.push({ method, url: fullUrl, body, referrer, ...(cookie && { cookie }) });
  }

  async #handleRequest(request, response) {
    this.#recordRequest(request, await text(request).catch(() => "(aborted)"));
    await this.responsesResumed;
    if (this.delayMs) await sleep(this.delayMs);
    const { pathname, searchParams } = new URL(request.url, "http://site.test");
    const location = searchParams.get("redirect") ?? this.redirects.get(request.headers.host + pathname);
    if (location !== undefined) return response.writeHead(307, { location }).end();
    if (searchParams.has("empty")) return response.writeHead(204).end();
    if (pathname.endsWith(".txt")) return this.#sendFile(request, response);
    if (searchParams.has("sandbox")) response.setHeader("content-security-policy", "sandbox allow-scripts");
    const type = pathname.endsWith(".js") ? "text/javascript" : "text/html";
    response.writeHead(200, { "content-type": type, "access-control-allow-origin": "*", "cache-control": "no-cache" });
    response.end(searchParams.get("body") ?? (type === "text/html" ? "<!doctype html><h1>Page</h1>" : ""));
  }

  #sendFile(request, response) {
    const offset = this.supportsRanges ? Number(/bytes=(\d+)/.exec(request.headers.range)?.[1] ?? 0) : 0;
    response.writeHead(offset ? 206 : 200, {
      "content-type": "application/octet-stream",
      "content-disposition": "attachment",
      "content-length": FILE_SIZE - offset,
      ...(this.supportsRanges && { "accept-ranges": "bytes", etag: '"1"' }),
      ...(offset && { "content-range": `bytes ${offset}-${FILE_SIZE - 1}/${FILE_SIZE}` }),
    });
    if (this.stallsDownloads) response.write(Buffer.alloc((FILE_SIZE - offset) / 2, "a"));
    else response.end(Buffer.alloc(FILE_SIZE - offset, "a"));
  }

  findRequests(prefix) {
    return this.requests.filter(({ url }) => url.replace(/^https?:\/\//, "").startsWith(prefix));
  }

  closeConnections() {
    this.servers.forEach((server) => server.closeAllConnections());
  }

  stopServers() {
    this.closeConnections();
    this.servers.forEach((server) => server.close());
  }
}

/** Sits between the relay and the agent, so that a test decides how long a lookup takes. */
export class AgentProxy {
  /** The requests that the agent has received. */
  checks = [];
  /** Replaces an event by any number of events. */
  mapEvent = (event) => [event];
  #sockets = new Set();
  #relays = new Set();
  /** The withheld writes, while lookups are paused. */
  #delayedWrites;

  constructor(path, agentPath) {
    [this.path, this.agentPath] = [path, agentPath];
    this.server = net.createServer((relay) => this.#forwardConnection(relay));
    this.startServer();
  }

  startServer() {
    if (!this.server.listening) this.server.listen(this.path);
  }

  #forwardConnection(relay) {
    const [agent, suspectedIds] = [net.connect(this.agentPath), new Set()];
    for (const socket of [relay, agent]) {
      this.#sockets.add(socket);
      socket.on("error", () => {}).on("close", () => [relay, agent].forEach((other) => other.destroy()));
    }
    const readMessages = (socket, handleMessage) =>
      createInterface(socket)
        .on("error", () => {})
        .on("line", (line) => handleMessage(JSON.parse(line)));
    this.#relays.add(relay.on("close", () => this.#relays.delete(relay)));
    relay.pipe(agent);
    readMessages(relay, ({ url, caller }) => url && this.checks.push({ url: url.slice(0, 200), caller }));
    readMessages(agent, (event) => {
      const writeEvent = () => this.mapEvent(event).forEach((mapped) => relay.write(`${JSON.stringify(mapped)}\n`));
      if (this.#delayedWrites && suspectedIds.has(event.id)) this.#delayedWrites.push(writeEvent);
      else writeEvent();
      if (event.event === "suspected") suspectedIds.add(event.id);
    });
  }

  /** Withholds every event that follows the prefilter's `suspected`. */
  pauseLookups() {
    this.#delayedWrites ??= [];
  }

  resumeLookups() {
    this.#delayedWrites?.forEach((writeEvent) => writeEvent());
    this.#delayedWrites = undefined;
  }

  /** Runs `body` while the agent receives nothing, and each relay receives `event` continuously. */
  async withholdRequestsDuring(event, body) {
    this.#relays.forEach((relay) => relay.pause());
    const timer = setInterval(() => this.#relays.forEach((relay) => relay.write(`${JSON.stringify(event)}\n`)), 100);
    await body().finally(() => {
      clearInterval(timer);
      this.#relays.forEach((relay) => relay.resume());
    });
  }

  closeConnections() {
    this.#sockets.forEach((socket) => socket.destroy());
    this.#sockets.clear();
  }

  stopServer() {
    this.closeConnections();
    this.server.close();
  }
}
