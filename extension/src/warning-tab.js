// The separate tab that covers a page whose verdict is not confirmed. The page stays in its own tab, so a false
// match cancels no request and repeats none.

import { getSeverity } from "./verdict.js";
import { createWarningUrl } from "./warning-url.js";

/** The browser refuses to change tabs while the mouse button that selected one is down. */
const ACTIVATION_RETRY_MS = 100;

/** @param {Error} error */
export function ignoreClosedTab(error) {
  if (!error.message.startsWith("No tab with id")) throw error;
}

/** Returns nothing for a closed tab and for `TAB_ID_NONE`. @param {number} tabId */
export async function findTab(tabId) {
  return tabId === chrome.tabs.TAB_ID_NONE ? undefined : chrome.tabs.get(tabId).catch(() => undefined);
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
  /** @type {chrome.windows.CreateData | undefined} Set while the page has left its popup window. */
  #popupBounds;
  #onChange;
  /** Serializes the changes of the tab. */
  #latestUpdate = Promise.resolve();

  /** @param {number} pageTabId @param {() => void} onChange Called when `warningCount` may have changed. */
  constructor(pageTabId, onChange) {
    this.#pageTabId = pageTabId;
    this.#onChange = onChange;
  }

  get warningCount() {
    return this.#warnings.size;
  }

  /** @param {string} url */
  getWarning(url) {
    return this.#warnings.get(url);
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
    chrome.tabs
      .update(this.#tabId, { active: true })
      .then((tab) => tab && chrome.windows.update(tab.windowId, { focused: true }))
      .catch(retryLater);
  }

  /** @param {number | undefined} tabId */
  static isOpen(tabId) {
    return tabId !== undefined && warningTabs.has(tabId);
  }

  /** Dismisses the warnings of the tab `tabId`, which the user has closed or uses for another page. @param {number} tabId */
  static releaseTab(tabId) {
    const warningTab = warningTabs.get(tabId);
    if (!warningTab) return;
    warningTabs.delete(tabId);
    warningTab.#warnings.clear();
    warningTab.#tabId = warningTab.#shownWarning = undefined;
    warningTab.#scheduleUpdate();
  }

  #scheduleUpdate() {
    this.#onChange();
    this.#latestUpdate = this.#latestUpdate
      .then(() => this.#updateTab().catch(ignoreClosedTab))
      .then(() => this.#restorePopup())
      .catch(console.error);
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
    const pageTab = await findTab(this.#pageTabId);
    const position = pageTab && { windowId: pageTab.windowId, index: pageTab.index + 1, active: pageTab.active };
    const { id = chrome.tabs.TAB_ID_NONE, windowId, active } = await chrome.tabs.create({ ...position, url });
    warningTabs.set((this.#tabId = id), this);
    if (active && windowId !== pageTab?.windowId) await chrome.windows.update(windowId, { focused: true });
    if (pageTab && windowId !== pageTab.windowId) await this.#hidePopup(pageTab.windowId, windowId);
  }

  /** A popup window takes no second tab, so its page moves behind the cover. @param {number} popupId @param {number} windowId */
  async #hidePopup(popupId, windowId) {
    const { left, top, width, height } = await chrome.windows.get(popupId);
    await chrome.tabs.move(this.#pageTabId, { windowId, index: -1 });
    this.#popupBounds = { left, top, width, height };
    this.activateTab();
  }

  async #restorePopup() {
    if (this.#warnings.size > 0) return;
    const [bounds, incognito] = [this.#popupBounds, chrome.extension.inIncognitoContext];
    this.#popupBounds = undefined;
    if (!bounds || !(await findTab(this.#pageTabId))) return;
    await chrome.windows.create({ ...bounds, tabId: this.#pageTabId, type: "popup", incognito });
  }

  /** @param {number} tabId */
  async #closeTab(tabId) {
    warningTabs.delete(tabId);
    this.#tabId = undefined;
    const { active } = await chrome.tabs.get(tabId);
    if (active && (await findTab(this.#pageTabId)))
      await chrome.tabs.update(this.#pageTabId, { active }).catch(ignoreClosedTab);
    await chrome.tabs.remove(tabId);
  }
}
