// Which verdicts block a request, and the user's exceptions.

import { Severity, getSeverity } from "./verdict.js";

/** A page or its URL could cause these refusals at any time, or they do not say whether the prefilter matches. */
const INPUT_CODES = [
  "url_too_long",
  "invalid_url",
  "agent_timeout",
  "connection_lost",
  "cancelled",
  "stopped",
  "timeout",
];
/** A page can cause these too, but during an outage they apply to every URL. */
const LOAD_CODES = ["queue_full", "too_many_lookups"];

/** @type {Record<number | string, Record<string, number> | undefined>} The accepted severity, by tab and host. */
let exceptions = {};
let warnsOnRefusal = false;

/** Stands for the next tab that the tab `tabId` opens. @param {number} tabId */
export const getNextTabKey = (tabId) => `opened by ${tabId}`;

/** The other functions need this to have resolved. */
export const policyLoaded = Promise.all([
  chrome.storage.session.get("exceptions").then((stored) => (exceptions = { ...Object(stored.exceptions) })),
  chrome.storage.local.get("warnOnRefusal").then((stored) => (warnsOnRefusal = Boolean(stored.warnOnRefusal))),
]).catch(console.error);

chrome.storage.local.onChanged.addListener(({ warnOnRefusal }) => (warnsOnRefusal = Boolean(warnOnRefusal?.newValue)));
chrome.tabs.onRemoved.addListener(async (tabId) => {
  await policyLoaded;
  const keys = [tabId, getNextTabKey(tabId)].filter((key) => exceptions[key]);
  keys.forEach((key) => delete exceptions[key]);
  if (keys.length > 0) await chrome.storage.session.set({ exceptions });
});
chrome.webNavigation.onCreatedNavigationTarget.addListener(async ({ sourceTabId, tabId }) => {
  await policyLoaded;
  const key = getNextTabKey(sourceTabId);
  if (!exceptions[key]) return;
  exceptions[tabId] = exceptions[key];
  delete exceptions[key];
  await chrome.storage.session.set({ exceptions });
});

/** The scheme is ignored, since the browser may upgrade it. @param {string} url */
const getExceptionKey = (url) => `//${new URL(url).host}`;

/** Returns whether the user has accepted `severity` for the host of `url` in a tab. @param {number} tabId @param {string} url */
export function hasException(tabId, url, severity = Severity.DANGEROUS) {
  return (exceptions[tabId]?.[getExceptionKey(url)] ?? Severity.NONE) >= severity;
}

/** @param {number | string} tabKey A tab's ID, or a result of `getNextTabKey`. @param {string} url @param {Verdict} verdict */
export async function addException(tabKey, url, verdict) {
  await policyLoaded;
  (exceptions[tabKey] ??= {})[getExceptionKey(url)] = getSeverity(verdict);
  await chrome.storage.session.set({ exceptions });
}

/** @param {Verdict} verdict @param {number} tabId @param {string} url @param {boolean} isPage */
export function isBlocked(verdict, tabId, url, isPage) {
  const [severity, { code = "", protection }] = [getSeverity(verdict), verdict];
  if (severity === Severity.NONE || hasException(tabId, url, severity)) return false;
  if (severity === Severity.DANGEROUS || (isPage && warnsOnRefusal) || INPUT_CODES.includes(code)) return true;
  return LOAD_CODES.includes(code) && protection?.state === "protected";
}
