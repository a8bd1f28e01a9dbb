// Chromium tries an http:// link by HTTPS for 3 s, which include the hold, and then falls back to HTTP for that host.
// A fallback that a hold may have caused is redirected to HTTPS if a probe gets a response, and otherwise continues.
// It must remain the page's request: `tabs.update` would count as the user's navigation, and send SameSite cookies.

import { isNavigation } from "./callers.js";
import { RecentMap } from "./recent-map.js";
import { IS_FIREFOX, findTab } from "./warnings.js";

/** A shorter hold leaves the server enough of Chromium's time. */
const MIN_DELAY_MS = 500;
const PROBE_TIMEOUT_MS = 3000;
/** @type {chrome.webRequest.RequestFilter} */
const FILTER = { urls: ["http://*/*", "https://*/*"], types: ["main_frame"] };

/** @type {Map<number, string>} Each tab's latest navigation or redirect, before the browser has upgraded it. */
const requestedUrls = new RecentMap(256);
/** @type {Map<string, string>} The tab and host of each request's latest upgrade, whose 3 s include later redirects. */
const upgradeKeys = new RecentMap(256);
/** @type {Map<string, true>} The tabs and hosts whose upgrade was delayed. */
const delayedUpgrades = new RecentMap(256);
/** @type {Map<string, true>} The IDs of the requests that have had a probe, since HTTPS can redirect back to HTTP. */
const probedRequests = new RecentMap(256);

/** @param {number} tabId @param {string} url */
const getUpgradeKey = (tabId, url) => `${tabId} ${new URL(url).host}`;

/** Returns the URL of a navigation before the browser's upgrade. @param {RequestDetails} request */
export function getRequestedUrl({ tabId, url }) {
  const httpUrl = url.replace(/^https/, "http");
  return requestedUrls.get(tabId) === httpUrl ? httpUrl : url;
}

/** Returns `hold`, during which the navigation `request` waits. @template T @param {RequestDetails} request @param {Promise<T>} hold */
export function measureHold(request, hold) {
  const { requestId, tabId, url } = request;
  if (!IS_FIREFOX && getRequestedUrl(request) !== url) upgradeKeys.set(requestId, getUpgradeKey(tabId, url));
  const upgradeKey = upgradeKeys.get(requestId);
  if (!upgradeKey) return hold;
  const timer = setTimeout(() => delayedUpgrades.set(upgradeKey, true), MIN_DELAY_MS);
  return hold.finally(() => clearTimeout(timer));
}

/** The worker sends no other request. @param {RequestDetails} request */
export const isProbe = ({ initiator, method }) => initiator === location.origin && method === "OPTIONS";

/** Servers run a link's action for HEAD too, but not for OPTIONS. @param {string} url */
function probeUrl(url) {
  const anonymousUrl = Object.assign(new URL(url), { username: "", password: "" });
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  return fetch(anonymousUrl, { method: "OPTIONS", credentials: "omit", redirect: "manual", signal }).then(
    () => true,
    () => false,
  );
}

/**
 * Returns the HTTPS URL to which `request` must be redirected, if any.
 * @param {RequestDetails} request A navigation that its check has released. That check does not depend on the scheme.
 */
export async function findUpgradeUrl({ requestId, tabId, url, method }) {
  const isFallback = url.startsWith("http:") && method === "GET" && !probedRequests.has(requestId);
  if (!isFallback || !delayedUpgrades.delete(getUpgradeKey(tabId, url))) return undefined;
  probedRequests.set(requestId, true);
  // The worker's requests use the normal profile, with its proxy, HSTS state and TLS sessions.
  const tab = await findTab(tabId);
  if (!tab || tab.incognito) return undefined;
  const httpsUrl = url.replace(/^http/, "https");
  return (await probeUrl(httpsUrl)) ? httpsUrl : undefined;
}

chrome.webNavigation.onBeforeNavigate.addListener(
  ({ tabId, frameId, url }) => frameId === 0 && requestedUrls.set(tabId, url),
);
// The upgrade is itself a redirect, to HTTPS.
chrome.webRequest.onBeforeRedirect.addListener((request) => {
  const { tabId, redirectUrl } = request;
  if (isNavigation(request) && redirectUrl.startsWith("http:")) requestedUrls.set(tabId, redirectUrl);
}, FILTER);
