// The warning page. It is not web-accessible, so only the service worker can have written its fragment.

import { getElement, renderVerdict, sendMessage } from "./view.js";

/** @type {Warning} */
const warning = JSON.parse(decodeURIComponent(location.hash.slice(1)));

async function openUrl() {
  await sendMessage({ type: "proceed", url: warning.url, verdict: warning.verdict });
  location.replace(warning.url);
}

async function repeatCheck() {
  warning.verdict = await sendMessage({ type: "check", url: warning.url, caller: warning.caller });
  if (warning.verdict.status === "not_listed") await openUrl();
  else renderVerdict(warning.verdict, warning.url);
}

// Not `history.back()`: the previous entry is the dangerous page if that committed before its verdict arrived.
getElement("back").addEventListener("click", async () => {
  await sendMessage({ type: "go_back" });
  location.replace(warning.previousUrl ?? "about:blank");
});
getElement("proceed").addEventListener("click", openUrl);
getElement("retry").addEventListener("click", repeatCheck);

renderVerdict(warning.verdict, warning.url);
// With the same caller, this check shares the lookups of the one that raised the suspicion.
if (warning.verdict.status === "suspected") void repeatCheck();
