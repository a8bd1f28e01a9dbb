// Holds each request until its verdict. Chromium allows that only to an extension that a policy has installed.

import { cancelChecks, checkUrl } from "./agent.js";
import { UNKNOWN_SOURCE_PREFIX, getCaller, hostsLoaded, isNavigation } from "./callers.js";
import { hasException, isBlocked, policyLoaded } from "./policy.js";
import { RecentMap } from "./recent-map.js";
import { findUpgradeUrl, getRequestedUrl, isProbe, measureHold } from "./upgrades.js";
import { Warning, canShowWarning, findTab } from "./warnings.js";

const urls = ["http://*/*", "https://*/*", "ws://*/*", "wss://*/*"];
/** @type {`${chrome.webRequest.ResourceType}`[]} */
const DOCUMENT_TYPES = ["main_frame", "sub_frame", "object"];
const stateLoaded = Promise.all([policyLoaded, hostsLoaded]);

/**
 * The recently released navigations and prefilter matches, by URL. A later check with that caller uses its cache.
 * An entry `isNew` until the first download from its URL.
 * @type {Map<string, { caller: Caller, isAccepted?: boolean, isNew?: boolean }>}
 */
export const releases = new RecentMap(256);
/** @type {Map<string, string>} The URLs of the document requests that this worker has released, by request ID. */
const releasedRequests = new RecentMap(256);
/** @type {Map<string, Warning>} Those of the held navigations, by request ID. */
const heldNavigations = new Map();
/** @type {Map<number, number>} The tab that has opened each tab without a document. */
const sourceTabIds = new RecentMap(256);

/** @param {RequestDetails} request @param {Caller} caller @param {Verdict} [verdict] Absent after "Proceed". */
function releaseRequest(request, caller, verdict) {
  const { requestId, type, tabId, url } = request;
  if (DOCUMENT_TYPES.includes(type)) releasedRequests.set(requestId, url);
  const isAccepted = hasException(tabId, url);
  if (caller.isNavigation || isAccepted || verdict?.filter_matches)
    releases.set(url, { caller, isAccepted, isNew: true });
  return {};
}

/** @param {RequestDetails} request @param {boolean} canRedirect @returns {Promise<chrome.webRequest.BlockingResponse>} */
async function decideRequest(request, canRedirect) {
  await stateLoaded;
  const { requestId, tabId, url, method } = request;
  if (isProbe(request)) return {};
  const caller = getCaller(request, isNavigation(request));
  const upgradeOrRelease = async (/** @type {Verdict | undefined} */ verdict = undefined) => {
    const redirectUrl = caller.isNavigation && canRedirect && (await findUpgradeUrl(request));
    return redirectUrl ? { redirectUrl } : releaseRequest(request, caller, verdict);
  };
  if (hasException(tabId, url)) return upgradeOrRelease();
  if (!caller.isNavigation) {
    const verdict = await checkUrl(url, caller, undefined, tabId);
    return isBlocked(verdict, tabId, url, false) ? { cancel: true } : releaseRequest(request, caller, verdict);
  }
  // Each of these navigations has its own caller, and replaces the tab's previous one.
  if (caller.name.startsWith(UNKNOWN_SOURCE_PREFIX))
    cancelChecks((check) => check.tabId === tabId && check.caller.startsWith(UNKNOWN_SOURCE_PREFIX));
  const warning = new Warning(tabId, { url, isSubmission: method !== "GET" });
  heldNavigations.set(requestId, warning);
  const hold = warning.waitForVerdict(caller, (pendingVerdict) =>
    isBlocked(pendingVerdict, tabId, url, true) ? warning.openSeparateTab() : warning.stopWaiting(),
  );
  const verdict = await measureHold(request, hold);
  heldNavigations.delete(requestId);
  if (!isBlocked(verdict, tabId, url, true)) {
    warning.closeSeparateTab();
    return upgradeOrRelease(verdict);
  }
  // Only the original URL can fall back to HTTP after "Proceed".
  warning.state.url = getRequestedUrl(request);
  warning.state.sourceTabId = sourceTabIds.get(tabId);
  // A redirect cannot replace another page that the tab has opened meanwhile.
  const tab = canRedirect ? await findTab(tabId) : undefined;
  const isInPlace = tab && canShowWarning(tab);
  if (isInPlace || warning.state.isLeaving) warning.closeSeparateTab();
  else warning.openSeparateTab();
  return isInPlace ? { redirectUrl: warning.getPageUrl() } : { cancel: true };
}

/**
 * The browser sends a request whose listener rejects, so an exception must cancel it.
 * @param {RequestDetails} request @param {boolean} canRedirect @returns {any} The API's types lack the promise.
 */
function holdRequest(request, canRedirect) {
  return decideRequest(request, canRedirect).catch((error) => (console.error(error), { cancel: true }));
}

chrome.webRequest.onBeforeRequest.addListener((request) => holdRequest(request, true), { urls }, ["blocking"]);

// The browser releases the held requests of a worker that stops. This later event starts a new worker.
chrome.webRequest.onBeforeSendHeaders.addListener(
  (request) => (releasedRequests.get(request.requestId) === request.url ? {} : holdRequest(request, false)),
  { urls, types: DOCUMENT_TYPES },
  ["blocking"],
);

chrome.webRequest.onErrorOccurred.addListener(({ requestId }) => heldNavigations.get(requestId)?.abortWarning(), {
  urls,
  types: ["main_frame"],
});

/** One tab could otherwise visit many sites, and leave lookups in the queue share of each. @param {number} tabId */
function abortRequests(tabId) {
  sourceTabIds.delete(tabId);
  heldNavigations.forEach((warning) => warning.tabId === tabId && warning.abortWarning());
  cancelChecks((check) => check.tabId === tabId && check.verdict?.status === "suspected");
}

chrome.tabs.onRemoved.addListener(abortRequests);
// Firefox commits the initial empty document of a tab while its first request is held.
chrome.webNavigation.onCommitted.addListener(
  ({ tabId, frameId, url }) => frameId === 0 && url !== "about:blank" && abortRequests(tabId),
);
chrome.webNavigation.onCreatedNavigationTarget.addListener(({ tabId, sourceTabId }) =>
  sourceTabIds.set(tabId, sourceTabId),
);
