// The connection to the local agent, through its native messaging host.

const HOST_NAME = "org.blindlist.agent";
/** How much longer than its own check timeout the agent may be silent. */
const RESPONSE_MARGIN_MS = 2000;
/** The browser stops a service worker that has had no event or API call for 30 s. */
const KEEPALIVE_INTERVAL_MS = 20_000;
/** The agent refuses a longer URL. */
const MAX_URL_LENGTH = 2 * 1024 * 1024;
/** Half the backlog at which the agent stops reading, so that pages cannot delay a check until it times out. */
const MAX_PAGE_BACKLOG = { checkCount: 512, size: 8 * 1024 * 1024 };
/** The caller of navigations by the user, the browser and extensions. */
export const BROWSER_CALLER = "#browser";

/** @typedef {{ resolve: (verdict: Verdict) => void, onUpdate: (verdict: Verdict) => void, suspected: boolean, caller: string, isContended: boolean, start: number, size: number }} Check */

/** @type {AgentStatus} */
const UNAVAILABLE_STATUS = { protection: { state: "off", cause: "agent_unavailable" } };
/** @type {Set<(status: AgentStatus) => void>} Each is called at every change of the protection. */
export const statusListeners = new Set();

/** @param {string} code @param {string} explanation @returns {Verdict} */
export function createRefusal(code, explanation, suspected = false) {
  return { status: "refused", code, reason: `${code}: ${explanation}`, suspected };
}

/** @param {Map<number, Check>} checks @param {number} size That of a further check. */
function hasCapacity(checks, size) {
  const totalSize = [...checks.values()].reduce((sum, check) => sum + check.size, size);
  return checks.size < MAX_PAGE_BACKLOG.checkCount && totalSize <= MAX_PAGE_BACKLOG.size;
}

class Connection {
  /** @type {Map<number, Check>} In order of submission. */
  #checks = new Map();
  /** @type {Map<number, Check>} Refused for a timeout. Their answers still count, since a page can slow the browser. */
  #expiredChecks = new Map();
  #nextId = 0;
  #timeoutMs = RESPONSE_MARGIN_MS;
  #lookupTimeMs = 0;
  /** @type {Protection | undefined} */
  #protection;
  #port = chrome.runtime.connectNative(HOST_NAME);
  #timer = setInterval(() => this.#expireChecks(), RESPONSE_MARGIN_MS / 4);
  isClosed = false;

  constructor() {
    this.#port.onMessage.addListener((event) => this.#handleEvent(event));
    this.#port.onDisconnect.addListener(() => this.#close(chrome.runtime.lastError?.message ?? "the port closed"));
    this.requestStatus();
  }

  requestStatus() {
    this.#postMessage({ command: "watch_status" });
  }

  /** @param {object} message */
  #postMessage(message) {
    try {
      this.#port.postMessage(message);
    } catch (error) {
      this.#close(String(error));
    }
  }

  /** @param {string} url @param {string} caller @param {Check["onUpdate"]} onUpdate @returns {Promise<Verdict>} */
  submitCheck(url, caller, onUpdate) {
    return new Promise((resolve) => {
      const id = this.#nextId++;
      // The fragment is not part of any expression, and a URL that is cut here still exceeds the limit.
      const request = { id, url: url.split("#", 1)[0].slice(0, MAX_URL_LENGTH + 1), caller };
      const size = JSON.stringify(request).length;
      if (caller !== BROWSER_CALLER && !hasCapacity(this.#checks, size)) {
        return resolve(createRefusal("queue_full", "too many checks by pages are unanswered"));
      }
      let isContended = false;
      for (const other of this.#checks.values()) {
        isContended ||= other.caller !== BROWSER_CALLER;
        other.isContended ||= caller !== BROWSER_CALLER;
      }
      this.#checks.set(id, {
        resolve,
        onUpdate,
        suspected: false,
        caller,
        isContended,
        start: performance.now(),
        size,
      });
      this.#postMessage(request);
    });
  }

  /** @param {AgentEvent} event */
  #handleEvent(event) {
    if (event.event === "hello") {
      this.#timeoutMs = event.check_timeout_ms + RESPONSE_MARGIN_MS;
      this.#lookupTimeMs = event.lookup_time_ms;
      return;
    }
    if (event.event === "status") {
      this.#protection = event.protection;
      return statusListeners.forEach((listener) => listener(event));
    }
    if (event.event === "error") return this.#close(event.message);
    const check = this.#checks.get(event.id) ?? this.#expiredChecks.get(event.id);
    if (!check) return;
    if (event.event === "suspected") {
      if (!check.suspected) check.onUpdate({ status: "suspected", lookupTimeMs: this.#lookupTimeMs });
      check.suspected = true;
    } else {
      const deliverVerdict = this.#checks.delete(event.id) ? check.resolve : check.onUpdate;
      if (this.#expiredChecks.delete(event.id) && this.#expiredChecks.size === 0) this.requestStatus();
      const { status, version, matches, code, reason, suspected } = event;
      const { isContended } = check;
      deliverVerdict({ status, version, matches, code, reason, suspected, isContended, protection: this.#protection });
    }
  }

  #expireChecks() {
    const [oldest] = this.#checks.values();
    if (!oldest || performance.now() - oldest.start <= this.#timeoutMs) return;
    const cause = `the agent did not respond within ${this.#timeoutMs} ms`;
    if (!hasCapacity(this.#expiredChecks, 0)) return this.#close(cause);
    this.#checks.forEach((check, id) => this.#expiredChecks.set(id, check));
    this.#refuseChecks(cause);
  }

  /** @param {string} cause */
  #close(cause) {
    this.isClosed = true;
    clearInterval(this.#timer);
    this.#port.disconnect();
    this.#refuseChecks(cause);
  }

  /** @param {string} cause */
  #refuseChecks(cause) {
    for (const { resolve, suspected } of this.#checks.values()) {
      resolve(createRefusal("agent_unavailable", cause, suspected));
    }
    this.#checks.clear();
    statusListeners.forEach((listener) => listener(UNAVAILABLE_STATUS));
  }
}

// Opened ahead of the first check. An open port also keeps the service worker running.
let connection = new Connection();
// A stop during an outage of the agent would lose the refused checks and their timers.
setInterval(() => connection.isClosed && chrome.runtime.getPlatformInfo(), KEEPALIVE_INTERVAL_MS);

/**
 * Returns the final verdict for `url`. Every failure is a refusal.
 * @param {string} url
 * @param {string} caller A host name, which the relay reduces to its site, or a name that starts with "#".
 * @param {Check["onUpdate"]} onUpdate Called first if the prefilter matches, and with any answer after a timeout.
 */
export function checkUrl(url, caller, onUpdate = () => {}) {
  return getConnection().submitCheck(url, caller, onUpdate);
}

/** @returns {Promise<AgentStatus>} */
export function fetchStatus() {
  const { promise, resolve } = Promise.withResolvers();
  statusListeners.add(resolve);
  setTimeout(resolve, RESPONSE_MARGIN_MS, UNAVAILABLE_STATUS);
  getConnection().requestStatus();
  return promise.finally(() => statusListeners.delete(resolve));
}

/**
 * Returns whether the path of a complete download has another file. Returns nothing if the host fails or is too old.
 * @param {chrome.downloads.DownloadItem} download @returns {Promise<boolean | undefined>}
 */
export async function queryFileReplacement({ filename, fileSize, startTime, endTime = "" }) {
  const file = {
    path: filename,
    size: fileSize,
    start_time_ms: Date.parse(startTime),
    end_time_ms: Date.parse(endTime),
  };
  const response = await chrome.runtime.sendNativeMessage(HOST_NAME, { download_file: file }).catch(() => undefined);
  return response?.is_replaced;
}

function getConnection() {
  if (connection.isClosed) connection = new Connection();
  return connection;
}
