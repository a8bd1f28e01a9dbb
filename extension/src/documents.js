// Checks the top-level documents that are open: those that no request has preceded, and those that are listed later.

import { statusListeners } from "./agent.js";
import { releases } from "./gate.js";
import { hasException, policyLoaded } from "./policy.js";
import { showVerdict } from "./toolbar.js";
import { Severity, getSeverity } from "./verdict.js";
import { WARNING_URL, Warning, canShowWarning, findTab } from "./warnings.js";

/** A page can delay its replacement indefinitely, as with dialogs. It is closed after this time. */
const REPLACEMENT_TIMEOUT_MS = 2000;
const DOCUMENT_FILTER = { url: [{ schemes: ["http", "https"] }] };
/** One caller for all tabs leaves the other queue shares to the user. */
const OPEN_TABS_CALLER = { name: "#tabs" };

/** @type {Map<number, string>} The latest same-document URL of each tab that has such a check in progress. */
const historyUrls = new Map();
/** @type {Map<number, Warning>} The warning that is replacing each tab's document. */
const replacements = new Map();
/** @type {Map<number, string>} The URL of each tab that the prefilter matches although it is not listed. */
const falseMatchUrls = new Map();
let checkedState = "";

/** Firefox's reader view loads its page without any request that an extension sees. @param {string} url */
const unwrapReaderUrl = (url) => (url.startsWith("about:reader?") && new URL(url).searchParams.get("url")) || url;

/** Returns the tab if it still shows the origin of `url`. @param {number} tabId @param {string} url */
async function findTabAtOrigin(tabId, url) {
  const tab = await findTab(tabId);
  // Firefox reports an empty document while the tab changes its process.
  return tab?.url && (tab.url === "about:blank" || new URL(unwrapReaderUrl(tab.url)).origin === new URL(url).origin)
    ? tab
    : undefined;
}

/** @param {chrome.tabs.Tab} tab @param {Warning} warning */
async function replaceDocument(tab, warning) {
  if (canShowWarning(tab)) {
    warning.closeSeparateTab();
    void chrome.tabs.update(warning.tabId, { url: warning.getPageUrl() }).catch(() => {});
    await new Promise((resolve) => setTimeout(resolve, REPLACEMENT_TIMEOUT_MS));
    const { url } = (await findTabAtOrigin(warning.tabId, warning.state.url)) ?? {};
    // The page's navigation can commit after the warning, and no check covers a `blob:` URL.
    if (!url || (replacements.get(warning.tabId) !== warning && !url.startsWith("blob:"))) return;
  }
  warning.isTabClosing = true;
  if (warning.state.isLeaving) warning.closeSeparateTab();
  else await warning.openSeparateTab();
  // Unlike the removal, this asks the page nothing. It can change the ID.
  const discardedTab = await chrome.tabs.discard(warning.tabId).catch(() => undefined);
  await chrome.tabs.remove(discardedTab?.id ?? warning.tabId).catch(() => {});
}

/** @param {number} tabId @param {string} url @param {Caller} caller */
async function checkDocument(tabId, url, caller) {
  await policyLoaded;
  const isFalseMatch = releases.get(url)?.isFalseMatch || falseMatchUrls.get(tabId) === url;
  const warning = new Warning(tabId, { url, followsDocument: true });
  const verdict = await warning.waitForVerdict(caller, (pendingVerdict) => {
    if (pendingVerdict.status === "suspected") {
      if (!isFalseMatch && !hasException(tabId, url)) void warning.openSeparateTab();
    } else if (pendingVerdict.suspected) warning.stopWaiting();
    // The agent is silent. No other event would repeat this check, so it continues.
    else void findTab(tabId).then((tab) => tab?.url === url && showVerdict(tabId, pendingVerdict));
  });
  const tab = await findTabAtOrigin(tabId, url);
  if (tab?.url === url) showVerdict(tabId, verdict);
  if (tab && verdict.status === "not_listed" && (verdict.suspected || isFalseMatch)) falseMatchUrls.set(tabId, url);
  // The replacement loses the user's input, so a refusal alone does not cause it.
  const isDangerous = isFalseMatch ? verdict.status === "listed" : getSeverity(verdict) === Severity.DANGEROUS;
  if (!tab || !isDangerous || hasException(tabId, url) || replacements.has(tabId)) return warning.closeSeparateTab();
  replacements.set(tabId, warning);
  await replaceDocument(tab, warning).finally(() => replacements.get(tabId) === warning && replacements.delete(tabId));
}

/** @param {string} url */
const getDocumentCaller = (url) => releases.get(url)?.caller ?? { name: new URL(url).hostname };

chrome.webNavigation.onCommitted.addListener(({ tabId, frameId, url }) => {
  if (frameId !== 0) return;
  if (url.startsWith(WARNING_URL)) replacements.delete(tabId);
  url = unwrapReaderUrl(url);
  if (/^https?:/.test(url)) void checkDocument(tabId, url, getDocumentCaller(url));
});

// In Chromium a site's service worker can forward a navigation. That request has no tab, so the gate only cancels it.
chrome.webNavigation.onErrorOccurred.addListener(({ tabId, frameId, url, error }) => {
  if (frameId === 0 && error === "net::ERR_FAILED") void checkDocument(tabId, url, getDocumentCaller(url));
}, DOCUMENT_FILTER);

/**
 * A page can change its URL faster than the agent answers, so only the latest one waits.
 * @param {{ tabId: number, frameId: number, url: string }} details
 */
async function checkChangedUrl({ tabId, frameId, url }) {
  if (frameId !== 0) return;
  const isChecking = historyUrls.has(tabId);
  historyUrls.set(tabId, url);
  if (isChecking) return;
  for (let checkedUrl; checkedUrl !== url; url = historyUrls.get(tabId) ?? url) {
    await checkDocument(tabId, (checkedUrl = url), getDocumentCaller(url)).catch(console.error);
  }
  historyUrls.delete(tabId);
}

chrome.webNavigation.onHistoryStateUpdated.addListener(checkChangedUrl, DOCUMENT_FILTER);
chrome.webNavigation.onReferenceFragmentUpdated.addListener(checkChangedUrl, DOCUMENT_FILTER);

chrome.tabs.onRemoved.addListener((tabId) => falseMatchUrls.delete(tabId));

// This also covers the start of the worker, and the end of an outage.
statusListeners.add(async ({ protection, version }) => {
  const state = `${protection.state} ${version}`;
  if (state === checkedState) return;
  checkedState = state;
  if (protection.state === "off") return;
  for (const { id, url } of await chrome.tabs.query({ url: ["http://*/*", "https://*/*"], discarded: false })) {
    if (id !== undefined && url) void checkDocument(id, url, OPEN_TABS_CALLER);
  }
});
