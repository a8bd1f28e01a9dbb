// Pauses the scripts and requests of a tab through the debugger API. Unlike blocking them, this loses nothing, so the
// page continues after a false match without a repeated request.

const PROTOCOL_VERSION = "1.3";
/** Runs in each new document, before its own content. */
const PAUSE_SCRIPT = `if (location.protocol !== "${location.protocol}") debugger`;
/** Its policy stops the requests of the timers that outlive the previous content. */
const INERT_DOCUMENT = `<meta http-equiv="Content-Security-Policy" content="default-src 'none'; form-action 'none'">`;
/** A page that shows a dialog answers no command. */
const CLEAR_TIMEOUT_MS = 1000;

/** @type {Map<number, PagePause>} Those that are attached, by tab ID. */
const attachedPauses = new Map();

export class PagePause {
  /** When the tab was paused, as `Date.now()`. */
  startTime = Infinity;
  /** @type {{ session: chrome.debugger.DebuggerSession, requestId?: string }[]} */
  heldRequests = [];
  #isRequested = false;
  /** Serializes the attachments and detachments. */
  #latestUpdate = Promise.resolve();
  #tabId;
  #onFailure;

  /** @param {number} tabId @param {() => void} onFailure Called if the tab should be paused and is not. */
  constructor(tabId, onFailure) {
    this.#tabId = tabId;
    this.#onFailure = onFailure;
  }

  /** Pauses or resumes the tab. A repeated call retries after a failure. @param {boolean} isRequested */
  setPaused(isRequested) {
    this.#isRequested = isRequested;
    this.#latestUpdate = this.#latestUpdate.then(() => this.#updateSession()).catch(() => this.#reportFailure());
    return this.#latestUpdate;
  }

  /** Empties a paused page and fails its requests, because the browser resumes a page as it unloads it. */
  async clearPage() {
    const tabId = this.#tabId;
    await this.#latestUpdate;
    if (!attachedPauses.has(tabId)) return;
    const clearDocument = async () => {
      const frameId = (await chrome.debugger.getTargets()).find((target) => target.tabId === tabId)?.id;
      await chrome.debugger.sendCommand({ tabId }, "Page.stopLoading");
      await chrome.debugger.sendCommand({ tabId }, "Page.setDocumentContent", { frameId, html: INERT_DOCUMENT });
    };
    const failures = this.heldRequests
      .splice(0)
      .map(({ session, requestId }) =>
        chrome.debugger.sendCommand(session, "Fetch.failRequest", { requestId, errorReason: "BlockedByClient" }),
      );
    const timeout = new Promise((resolve) => setTimeout(resolve, CLEAR_TIMEOUT_MS));
    await Promise.race([Promise.allSettled([clearDocument(), ...failures]), timeout]);
  }

  /** Handles the end of the session by the user or the browser. */
  handleDetachment() {
    attachedPauses.delete(this.#tabId);
    this.#reportFailure();
  }

  #reportFailure() {
    this.startTime = Infinity;
    if (this.#isRequested) this.#onFailure();
  }

  async #updateSession() {
    const tabId = this.#tabId;
    if (this.#isRequested === attachedPauses.has(tabId)) return;
    if (this.#isRequested) {
      await chrome.debugger.attach({ tabId }, PROTOCOL_VERSION);
      attachedPauses.set(tabId, this);
      this.heldRequests = [];
      const startTime = (this.startTime = Date.now());
      // Not awaited: the commands wait for a navigation in progress, and a detachment must not.
      pauseTarget({ tabId }, true).catch(() => this.startTime === startTime && this.#reportFailure());
    } else {
      attachedPauses.delete(tabId);
      this.startTime = Infinity;
      await chrome.debugger.detach({ tabId });
    }
  }
}

/** @param {chrome.debugger.DebuggerSession} session @param {boolean} hasDocuments False for a worker. */
function pauseTarget(session, hasDocuments) {
  /** @param {string} method @param {Record<string, unknown>} [parameters] */
  const sendCommand = (method, parameters) => chrome.debugger.sendCommand(session, method, parameters);
  const filter = [{ type: "iframe" }, { type: "worker" }, { type: "service_worker" }];
  return Promise.all([
    hasDocuments && sendCommand("Fetch.enable"),
    hasDocuments && sendCommand("Page.enable"),
    hasDocuments && sendCommand("Page.addScriptToEvaluateOnNewDocument", { source: PAUSE_SCRIPT }),
    sendCommand("Debugger.enable").then(() => sendCommand("Debugger.pause")),
    sendCommand("Target.setAutoAttach", { autoAttach: true, waitForDebuggerOnStart: true, flatten: true, filter }),
  ]);
}

chrome.debugger.onDetach.addListener(({ tabId = chrome.tabs.TAB_ID_NONE }) =>
  attachedPauses.get(tabId)?.handleDetachment(),
);

// Both commands fail only if their target or session has ended.
chrome.debugger.onEvent.addListener((session, method, parameters) => {
  const { sessionId, targetInfo, requestId, resourceType } = /** @type {DebuggerEventParameters} */ (parameters ?? {});
  if (method === "Target.attachedToTarget") {
    pauseTarget({ ...session, sessionId }, targetInfo?.type === "iframe").catch(() => {});
  } else if (method === "Fetch.requestPaused" && resourceType === "Document") {
    // A redirect or the user's own navigation continues. Its document is paused like any other.
    chrome.debugger.sendCommand(session, "Fetch.continueRequest", { requestId }).catch(() => {});
  } else if (method === "Fetch.requestPaused" && session.tabId !== undefined) {
    attachedPauses.get(session.tabId)?.heldRequests.push({ session, requestId });
  }
});
