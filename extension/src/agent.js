// The connection to the local agent, through its native messaging host.

const HOST_NAME = "org.blindlist.agent";
/** How much longer than its own check timeout the agent may be silent. */
const RESPONSE_MARGIN_MS = 2000;
/** The agent refuses a longer URL. */
const MAX_URL_LENGTH = 2 * 1024 * 1024;
/** Half the backlog at which the agent stops reading, so that pages cannot delay a check until it times out. */
const MAX_PAGE_BACKLOG = { checkCount: 512, size: 8 * 1024 * 1024 };
/** The caller of navigations by the user, the browser and extensions. */
export const BROWSER_CALLER = "#browser";

/** @typedef {{ resolve: (verdict: Verdict) => void, onSuspected: () => void, suspected: boolean, start: number, size: number }} Check */

class Connection {
  /** @type {Map<number, Check>} In order of submission. */
  #checks = new Map();
  #nextId = 0;
  #timeoutMs = RESPONSE_MARGIN_MS;
  #port = chrome.runtime.connectNative(HOST_NAME);
  #timer = setInterval(() => this.#expireChecks(), RESPONSE_MARGIN_MS / 4);
  isClosed = false;

  constructor() {
    this.#port.onMessage.addListener((event) => this.#handleEvent(event));
    this.#port.onDisconnect.addListener(() => this.#close(chrome.runtime.lastError?.message ?? "the port closed"));
  }

  /** @param {string} url @param {string} caller @param {() => void} onSuspected @returns {Promise<Verdict>} */
  submitCheck(url, caller, onSuspected) {
    return new Promise((resolve) => {
      const id = this.#nextId++;
      // The fragment is not part of any expression, and a URL that is cut here still exceeds the limit.
      const request = { id, url: url.split("#", 1)[0].slice(0, MAX_URL_LENGTH + 1), caller };
      const size = JSON.stringify(request).length;
      if (caller !== BROWSER_CALLER && !this.#hasPageCapacity(size)) {
        return resolve({ status: "refused", reason: "queue_full: too many checks by pages are unanswered" });
      }
      this.#checks.set(id, { resolve, onSuspected, suspected: false, start: performance.now(), size });
      try {
        this.#port.postMessage(request);
      } catch (error) {
        this.#close(String(error));
      }
    });
  }

  /** @param {number} size */
  #hasPageCapacity(size) {
    const totalSize = [...this.#checks.values()].reduce((sum, check) => sum + check.size, size);
    return this.#checks.size < MAX_PAGE_BACKLOG.checkCount && totalSize <= MAX_PAGE_BACKLOG.size;
  }

  /** @param {AgentEvent} event */
  #handleEvent(event) {
    if (event.event === "hello") {
      this.#timeoutMs = event.check_timeout_ms + RESPONSE_MARGIN_MS;
      return;
    }
    if (event.event === "error") return this.#close(event.message);
    const check = this.#checks.get(event.id);
    if (!check) return;
    if (event.event === "suspected") {
      if (!check.suspected) check.onSuspected();
      check.suspected = true;
    } else {
      this.#checks.delete(event.id);
      const { status, version, matches, reason, suspected } = event;
      check.resolve({ status, version, matches, reason, suspected });
    }
  }

  #expireChecks() {
    const [oldest] = this.#checks.values();
    if (oldest && performance.now() - oldest.start > this.#timeoutMs) {
      this.#close(`the agent did not respond within ${this.#timeoutMs} ms`);
    }
  }

  /** @param {string} cause */
  #close(cause) {
    this.isClosed = true;
    clearInterval(this.#timer);
    this.#port.disconnect();
    for (const { resolve, suspected } of this.#checks.values()) {
      resolve({ status: "refused", reason: `agent_unavailable: ${cause}`, suspected });
    }
    this.#checks.clear();
  }
}

// Opened ahead of the first check. An open port also keeps the service worker running.
let connection = new Connection();

/**
 * Returns the final verdict for `url`. Every failure is a refusal.
 * @param {string} url
 * @param {string} caller A host name, which the relay reduces to its site, or a name that starts with "#".
 * @param {() => void} onSuspected Called first if the prefilter matches.
 */
export function checkUrl(url, caller, onSuspected = () => {}) {
  if (connection.isClosed) connection = new Connection();
  return connection.submitCheck(url, caller, onSuspected);
}
