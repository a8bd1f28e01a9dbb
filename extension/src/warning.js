// The warning page. The query is the key of its state in the worker.

import { getElement, renderVerdict, sendMessage } from "./view.js";

const PROGRESS_INTERVAL_MS = 250;
/** A history entry stores no longer URL. */
const MAX_STORED_URL_LENGTH = 65_536;

/** @type {WarningState | null} The copy in the history entry outlasts the worker and the browser. */
let state = history.state;
const port = chrome.runtime.connect({ name: location.search.slice(1) });
const isSeparate = location.search.endsWith("&separate");
const ownTabId = chrome.tabs.getCurrent().then((tab) => tab?.id ?? -1);
const isPending = () => isSeparate && Boolean(state?.verdict.isPending);

async function leaveWarning() {
  const stepCount = state?.followsDocument ? 2 : 1;
  if (isSeparate) await chrome.tabs.remove(await ownTabId);
  else if (history.length > stepCount) history.go(-stepCount);
  else location.replace("about:blank");
}

/** Requests the URL again, in the tab that the warning concerns if that is still open. @param {boolean} isAccepted */
async function openUrl(isAccepted) {
  if (!state) return;
  const { url, verdict, isSubmission, pageTabId = -1 } = state;
  const pageTab = pageTabId < 0 ? undefined : await chrome.tabs.get(pageTabId).catch(() => undefined);
  if (isAccepted) await sendMessage({ type: "accept", tabId: pageTab?.id ?? (await ownTabId), url, verdict });
  if (!isSubmission && !pageTab) return location.replace(url);
  if (pageTab) await (isSubmission ? chrome.tabs.goBack(pageTabId) : chrome.tabs.update(pageTabId, { url }));
  await leaveWarning();
}

/** After its end time, the lookup is queued behind others or repeated. */
function renderProgress() {
  if (!state?.verdict.lookup) return;
  const [progress, remainingMs] = [getElement("progress"), state.verdict.lookup.endTimeMs - Date.now()];
  if (remainingMs > 0) progress.setAttribute("value", String(1 - remainingMs / state.verdict.lookup.durationMs));
  else progress.removeAttribute("value");
  getElement("remaining-time").textContent =
    remainingMs > 0 ? `Up to ${Math.ceil(remainingMs / 1000)} s left` : "This is taking longer than usual";
}

/** @param {WarningState} state */
function renderState({ url, verdict, isSubmission }) {
  renderVerdict(verdict, url);
  renderProgress();
  getElement("retry").hidden = isPending();
  const returnsToForm = isSubmission && !isPending();
  getElement("proceed").textContent = returnsToForm
    ? "Allow this site and return to the form"
    : "Proceed at my own risk";
}

port.onMessage.addListener((/** @type {WarningState} */ nextState) => {
  // A later visit of this history entry stays.
  if (nextState.isLeaving && !state) void Promise.resolve().then(leaveWarning);
  renderState((state = nextState));
  // A separate warning can concern a private window.
  if (!isSeparate && state.url.length <= MAX_STORED_URL_LENGTH) history.replaceState(state, "");
});
port.onDisconnect.addListener(() => (document.body.dataset.status ??= "expired"));

getElement("back").addEventListener("click", () => (isPending() ? port.postMessage("leave") : leaveWarning()));
getElement("retry").addEventListener("click", () => openUrl(false));
getElement("proceed").addEventListener("click", () =>
  isPending() && state?.pageTabId !== -1 ? port.postMessage("proceed") : openUrl(true),
);
if (state) renderState(state);
setInterval(renderProgress, PROGRESS_INTERVAL_MS);
