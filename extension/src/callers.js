// Assigns each check to a caller, so that a site can neither starve another one nor probe its cache.

import { IS_FIREFOX } from "./warnings.js";

export const UNKNOWN_SOURCE_PREFIX = "#request-";

/** That of the user's own navigations. */
export const USER_CALLER = { name: "#browser", isNavigation: true };

/** @type {Map<number, string>} The host of each tab's top-level document. */
const topLevelHosts = new Map();

/** @param {string | undefined} url */
const findHost = (url) => (url && /^(blob:)?https?:/.test(url) ? new URL(new URL(url).origin).hostname : undefined);

/** @param {number} tabId @param {string | undefined} url */
function setTopLevelUrl(tabId, url) {
  const host = findHost(url);
  if (host) topLevelHosts.set(tabId, host);
}

/** `getCaller` needs this to have resolved. */
export const hostsLoaded = chrome.tabs
  .query({})
  .then((tabs) => tabs.forEach(({ id = -1, url }) => topLevelHosts.has(id) || setTopLevelUrl(id, url)), console.error);

chrome.webNavigation.onCommitted.addListener(({ tabId, frameId, url }) => frameId === 0 && setTopLevelUrl(tabId, url));
chrome.tabs.onRemoved.addListener((tabId) => topLevelHosts.delete(tabId));

/** Chromium also reports a prefetch as "main_frame", but with a `documentId`. @param {RequestDetails} request */
export function isNavigation({ type, tabId, documentId, documentLifecycle }) {
  return type === "main_frame" && tabId >= 0 && !documentId && documentLifecycle !== "prerender";
}

/**
 * Frames and workers get no caller of their own, since one page could then occupy all of the agent's.
 * @param {RequestDetails} request @param {boolean} isNavigation @returns {Caller}
 */
export function getCaller({ requestId, tabId, frameId, initiator, originUrl, documentUrl }, isNavigation) {
  const source = initiator ?? documentUrl ?? originUrl;
  const [sourceHost, tabHost] = [findHost(source), topLevelHosts.get(tabId)];
  // Firefox names no source for the user's navigation, nor for that of a sandboxed page.
  if (isNavigation && IS_FIREFOX && source === undefined)
    return { name: UNKNOWN_SOURCE_PREFIX + requestId, isNavigation };
  if (isNavigation) {
    const isByUser = source === undefined || /^(chrome|moz-extension)/.test(source);
    return isByUser ? USER_CALLER : { name: tabHost ?? sourceHost ?? "#opaque", isNavigation };
  }
  // The first requests of a document can precede the event of its commit.
  const isTopLevelSource = tabId < 0 ? [...topLevelHosts.values()].includes(sourceHost ?? "") : frameId === 0;
  return isTopLevelSource && sourceHost ? { name: sourceHost } : getFrameCaller(tabId);
}

/** @param {number} tabId @returns {Caller} */
export const getFrameCaller = (tabId) => ({ name: topLevelHosts.get(tabId) ?? "#background" });
