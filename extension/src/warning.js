// The warning page. It is not web-accessible, so only the service worker can have written its fragment.

import { getElement, renderVerdict, sendMessage } from "./view.js";

/** @type {Warning} */
const warning = JSON.parse(decodeURIComponent(location.hash.slice(1)));
const { isSubmission, submissionTabId: tabId, longUrlId, previousUrl = "about:blank" } = warning;
/** @type {string | undefined} A prefix of the URL must be neither checked nor opened. */
const url = longUrlId ? await sendMessage({ type: "get_long_url", longUrlId }) : warning.url;

/** Closes this separate tab. @param {number} tabId @param {string} [url] Replaces the page in the tab `tabId`. */
async function returnToTab(tabId, url) {
  const ownTab = await chrome.tabs.getCurrent();
  await chrome.tabs.update(tabId, { url, active: ownTab?.active || undefined });
  if (ownTab?.id) await chrome.tabs.remove(ownTab.id);
}

/** @param {string} url */
async function acceptUrl(url) {
  await sendMessage({ type: "proceed", url, verdict: warning.verdict, tabId });
  if (tabId !== undefined) await returnToTab(tabId);
  else location.replace(isSubmission ? previousUrl : url);
}

/** @param {string} url */
async function repeatCheck(url) {
  warning.verdict = await sendMessage({ type: "check", url, caller: warning.caller });
  if (warning.verdict.status === "not_listed") await acceptUrl(url);
  else renderVerdict(warning.verdict, url);
}

// Not `history.back()`: the previous entry is the dangerous page if that committed before its verdict arrived.
getElement("back").addEventListener("click", async () => {
  await sendMessage({ type: "go_back", tabId });
  if (tabId !== undefined) await returnToTab(tabId, previousUrl);
  else location.replace(previousUrl);
});

renderVerdict(warning.verdict, warning.url);
if (isSubmission && tabId === undefined) getElement("proceed").textContent = "Allow this site and return to the form";
if (url) {
  getElement("proceed").addEventListener("click", () => acceptUrl(url));
  getElement("retry").addEventListener("click", () => repeatCheck(url));
  // With the same caller, this check shares the lookups of the one that raised the suspicion.
  if (warning.verdict.status === "suspected") void repeatCheck(url);
} else {
  getElement("proceed").remove();
  getElement("retry").remove();
}
