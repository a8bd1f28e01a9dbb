// Chromium tries an http:// link by HTTPS for 3 s, which include the hold, and then falls back to HTTP for that host.
// A fallback that a hold may have caused gets another attempt, whose 3 s start at its release.

import { isNavigation } from "./callers.js";
import { RecentMap } from "./recent-map.js";
import { IS_FIREFOX } from "./warnings.js";

/** A shorter hold leaves the server enough of Chromium's time. */
const MIN_DELAY_MS = 500;
const ATTEMPT_TIMEOUT_MS = 3000;
/** @type {chrome.webRequest.RequestFilter} */
const FILTER = { urls: ["http://*/*", "https://*/*"], types: ["main_frame"] };

/** @type {Map<number, string>} Each tab's latest navigation or redirect, before the browser has upgraded it. */
const requestedUrls = new RecentMap(256);
/** @type {Map<string, true>} The tabs and hosts whose upgrade was delayed. */
const delayedUpgrades = new RecentMap(256);
/**
 * The further attempts, by request ID. One has `timer` from its release until its outcome.
 * @type {Map<string, { tabId: number, httpUrl: string, caller: Caller, timer?: number, isReleased?: boolean }>}
 */
const attempts = new RecentMap(256);
/** @type {Map<number, { httpUrl: string, caller: Caller }>} The failed attempt whose HTTP request each tab sends next. */
const fallbacks = new RecentMap(256);

/** @param {number} tabId @param {string} url */
const getUpgradeKey = (tabId, url) => `${tabId} ${new URL(url).host}`;

/** Returns the URL of a navigation before the browser's upgrade. @param {RequestDetails} request */
export function getRequestedUrl({ tabId, url }) {
  const httpUrl = url.replace(/^https/, "http");
  return requestedUrls.get(tabId) === httpUrl ? httpUrl : url;
}

/** Returns `hold`, during which the navigation `request` waits. @template T @param {RequestDetails} request @param {Promise<T>} hold */
export function measureHold(request, hold) {
  if (IS_FIREFOX || getRequestedUrl(request) === request.url) return hold;
  const timer = setTimeout(() => delayedUpgrades.set(getUpgradeKey(request.tabId, request.url), true), MIN_DELAY_MS);
  return hold.finally(() => clearTimeout(timer));
}

/** Returns where to redirect a navigation that gets another attempt. @param {RequestDetails} request @param {Caller} caller */
export function startAttempt({ requestId, tabId, url, method }, caller) {
  const isFallback = url.startsWith("http:") && method === "GET" && !attempts.has(requestId);
  if (!isFallback || !delayedUpgrades.delete(getUpgradeKey(tabId, url))) return undefined;
  attempts.set(requestId, { tabId, httpUrl: url, caller });
  return url.replace(/^http/, "https");
}

/** Starts the timeout of `request` if that is an attempt. @param {RequestDetails} request */
export function releaseAttempt({ requestId }) {
  const attempt = attempts.get(requestId);
  if (!attempt || attempt.isReleased) return;
  attempt.isReleased = true;
  attempt.timer = setTimeout(() => endAttempt(requestId, true), ATTEMPT_TIMEOUT_MS);
}

/** @param {string} requestId @param {boolean} hasFailed */
function endAttempt(requestId, hasFailed) {
  const attempt = attempts.get(requestId);
  if (attempt?.timer === undefined) return;
  attempt.timer = void clearTimeout(attempt.timer);
  if (!hasFailed) return;
  delayedUpgrades.delete(getUpgradeKey(attempt.tabId, attempt.httpUrl));
  fallbacks.set(attempt.tabId, attempt);
  void chrome.tabs.update(attempt.tabId, { url: attempt.httpUrl }).catch(() => {});
}

/** Returns the caller of the failed attempt that `request` replaces, which has its verdict. @param {RequestDetails} request */
export function takeFallbackCaller({ tabId, url }) {
  const fallback = fallbacks.get(tabId);
  return fallback?.httpUrl === url && fallbacks.delete(tabId) ? fallback.caller : undefined;
}

chrome.webNavigation.onBeforeNavigate.addListener(
  ({ tabId, frameId, url }) => frameId === 0 && requestedUrls.set(tabId, url),
);
// The upgrade is itself a redirect, to HTTPS.
chrome.webRequest.onBeforeRedirect.addListener((request) => {
  const { tabId, redirectUrl } = request;
  if (isNavigation(request) && redirectUrl.startsWith("http:")) requestedUrls.set(tabId, redirectUrl);
}, FILTER);
chrome.webRequest.onHeadersReceived.addListener(({ requestId }) => void endAttempt(requestId, false), FILTER);
chrome.webRequest.onErrorOccurred.addListener(
  ({ requestId, error }) => endAttempt(requestId, error !== "net::ERR_ABORTED"),
  FILTER,
);
