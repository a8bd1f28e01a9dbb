// Checks the documents that are open: those that no request has preceded, and those that are listed later.

import { checkUrl, statusListeners } from "./agent.js";
import { getFrameCaller } from "./callers.js";
import { isFalseMatch } from "./false-matches.js";
import { releases } from "./gate.js";
import { hasException, policyLoaded } from "./policy.js";
import { showVerdict } from "./toolbar.js";
import { Severity, getSeverity } from "./verdict.js";
import { WARNING_URL, Warning, canShowWarning, findTab } from "./warnings.js";

/** A page can delay its replacement indefinitely, as with dialogs. It is discarded after this time. */
const REPLACEMENT_TIMEOUT_MS = 2000;
/** A slow browser misses that time too, so a discarded tab gets this long for its warning, and keeps its history. */
const DISCARDED_TAB_TIMEOUT_MS = 10_000;
const POLL_INTERVAL_MS = 200;
/** A frame can resist likewise. Its page is replaced after this time. */
const FRAME_REMOVAL_TIMEOUT_MS = 5000;
const DOCUMENT_FILTER = { url: [{ schemes: ["http", "https"] }] };
/** One caller for all tabs leaves the other queue shares to the user. */
const OPEN_TABS_CALLER = { name: "#tabs" };

/** @type {Map<string, string>} The latest same-document URL of each frame that has such a check in progress. */
const historyUrls = new Map();
/** @type {Map<number, Warning>} The warning that is replacing each tab's document. */
const replacements = new Map();
let checkedState = "";

/** @param {number} durationMs */
const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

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

/** @param {chrome.tabs.Tab} tab @param {string} pageUrl @param {Warning} warning */
async function replaceDocument(tab, pageUrl, warning) {
  if (canShowWarning(tab)) {
    warning.closeSeparateTab();
    void chrome.tabs.update(warning.tabId, { url: warning.getPageUrl() }).catch(() => {});
    await sleep(REPLACEMENT_TIMEOUT_MS);
    const { url } = (await findTabAtOrigin(warning.tabId, pageUrl)) ?? {};
    // The page's navigation can commit after the warning, and no check covers a `blob:` URL.
    if (!url || (replacements.get(warning.tabId) !== warning && !url.startsWith("blob:"))) return;
  }
  warning.isTabClosing = true;
  if (warning.state.isLeaving) warning.closeSeparateTab();
  else await warning.openSeparateTab();
  // Unlike the removal, this asks the page nothing. It can change the ID.
  const tabId = (await chrome.tabs.discard(warning.tabId).catch(() => undefined))?.id ?? warning.tabId;
  if (canShowWarning(tab) && (await findTab(tabId))?.discarded) {
    void chrome.tabs.update(tabId, { url: warning.getPageUrl() }).catch(() => {});
    for (const deadline = Date.now() + DISCARDED_TAB_TIMEOUT_MS; Date.now() < deadline; await sleep(POLL_INTERVAL_MS)) {
      const { url, status } = (await findTab(tabId)) ?? {};
      const hasWarning = url === warning.getPageUrl() && status === "complete" && warning.hasRunInPlace;
      if (hasWarning) return warning.closeSeparateTab();
    }
    // The user may have proceeded, or have opened another page there.
    if (hasException(tabId, warning.state.url) || !(await findTabAtOrigin(tabId, pageUrl))) return;
  }
  await chrome.tabs.remove(tabId).catch(() => {});
}

/** Does nothing while the tab has another replacement. @param {chrome.tabs.Tab} tab @param {string} pageUrl @param {Warning} warning */
async function startReplacement(tab, pageUrl, warning) {
  const { tabId } = warning;
  if (replacements.has(tabId)) return warning.closeSeparateTab();
  replacements.set(tabId, warning);
  await replaceDocument(tab, pageUrl, warning).finally(
    () => replacements.get(tabId) === warning && replacements.delete(tabId),
  );
}

/** A replacement loses the user's input, so a false match does not cause it even after a refusal. @param {Verdict} verdict */
const removeFalseMatch = (verdict) => (isFalseMatch(verdict) ? { ...verdict, suspected: false } : verdict);

/** @param {number} tabId @param {string} url @param {Verdict} verdict */
const isDangerous = (tabId, url, verdict) => getSeverity(verdict) === Severity.DANGEROUS && !hasException(tabId, url);

/** `onTimeout` is called if the verdict is late. @param {number} tabId @param {string} url @param {Caller} caller */
async function checkDocument(tabId, url, caller, onTimeout = () => {}) {
  await policyLoaded;
  const warning = new Warning(tabId, { url, followsDocument: true });
  const handlePending = (/** @type {Verdict} */ verdict) => {
    if (verdict.status === "suspected") {
      if (!isFalseMatch(verdict) && !hasException(tabId, url)) void warning.openSeparateTab();
    } else if (verdict.suspected) warning.stopWaiting();
    else {
      void findTab(tabId).then((tab) => tab?.url === url && showVerdict(tabId, verdict));
      onTimeout();
    }
  };
  const verdict = removeFalseMatch(
    await warning.waitForVerdict(caller, (verdict) => handlePending(removeFalseMatch(verdict))),
  );
  const tab = await findTabAtOrigin(tabId, url);
  if (tab?.url === url) showVerdict(tabId, verdict);
  if (tab && isDangerous(tabId, url, verdict)) await startReplacement(tab, url, warning);
  else warning.closeSeparateTab();
}

/** Returns the frame if it still shows the origin of `url`. @param {number} tabId @param {number} frameId @param {string} url */
async function findFrameAtOrigin(tabId, frameId, url) {
  const frame = await chrome.webNavigation.getFrame({ tabId, frameId }).catch(() => null);
  const isActive = frame && !frame.errorOccurred && (frame.documentLifecycle ?? "active") === "active";
  return isActive && new URL(frame.url).origin === new URL(url).origin ? frame : undefined;
}

/** Empties a listed frame. @param {number} tabId @param {number} frameId @param {string} url */
async function checkFrame(tabId, frameId, url, onTimeout = () => {}) {
  await policyLoaded;
  const onUpdate = (/** @type {Verdict} */ { status }) => void (status === "refused" && onTimeout());
  const verdict = removeFalseMatch(await checkUrl(url, getFrameCaller(tabId), onUpdate, tabId));
  const frame = isDangerous(tabId, url, verdict) && (await findFrameAtOrigin(tabId, frameId, url));
  if (!frame) return;
  const func = () => location.replace("about:blank");
  void chrome.scripting
    .executeScript({ target: { tabId, frameIds: [frameId] }, func, injectImmediately: true })
    .catch(() => {});
  await sleep(FRAME_REMOVAL_TIMEOUT_MS);
  const [tab, remainingFrame] = await Promise.all([findTab(tabId), findFrameAtOrigin(tabId, frameId, url)]);
  if (!tab?.url || !remainingFrame || remainingFrame.documentId !== frame.documentId) return;
  const warning = new Warning(tabId, { url, followsDocument: true });
  warning.state.verdict = verdict;
  await startReplacement(tab, tab.url, warning);
}

/** @param {string} url */
const getDocumentCaller = (url) => releases.get(url)?.caller ?? { name: new URL(url).hostname };

chrome.webNavigation.onCommitted.addListener(({ tabId, frameId, url }) => {
  // A timeout may have released the frame's request, or a cache has answered it.
  if (frameId !== 0) return void (/^https?:/.test(url) && checkFrame(tabId, frameId, url));
  if (url.startsWith(WARNING_URL)) replacements.delete(tabId);
  url = unwrapReaderUrl(url);
  if (/^https?:/.test(url)) void checkDocument(tabId, url, getDocumentCaller(url));
});

// In Chromium a site's service worker can forward a navigation. That request has no tab, so the gate only cancels it.
chrome.webNavigation.onErrorOccurred.addListener(({ tabId, frameId, url, error }) => {
  if (frameId === 0 && error === "net::ERR_FAILED") void checkDocument(tabId, url, getDocumentCaller(url));
}, DOCUMENT_FILTER);

/**
 * A page can change its URL faster than the agent answers, so only the latest one waits, until a verdict or a timeout.
 * @param {{ tabId: number, frameId: number, url: string }} details
 */
async function checkChangedUrl({ tabId, frameId, url }) {
  const key = `${tabId} ${frameId}`;
  const isChecking = historyUrls.has(key);
  historyUrls.set(key, url);
  if (isChecking) return;
  for (let checkedUrl; checkedUrl !== url; url = historyUrls.get(key) ?? url) {
    checkedUrl = url;
    const { promise: timeout, resolve } = /** @type {PromiseWithResolvers<void>} */ (Promise.withResolvers());
    const check =
      frameId === 0
        ? checkDocument(tabId, url, getDocumentCaller(url), resolve)
        : checkFrame(tabId, frameId, url, resolve);
    await Promise.race([check.catch(console.error), timeout]);
  }
  historyUrls.delete(key);
}

chrome.webNavigation.onHistoryStateUpdated.addListener(checkChangedUrl, DOCUMENT_FILTER);
chrome.webNavigation.onReferenceFragmentUpdated.addListener(checkChangedUrl, DOCUMENT_FILTER);

// This also covers the start of the worker, and the end of an outage.
statusListeners.add(async ({ protection, version, filter_version }) => {
  const state = `${protection.state} ${version} ${filter_version}`;
  if (state === checkedState) return;
  checkedState = state;
  if (protection.state === "off") return;
  for (const { id, url } of await chrome.tabs.query({ url: ["http://*/*", "https://*/*"], discarded: false })) {
    if (id !== undefined && url) void checkDocument(id, url, OPEN_TABS_CALLER);
  }
});
