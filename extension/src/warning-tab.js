// The separate tab that covers a page whose verdict is not confirmed. The page continues to load behind it, so a false
// match cancels no request and repeats none.

import { getSeverity } from "./verdict.js";
import { createWarningUrl } from "./warning-url.js";

/** The browser refuses to change tabs while the mouse button that selected one is down. */
const ACTIVATION_RETRY_MS = 100;

/** @param {Error} error */
export function ignoreClosedTab(error) {
  if (!error.message.startsWith("No tab with id")) throw error;
}

/** @type {Map<number, WarningTab>} The open ones, by their own tab ID. */
const warningTabs = new Map();

export class WarningTab {
  /** @type {Map<string, Warning>} By URL. The tab shows the first of the most severe, and closes if there is none. */
  #warnings = new Map();
  /** @type {Warning | undefined} */
  #shownWarning;
  /** @type {number | undefined} */
  #tabId;
  #pageTabId;
  /** Serializes the changes of the tab. */
  #latestUpdate = Promise.resolve();

  /** @param {number} pageTabId */
  constructor(pageTabId) {
    this.#pageTabId = pageTabId;
  }

  get warningCount() {
    return this.#warnings.size;
  }

  /** @param {Warning} warning */
  setWarning(warning) {
    if (this.#warnings.get(warning.url)?.verdict.status === warning.verdict.status) return;
    this.#warnings.set(warning.url, { ...warning, pageTabId: this.#pageTabId });
    this.#scheduleUpdate();
  }

  /** @param {(warning: Warning) => boolean} isResolved */
  removeWarnings(isResolved) {
    this.#warnings.forEach((warning, url) => isResolved(warning) && this.#warnings.delete(url));
    this.#scheduleUpdate();
  }

  /** Brings the tab to the front, if it is open. */
  activateTab() {
    if (this.#tabId === undefined || this.#warnings.size === 0) return;
    const retryLater = () => setTimeout(() => this.activateTab(), ACTIVATION_RETRY_MS);
    chrome.tabs.update(this.#tabId, { active: true }).catch(retryLater);
  }

  /** Dismisses the warnings of the tab `tabId`, which the user has closed or uses for another page. @param {number} tabId */
  static releaseTab(tabId) {
    const warningTab = warningTabs.get(tabId);
    if (!warningTab) return;
    warningTabs.delete(tabId);
    warningTab.#warnings.clear();
    warningTab.#tabId = warningTab.#shownWarning = undefined;
  }

  #scheduleUpdate() {
    this.#latestUpdate = this.#latestUpdate.then(() => this.#updateTab().catch(ignoreClosedTab)).catch(console.error);
  }

  async #updateTab() {
    const [warning] = [...this.#warnings.values()].sort((a, b) => getSeverity(b.verdict) - getSeverity(a.verdict));
    if (warning === this.#shownWarning) return;
    this.#shownWarning = warning;
    if (this.#tabId === undefined) await (warning && this.#openTab(createWarningUrl(warning)));
    else if (warning) await chrome.tabs.update(this.#tabId, { url: createWarningUrl(warning) });
    else await this.#closeTab(this.#tabId);
  }

  /** @param {string} url */
  async #openTab(url) {
    // A tab that was opened for a download closes by itself.
    const pageTab = await chrome.tabs.get(this.#pageTabId).catch(() => undefined);
    const position = pageTab && { windowId: pageTab.windowId, index: pageTab.index + 1, active: pageTab.active };
    const { id = chrome.tabs.TAB_ID_NONE, windowId, active } = await chrome.tabs.create({ ...position, url });
    warningTabs.set((this.#tabId = id), this);
    // A popup window takes no second tab.
    if (active && windowId !== pageTab?.windowId) await chrome.windows.update(windowId, { focused: true });
  }

  /** @param {number} tabId */
  async #closeTab(tabId) {
    warningTabs.delete(tabId);
    this.#tabId = undefined;
    const { active } = await chrome.tabs.get(tabId);
    if (active) await chrome.tabs.update(this.#pageTabId, { active }).catch(ignoreClosedTab);
    await chrome.tabs.remove(tabId);
  }
}
