// The warning page. It is not web-accessible, so only the service worker can have written its fragment.

import { getElement, renderVerdict, sendMessage } from "./view.js";

const PROGRESS_INTERVAL_MS = 250;

/** @type {Warning} */
const warning = JSON.parse(decodeURIComponent(location.hash.slice(1)));
const { isSubmission, pageTabId: tabId, longUrlId, previousUrl = "about:blank" } = warning;
/** @type {string | undefined} A prefix of the URL must be neither checked nor opened. */
const url = longUrlId ? await sendMessage({ type: "get_long_url", longUrlId }) : warning.url;

/** Leaves the warning for `url`. A separate tab closes instead. @param {string} url */
function leaveWarning(url) {
  if (tabId === undefined) location.replace(url);
  else window.close();
}

/** @param {string} url */
async function acceptUrl(url) {
  await sendMessage({ type: "proceed", url, verdict: warning.verdict, tabId });
  leaveWarning(isSubmission ? previousUrl : url);
}

/** @param {string} url */
async function repeatCheck(url) {
  warning.verdict = await sendMessage({ type: "check", url, caller: warning.caller });
  if (warning.verdict.status === "not_listed") await acceptUrl(url);
  else renderVerdict(warning.verdict, url);
  if (warning.verdict.status === "listed" && tabId !== undefined) {
    await sendMessage({ type: "replace_page", warning, tabId });
  }
}

/** After `lookupTimeMs` the lookup is queued behind others or repeated, and its end is unknown. @param {number} lookupTimeMs */
function renderProgress(lookupTimeMs) {
  const [progress, remainingMs] = [getElement("progress"), warning.startTime + lookupTimeMs - Date.now()];
  if (remainingMs > 0) progress.setAttribute("value", String(1 - remainingMs / lookupTimeMs));
  else progress.removeAttribute("value");
  getElement("remaining-time").textContent =
    remainingMs > 0 ? `Up to ${Math.ceil(remainingMs / 1000)} s left` : "This is taking longer than usual";
}

// Not `history.back()`: the previous entry is the dangerous page if that committed before its verdict arrived.
getElement("back").addEventListener("click", async () => {
  // A covered page could cancel an ordinary navigation, so a warning replaces it first.
  const isClosing =
    tabId !== undefined &&
    (await sendMessage({ type: "replace_page", warning: { ...warning, isLeaving: true }, tabId }));
  if (!isClosing) leaveWarning(previousUrl);
});
if (warning.isLeaving) leaveWarning(previousUrl);
// The page that could not be paused precedes the extension's entries. The history uses the cache, and repeats no submission.
if (warning.verdict.status === "not_listed") history.go(-1 - (navigation.currentEntry?.index ?? 0));

renderVerdict(warning.verdict, warning.url);
if (isSubmission && tabId === undefined) getElement("proceed").textContent = "Allow this site and return to the form";
const { lookupTimeMs } = warning.verdict;
if (lookupTimeMs) {
  getElement("proceed").textContent = "Continue without waiting";
  renderProgress(lookupTimeMs);
  setInterval(renderProgress, PROGRESS_INTERVAL_MS, lookupTimeMs);
}
if (url) {
  getElement("proceed").addEventListener("click", () => acceptUrl(url));
  getElement("retry").addEventListener("click", () => repeatCheck(url));
  // The check of a restored tab has ended with the previous session.
  if (warning.verdict.status === "suspected" && !(await sendMessage({ type: "is_cover" }))) await repeatCheck(url);
} else {
  getElement("proceed").remove();
  getElement("retry").remove();
}
