// The connections to the local agent, through its native messaging host.

import { CheckQueue } from "./check-queue.js";
import { recordMatches } from "./false-matches.js";

/** A user's registration can hide the first with one that no longer works. The second is always the installed host. */
const HOST_NAMES = ["org.blindlist.agent", "org.blindlist.installed"];
const HEARTBEAT_INTERVAL_MS = 1000;
/** During an outage the agent may queue a check for minutes. One without a match holds its request for this long. */
const OUTAGE_TIMEOUT_MS = 2000;
const RECONNECT_INTERVAL_MS = 5000;
/** After the loss of an agent, checks wait this long for its restart, which systemd begins after 5 s. */
const RESTART_TIMEOUT_MS = 15_000;
const RESTART_POLL_INTERVAL_MS = 500;
/** The agent refuses a longer URL. */
const MAX_URL_LENGTH = 2 * 1024 * 1024;

/** A native message costs the browser far more than a check, so the next batch waits for a response, or for this time. */
const MAX_BATCH_DELAY_MS = 100;
/** These keep a native message below the relay's limit. */
const [MAX_BATCH_LENGTH, MAX_BATCHED_URL_LENGTH] = [128, 8192];

/** @type {AgentStatus} */
const UNAVAILABLE_STATUS = { protection: { state: "off", cause: "agent_unavailable" } };
/** @type {Set<(status: AgentStatus) => void>} Each is called at every change of the protection, the version or the prefilter. */
export const statusListeners = new Set();

/** @param {string} code @param {string} [cause] @returns {Verdict} */
const createRefusal = (code, cause) => ({ status: "refused", code, reason: `${code}: ${cause}` });

/** Returns what a later verdict keeps of the agent's `suspected`. @param {Verdict} [verdict] */
const getSuspicion = (verdict) =>
  verdict && { suspected: true, threat_type: verdict.threat_type, filter_matches: verdict.filter_matches };

/** @type {ReturnType<typeof setTimeout> | undefined} Set while the restart of a lost agent is expected. */
let restartTimer;

class Connection {
  /** @type {chrome.runtime.Port | undefined} */
  #port;
  /** @type {string[]} Why each of the first `HOST_NAMES` has reached no agent. The port is that of the next. */
  #hostErrors = [];
  /** Whether the port stays closed until the next attempt to reach a restarting agent. */
  #isRetryScheduled = false;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #heartbeatTimer;
  /** @type {Map<number, Check>} The checks at the agent, or that the next port sends, by ID. */
  #checks = new Map();
  #queue = new CheckQueue();
  /** @type {object[]} */
  #batch = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} Set while the previous batch has no response. */
  #batchTimer;
  #nextId = 0;
  #isHeartbeatUnanswered = false;
  /** @type {Verdict | undefined} Set from the relay's `silence` until the agent's next event. */
  #silenceRefusal;
  /** Whether the relay has reached the agent's socket. */
  #isConnected = false;
  #lookupTimeMs = 0;
  #status = UNAVAILABLE_STATUS;

  /** @param {boolean} isForNavigations */
  constructor(isForNavigations) {
    this.isForNavigations = isForNavigations;
  }

  /** @param {AgentStatus} status */
  #reportStatus(status) {
    if (this.isForNavigations) statusListeners.forEach((listener) => listener(status));
  }

  /** @returns {void} */
  openPort() {
    if (this.#port || this.#isRetryScheduled) return;
    try {
      this.#port = chrome.runtime.connectNative(HOST_NAMES[this.#hostErrors.length]);
    } catch (error) {
      return this.#handleLoss(String(error));
    }
    const port = this.#port;
    port.onMessage.addListener((/** @type {AgentEvent[]} */ events) => {
      events.forEach((event) => this.#handleEvent(event));
      this.#flushBatch();
    });
    port.onDisconnect.addListener(() => this.#handleLoss(chrome.runtime.lastError?.message ?? "the port closed"));
    this.requestStatus();
    // A failure to post can replace the port, and the next one sends all of these.
    this.#checks.forEach(({ url, caller }, id) => this.#port === port && this.#postMessage({ id, url, caller }));
  }

  requestStatus() {
    this.#postMessage({ command: "watch_status", reports_waits: true });
  }

  /** @param {{ id?: number, url?: string, caller?: string, command?: string, reports_waits?: boolean }} message */
  #postMessage(message) {
    // A new port starts with a request for the status and with every check.
    if (!this.#port) return this.openPort();
    const isFull =
      this.#batch.push(message) === MAX_BATCH_LENGTH || (message.url?.length ?? 0) > MAX_BATCHED_URL_LENGTH;
    if (isFull || this.#batchTimer === undefined) this.#flushBatch();
  }

  #flushBatch() {
    this.#batchTimer = void clearTimeout(this.#batchTimer);
    if (this.#batch.length === 0) return;
    this.#batchTimer = setTimeout(() => this.#flushBatch(), MAX_BATCH_DELAY_MS);
    try {
      this.#port?.postMessage(this.#batch.splice(0));
    } catch (error) {
      this.#handleLoss(String(error));
    }
  }

  /** @param {Check} check */
  submitCheck(check) {
    if (this.#silenceRefusal && !check.onUpdate) return this.#finishCheck(check, this.#silenceRefusal);
    this.#queue.addCheck(check);
    this.#sendChecks();
  }

  #sendChecks() {
    for (let check; (check = this.#queue.takeCheck());) {
      const id = this.#nextId++;
      check.isOverdue = false;
      this.#checks.set(id, check);
      this.#heartbeatTimer ??= setInterval(() => this.#sendHeartbeat(), HEARTBEAT_INTERVAL_MS);
      this.#postMessage({ id, url: check.url, caller: check.caller });
    }
  }

  /** Also cancels the checks that wait behind a cancelled one of their tab. @param {(check: Check) => boolean} isCancelled */
  cancelChecks(isCancelled) {
    const getKey = (/** @type {Check} */ { tabId, caller }) => `${tabId} ${caller}`;
    const cancelledKeys = new Set(this.#listChecks().filter(isCancelled).map(getKey));
    for (const check of this.#queue.removeChecks((check) => cancelledKeys.has(getKey(check)))) {
      this.#finishCheck(check, { status: "refused", code: "cancelled" });
    }
    for (const [id, check] of this.#checks) {
      if (!isCancelled(check)) continue;
      // Each check is cancelled once, however long its result takes.
      check.tabId = undefined;
      this.#postMessage({ command: "cancel", id });
    }
    this.#sendChecks();
  }

  /** The relay times the response, since a page can starve the browser. */
  #sendHeartbeat() {
    if (this.#checks.size === 0) return void (this.#heartbeatTimer = void clearInterval(this.#heartbeatTimer));
    if (this.#isHeartbeatUnanswered) return;
    this.#isHeartbeatUnanswered = true;
    this.requestStatus();
  }

  /** @param {AgentStatus} status */
  #handleStatus(status) {
    this.#isHeartbeatUnanswered = false;
    this.#reportStatus((this.#status = status));
    this.#checks.forEach((check, id) => this.#reportTimeout(id, check));
  }

  /** Only the agent's `waiting`, which states that the URL is not suspected, starts the timeout. @param {number} id @param {Check} check */
  #startTimeout(id, check) {
    const handleTimeout = () => {
      if (!this.#checks.has(id)) return;
      check.isOverdue = true;
      this.#reportTimeout(id, check);
    };
    setTimeout(handleTimeout, OUTAGE_TIMEOUT_MS);
  }

  /** Releases the request of an overdue check during an outage. A check with `onUpdate` continues. @param {number} id @param {Check} check */
  #reportTimeout(id, check) {
    const { protection } = this.#status;
    if (!check.isOverdue || check.verdict || protection.state === "protected") return;
    const refusal = { ...createRefusal("outage", protection.cause), protection };
    if (check.onUpdate) {
      check.isOverdue = false;
      return check.onUpdate({ ...refusal, isPending: true });
    }
    check.resolve(refusal);
    // Its lookups would fill the agent's cache, but the unsent checks would wait for them.
    if (this.#queue.hasChecks()) this.#postMessage({ command: "cancel", id });
  }

  /** A check with `onUpdate` stays pending, and continues if the agent resumes. @param {string} cause */
  #handleSilence(cause) {
    const refusal = (this.#silenceRefusal = createRefusal("agent_timeout", cause));
    this.#reportStatus(UNAVAILABLE_STATUS);
    for (const check of this.#listChecks()) {
      const { verdict, onUpdate } = check;
      if (verdict?.status === "listed") continue;
      if (!onUpdate) this.#finishCheck(check, refusal);
      else onUpdate({ ...getSuspicion(verdict), ...refusal, isPending: true });
    }
    this.#queue.removeChecks(({ onUpdate }) => !onUpdate);
  }

  #listChecks() {
    return [...this.#checks.values(), ...this.#queue.listChecks()];
  }

  /** @param {AgentEvent} event */
  #handleEvent(event) {
    if (event.event === "connected") return void (this.#isConnected = true);
    if (event.event === "silence") return this.#handleSilence(event.message);
    if (event.event === "error") return this.#handleLoss(event.message);
    this.#silenceRefusal = undefined;
    if (event.event === "hello") return void (this.#lookupTimeMs = event.lookup_time_ms);
    if (event.event === "status") return this.#handleStatus(event);
    const check = this.#checks.get(event.id);
    if (!check) return;
    if (event.event === "result") return this.#handleResult(event.id, check, event);
    if (event.event === "waiting") return this.#startTimeout(event.id, check);
    if (check.verdict?.status === "listed") return;
    const { version, expression, threat_type, filter_matches } = event;
    if (expression && threat_type) {
      check.verdict = { status: "listed", version, matches: [{ expression, threat_type }] };
      check.resolve(check.verdict);
    } else {
      const lookup = { endTimeMs: Date.now() + this.#lookupTimeMs, durationMs: this.#lookupTimeMs };
      check.verdict = { status: "suspected", threat_type, filter_matches, lookup, isPending: true };
    }
    check.onUpdate?.(check.verdict);
  }

  /** @param {number} id @param {Check} check @param {Verdict} result */
  #handleResult(id, check, result) {
    this.#checks.delete(id);
    recordMatches(result);
    const hasOverflowed = result.code === "queue_full" && this.#status.protection.state === "protected";
    if (this.#queue.releaseCheck(check, hasOverflowed)) this.#finishCheck(check, result);
    this.#sendChecks();
  }

  /** @param {Check} check @param {Verdict} result */
  #finishCheck({ verdict, resolve, onUpdate }, result) {
    // A verified decision is final, and the result only adds its detail.
    if (verdict?.status === "listed") return void (result.status === "listed" && onUpdate?.(result));
    resolve({ ...getSuspicion(verdict), ...result, protection: this.#status.protection });
  }

  /** Without a relay or a socket no agent is running, which no page can cause. @param {string} cause */
  #handleLoss(cause) {
    const wasConnected = this.#isConnected;
    this.#port?.disconnect();
    [this.#batch, this.#isConnected, this.#isHeartbeatUnanswered] = [[], false, false];
    this.#port = this.#silenceRefusal = undefined;
    if (!wasConnected && this.#hostErrors.push(cause) < HOST_NAMES.length) return this.openPort();
    const [hostError] = this.#hostErrors.splice(0);
    this.#reportStatus((this.#status = UNAVAILABLE_STATUS));
    if (wasConnected) {
      clearTimeout(restartTimer);
      restartTimer = setTimeout(() => (restartTimer = undefined), RESTART_TIMEOUT_MS);
    } else if (restartTimer !== undefined && this.#checks.size > 0) return this.#scheduleRetry();
    const refusal = wasConnected
      ? createRefusal("connection_lost", cause)
      : createRefusal("agent_unavailable", hostError);
    this.#listChecks().forEach((check) => this.#finishCheck(check, refusal));
    this.#checks.clear();
    this.#queue = new CheckQueue();
  }

  #scheduleRetry() {
    this.#isRetryScheduled = true;
    setTimeout(() => {
      this.#isRetryScheduled = false;
      this.openPort();
    }, RESTART_POLL_INTERVAL_MS);
  }
}

// Navigations have their own connection, so that they wait behind no subresource.
const [navigationConnection, resourceConnection] = [new Connection(true), new Connection(false)];
const connections = [navigationConnection, resourceConnection];

/** @param {(check: Check) => boolean} isCancelled */
export const cancelChecks = (isCancelled) => connections.forEach((connection) => connection.cancelChecks(isCancelled));

/** An open port keeps the worker running, and so does each attempt to open one. */
export function connectAgent() {
  connections.forEach((connection) => connection.openPort());
  setTimeout(connectAgent, RECONNECT_INTERVAL_MS);
}

/**
 * Returns the verdict for `url`. Every failure is a refusal.
 * @param {string} url @param {Caller} caller
 * @param {Check["onUpdate"]} onUpdate Called with each pending verdict, at a verified decision, and with that one's record.
 * @param {number} [tabId] That of the held request, for `cancelChecks`.
 * @returns {Promise<Verdict>}
 */
export function checkUrl(url, { name, isNavigation }, onUpdate = undefined, tabId = undefined) {
  // A URL that is cut here still exceeds the limit.
  url = url.replace(/^ws/, "http").slice(0, MAX_URL_LENGTH + 1);
  const connection = isNavigation ? navigationConnection : resourceConnection;
  return new Promise((resolve) => connection.submitCheck({ url, caller: name, tabId, resolve, onUpdate }));
}

/** @returns {Promise<AgentStatus>} */
export function fetchStatus() {
  const { promise, resolve } = Promise.withResolvers();
  statusListeners.add(resolve);
  setTimeout(resolve, 2 * HEARTBEAT_INTERVAL_MS, UNAVAILABLE_STATUS);
  navigationConnection.requestStatus();
  return promise.finally(() => statusListeners.delete(resolve));
}
