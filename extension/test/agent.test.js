// The connection to the agent, against a model of the agent and without a browser or a clock.

import assert from "node:assert/strict";
import { afterEach, beforeEach, describe, it, mock } from "node:test";
import { setImmediate as runPendingTasks } from "node:timers/promises";

const [MAX_PENDING_CHECKS, MAX_PENDING_BYTES] = [1024, 16 << 20];
let instanceIndex = 0;

/** The relay and the agent. A URL with "listed" or "slow" waits for `finishLookups`, and any other is not listed.
 * One with "unread" waits for the prefilter meanwhile. */
class AgentModel {
  protection = { state: "protected" };
  /** The number of waiting checks that one caller may have. */
  queueCapacity = Infinity;
  /** The final verdicts, by URL. */
  verdicts = new Map();
  /** The checks that wait for lookups, by ID. */
  pending = new Map();
  /** The native messaging hosts that reach the agent. */
  hostNames = ["org.blindlist.agent"];
  #reportsWaits = false;
  #pendingByteCount = 0;
  #hasFinishedLookups = false;
  #requests = [];
  #events = [];
  #sendEvents;
  #sendHeartbeat;

  /** Loads a new instance of the module, whose only port leads to this model. */
  async loadExtension() {
    const port = {
      onMessage: { addListener: (listener) => (this.#sendEvents = listener) },
      onDisconnect: { addListener() {} },
      disconnect() {},
      postMessage: (requests) => this.#requests.push(...requests),
    };
    const connectNative = (name) => {
      this.#requests = [];
      this.#events = this.hostNames.includes(name)
        ? [{ event: "connected" }, { event: "hello", lookup_time_ms: 1000 }]
        : [{ event: "error", message: "the agent is not running" }];
      return port;
    };
    globalThis.chrome = { runtime: { connectNative } };
    globalThis.setInterval = (callback) => void (this.#sendHeartbeat = callback);
    this.extension = await import(`../src/agent.js?${instanceIndex++}`);
    return this;
  }

  /** Checks `count` URLs that start with `prefix`, as subresources of `caller`. */
  async checkUrls(caller, prefix, count, tabId = 1) {
    for (let index = 0; index < count; index++) {
      const url = `${prefix}${index}`;
      this.extension
        .checkUrl(url, { name: caller }, undefined, tabId)
        .then((verdict) => this.verdicts.set(url, verdict));
    }
    await this.exchangeMessages();
  }

  /** Returns the number of verdicts whose refusal code, or else status, is `outcome`. */
  countVerdicts(outcome) {
    return [...this.verdicts.values()].filter(({ code, status }) => (code ?? status) === outcome).length;
  }

  async exchangeMessages() {
    do {
      if (this.#events[0]?.event === "error") this.#requests = [];
      while (this.#requests.length > 0) this.#readRequest(this.#requests.shift());
      this.#sendEvents(this.#events.splice(0));
    } while (this.#requests.length + this.#events.length > 0);
    await runPendingTasks();
  }

  async runHeartbeats(count) {
    for (let index = 0; index < count; index++) {
      mock.timers.tick(1000);
      this.#sendHeartbeat();
      await this.exchangeMessages();
    }
  }

  async stopAgent() {
    [this.hostNames, this.#events] = [[], [{ event: "error", message: "the agent has closed the connection" }]];
    await this.exchangeMessages();
  }

  async finishLookups() {
    this.#hasFinishedLookups = true;
    this.pending.forEach((request) => this.#finishCheck(request));
    await this.exchangeMessages();
  }

  #readRequest(request) {
    const { command, id, url, caller } = request;
    assert.ok(this.pending.size < MAX_PENDING_CHECKS, `the agent stops reading at ${this.pending.size} checks`);
    assert.ok(this.#pendingByteCount < MAX_PENDING_BYTES, `the agent stops reading at ${this.#pendingByteCount} bytes`);
    this.#reportsWaits ||= Boolean(request.reports_waits);
    if (command === "watch_status") return this.#events.push({ event: "status", protection: this.protection });
    if (command === "cancel") return this.pending.has(id) && this.#finishCheck(this.pending.get(id), "cancelled");
    if (this.#hasFinishedLookups || !/listed|slow/.test(url)) return this.#finishCheck(request);
    const callerCheckCount = [...this.pending.values()].filter((check) => check.caller === caller).length;
    if (callerCheckCount >= this.queueCapacity) return this.#finishCheck(request, "queue_full");
    this.pending.set(id, request);
    this.#pendingByteCount += JSON.stringify(request).length;
    if (url.includes("unread")) return;
    if (url.includes("listed")) this.#events.push({ event: "suspected", id });
    else if (this.#reportsWaits) this.#events.push({ event: "waiting", id });
  }

  #finishCheck(request, code = undefined) {
    if (this.pending.delete(request.id)) this.#pendingByteCount -= JSON.stringify(request).length;
    const status = code ? "refused" : request.url.includes("listed") ? "listed" : "not_listed";
    this.#events.push({ event: "result", id: request.id, status, code });
  }
}

describe("the connection to the agent", () => {
  beforeEach(() => mock.timers.enable({ apis: ["setTimeout"] }));
  afterEach(() => mock.timers.reset());

  for (const [callerCount, urlCount, padding] of [
    [1, 1200, ""],
    [15, 1200, ""],
    [63, 300, ""],
    [4, 5, "\\".repeat(2_000_000)],
  ]) {
    it(`serves a page while ${callerCount} sites wait with ${urlCount} URLs, padded by ${padding.length}`, async () => {
      const agent = await new AgentModel().loadExtension();
      for (let index = 0; index < callerCount; index++) {
        await agent.checkUrls(`flood-${index}.test`, `https://listed.test/${index}/${padding}`, urlCount);
      }
      await agent.checkUrls("user.test", "https://user.test/", 100);
      assert.equal(agent.countVerdicts("not_listed"), 100);
      await agent.finishLookups();
      assert.equal(agent.countVerdicts("listed"), callerCount * urlCount);
    });
  }

  it("fails no check if more sites wait than the connection can serve", async () => {
    const agent = await new AgentModel().loadExtension();
    for (let index = 0; index < 64; index++) {
      await agent.checkUrls(`flood-${index}.test`, `https://listed.test/${index}/`, 300);
    }
    await agent.checkUrls("user.test", "https://user.test/", 100);
    await agent.runHeartbeats(10);
    await agent.finishLookups();
    assert.deepEqual([agent.countVerdicts("not_listed"), agent.countVerdicts("listed")], [100, 64 * 300]);
  });

  it("repeats the checks that overflow their caller's share of the agent's queue", async () => {
    const agent = await new AgentModel().loadExtension();
    agent.queueCapacity = 10;
    await agent.checkUrls("site.test", "https://slow.test/", 600);
    assert.equal(agent.verdicts.size, 0);
    await agent.finishLookups();
    assert.equal(agent.countVerdicts("not_listed"), 600);
  });

  it("cancels the unsent checks of a page that was left, but not those of another tab", async () => {
    const agent = await new AgentModel().loadExtension();
    await agent.checkUrls("site.test", "https://listed.test/", 1200, 1);
    await agent.checkUrls("site.test", "https://site.test/", 10, 2);
    agent.extension.cancelChecks(({ tabId, verdict }) => tabId === 1 && verdict?.status === "suspected");
    await agent.exchangeMessages();
    assert.deepEqual([agent.countVerdicts("cancelled"), agent.countVerdicts("not_listed")], [1200, 10]);
    assert.equal(agent.pending.size, 0);
  });

  it("times out a backlog in an outage, but no check with a match or that the agent has not read", async () => {
    const agent = await new AgentModel().loadExtension();
    agent.protection = { state: "degraded", cause: "lookups_failing" };
    await agent.checkUrls("site.test", "https://slow.test/", 1100);
    await agent.checkUrls("site.test", "https://listed.test/", 1);
    await agent.checkUrls("site.test", "https://listed.test/unread/", 1);
    await agent.runHeartbeats(30);
    assert.deepEqual([agent.countVerdicts("outage"), agent.verdicts.size], [1100, 1100]);
    await agent.finishLookups();
    assert.equal(agent.countVerdicts("listed"), 2);
  });

  it("continues the check of a document after its timeout, even with a backlog", async () => {
    const [agent, updates] = [await new AgentModel().loadExtension(), []];
    agent.protection = { state: "degraded", cause: "download_failed" };
    const verdict = agent.extension.checkUrl("https://slow.test/", { name: "site.test" }, (update) =>
      updates.push(update),
    );
    await agent.checkUrls("site.test", "https://slow.test/", 1100);
    await agent.runHeartbeats(30);
    assert.deepEqual(
      updates.map(({ code, isPending }) => [code, isPending]),
      [["outage", true]],
    );
    await agent.finishLookups();
    assert.equal((await verdict).status, "not_listed");
  });

  it("uses the installed host if the user's registration reaches no agent", async () => {
    const agent = await new AgentModel().loadExtension();
    agent.hostNames = ["org.blindlist.installed"];
    await agent.checkUrls("site.test", "https://listed.test/", 300);
    await agent.finishLookups();
    assert.equal(agent.countVerdicts("listed"), 300);
  });

  for (const [downSeconds, expected] of [
    [14, "listed"],
    [16, "agent_unavailable"],
  ]) {
    it(`ends checks as ${expected} if the agent returns after ${downSeconds} s`, async () => {
      const agent = await new AgentModel().loadExtension();
      await agent.checkUrls("site.test", "https://site.test/", 1);
      await agent.stopAgent();
      await agent.checkUrls("site.test", "https://listed.test/", 300);
      await agent.runHeartbeats(downSeconds);
      agent.hostNames = ["org.blindlist.agent"];
      await agent.runHeartbeats(1);
      await agent.finishLookups();
      assert.equal(agent.countVerdicts(expected), 300);
    });
  }
});
