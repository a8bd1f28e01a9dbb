// The worker's side of the warning page. Any page can open that one, so its URL has only a random key.

import { checkUrl } from "./agent.js";
import { addException } from "./policy.js";
import { RecentMap } from "./recent-map.js";

export const WARNING_URL = chrome.runtime.getURL("src/warning.html");
export const IS_FIREFOX = WARNING_URL.startsWith("moz-extension:");

const CONNECTION_TIMEOUT_MS = 500;

/** @type {Map<string, Warning>} By key. */
const warnings = new RecentMap(128);
/** @type {Map<number, Warning>} The warning that has a tab of its own, by the ID of the tab that it concerns. */
const separateWarnings = new Map();

/** @param {number} tabId */
export const findTab = (tabId) =>
  tabId < 0 ? Promise.resolve(undefined) : chrome.tabs.get(tabId).catch(() => undefined);

/** Chromium shows no page of this extension in a private window. @param {chrome.tabs.Tab} tab */
export const canShowWarning = (tab) => IS_FIREFOX || !tab.incognito;

/** Opens `url` in front of `tab`. @param {string} url @param {chrome.tabs.Tab | undefined} tab @param {boolean} isPrivate */
async function openAdjacentTab(url, tab, isPrivate) {
  if (tab && canShowWarning(tab) && (await chrome.windows.get(tab.windowId)).type === "normal") {
    const { id, windowId, index, active } = tab;
    return chrome.tabs.create({ url, windowId, index: index + 1, active, openerTabId: id });
  }
  return (await chrome.windows.create({ url, incognito: IS_FIREFOX && isPrivate }))?.tabs?.[0];
}

/** The warning about one URL in one tab. It shows nothing until `openSeparateTab` or `getPageUrl` is called. */
export class Warning {
  #key = crypto.randomUUID();
  /** @type {Set<chrome.runtime.Port>} */
  #ports = new Set();
  /** @type {Promise<chrome.tabs.Tab | void> | undefined} */
  #separateTab;
  /** @type {PromiseWithResolvers<Verdict>} Resolved if the user does not wait for the verdict. */
  #choice = Promise.withResolvers();
  #isAborted = false;
  /** Whether the warning page has run in the tab that it concerns. */
  hasRunInPlace = false;
  /** Whether that tab is being closed, so that a warning page in it cannot replace the separate one. */
  isTabClosing = false;

  /** @param {number} tabId @param {Omit<WarningState, "verdict">} state */
  constructor(tabId, state) {
    this.tabId = tabId;
    /** @type {WarningState} */
    this.state = { ...state, verdict: { status: "not_listed" } };
  }

  /**
   * Returns the final verdict, or a pending one that the user has accepted or left.
   * @param {Caller} caller @param {(verdict: Verdict) => void} onPending
   */
  async waitForVerdict(caller, onPending) {
    let isDecided = false;
    const onUpdate = (/** @type {Verdict} */ verdict) => {
      if (isDecided && verdict.isPending) return;
      this.state.verdict = verdict;
      if (isDecided) this.#updatePages();
      else if (verdict.isPending) onPending(verdict);
    };
    const result = checkUrl(this.state.url, caller, onUpdate, this.state.followsDocument ? undefined : this.tabId);
    const verdict = await Promise.race([result, this.#choice.promise]);
    isDecided = true;
    if (this.state.verdict.status !== "listed") this.state.verdict = { ...verdict, isPending: false };
    return verdict;
  }

  stopWaiting() {
    this.#choice.resolve(this.state.verdict);
  }

  #updatePages() {
    this.#ports.forEach((port) => this.#sendState(port));
  }

  /** @param {chrome.runtime.Port} port */
  #sendState(port) {
    port.postMessage({ ...this.state, pageTabId: port.name.endsWith("&separate") ? this.tabId : undefined });
  }

  /** @param {chrome.runtime.Port} port */
  addPort(port) {
    this.#ports.add(port);
    this.hasRunInPlace ||= !port.name.endsWith("&separate");
    if (this.hasRunInPlace && !this.isTabClosing) this.closeSeparateTab();
    port.onDisconnect.addListener(() => this.#ports.delete(port));
    port.onMessage.addListener(async (/** @type {"proceed" | "leave"} */ choice) => {
      if (choice === "proceed") await addException(this.tabId, this.state.url, this.state.verdict);
      else this.state.isLeaving = true;
      this.stopWaiting();
    });
    this.#sendState(port);
  }

  getPageUrl() {
    warnings.set(this.#key, this);
    return `${WARNING_URL}?${this.#key}`;
  }

  /** A navigation of the tab itself would abort its held request. Each tab has at most one such warning. */
  openSeparateTab() {
    this.#updatePages();
    if (this.#separateTab || this.#isAborted) return this.#separateTab;
    separateWarnings.get(this.tabId)?.closeSeparateTab();
    separateWarnings.set(this.tabId, this);
    const url = `${this.getPageUrl()}&separate`;
    const openTab = (/** @type {chrome.tabs.Tab | undefined} */ tab) =>
      openAdjacentTab(url, tab, (this.state.isPrivate ||= Boolean(tab?.incognito)));
    return (this.#separateTab = findTab(this.tabId).then(openTab).catch(console.error));
  }

  /** The request has ended. */
  abortWarning() {
    this.#isAborted = true;
    this.closeSeparateTab();
  }

  closeSeparateTab() {
    if (separateWarnings.get(this.tabId) === this) separateWarnings.delete(this.tabId);
    void this.#separateTab?.then(async (openedTab) => {
      const { id, url, pendingUrl } = (await findTab(openedTab?.id ?? -1)) ?? {};
      // The user may have opened another page there.
      const isWarning = [WARNING_URL, "about:blank"].some((prefix) => (pendingUrl ?? url)?.startsWith(prefix));
      if (id !== undefined && isWarning) await chrome.tabs.remove(id).catch(() => {});
    });
    this.#separateTab = undefined;
  }
}

chrome.runtime.onConnect.addListener((port) => {
  const warning = warnings.get(port.name.split("&", 1)[0]);
  if (warning) warning.addPort(port);
  else port.disconnect();
});
// In a popup with an inherited sandbox, the warning page cannot run.
chrome.webNavigation.onCompleted.addListener(({ url }) => {
  const warning = url.startsWith(WARNING_URL) ? warnings.get(new URL(url).search.slice(1)) : undefined;
  if (warning) setTimeout(() => warning.hasRunInPlace || warning.openSeparateTab(), CONNECTION_TIMEOUT_MS);
});
chrome.tabs.onRemoved.addListener((tabId) => separateWarnings.delete(tabId));
// The next worker repeats the checks of a previous one, and opens its own tabs.
void chrome.tabs.query({}).then((tabs) => {
  for (const { id = -1, url = "" } of tabs) {
    const key = url.startsWith(WARNING_URL) && /\?(.*)&separate$/.exec(url)?.[1];
    if (key && !warnings.has(key)) void chrome.tabs.remove(id);
  }
});
