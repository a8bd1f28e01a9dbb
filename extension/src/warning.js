// The warning page. The query is the key of its state in the worker.

import { Severity, getSeverity } from "./verdict.js";
import { getElement, renderVerdict, sendMessage } from "./view.js";

const PROGRESS_INTERVAL_MS = 250;
/** The browser does not report that there is no entry to go back to. */
const TRAVERSAL_TIMEOUT_MS = 1000;
/** A history entry stores no longer URL. */
const MAX_STORED_URL_LENGTH = 65_536;

/** @type {WarningState | null} The copy in the history entry outlasts the worker and the browser. */
let state = history.state;
const port = chrome.runtime.connect({ name: location.search.slice(1) });
const isSeparate = location.search.endsWith("&separate");
const ownTab = chrome.tabs.getCurrent();
const ownTabId = ownTab.then((tab) => tab?.id ?? -1);
const isPending = () => isSeparate && Boolean(state?.verdict.isPending);

async function leaveWarning() {
  const [stepCount, openEmptyPage] = [state?.followsDocument ? 2 : 1, () => location.replace("about:blank")];
  if (isSeparate) return chrome.tabs.remove(await ownTabId);
  if (history.length <= stepCount) return openEmptyPage();
  history.go(-stepCount);
  // Only a new entry is the last one, for which the length is conclusive.
  if (/** @type {PerformanceNavigationTiming} */ (performance.getEntriesByType("navigation")[0])?.type === "navigate")
    return;
  const timer = setTimeout(openEmptyPage, TRAVERSAL_TIMEOUT_MS);
  addEventListener("beforeunload", () => clearTimeout(timer), { once: true });
}

/** @param {number} [tabId] */
const findTab = async (tabId = -1) => (tabId < 0 ? undefined : chrome.tabs.get(tabId).catch(() => undefined));

/** Requests the URL again, in the tab that the warning concerns if that is still open. @param {boolean} isAccepted */
async function openUrl(isAccepted) {
  if (!state) return;
  const { url, verdict, isSubmission, isPrivate } = state;
  /** @param {number} tabId */
  const acceptHost = (tabId, isForNextTab = false) =>
    isAccepted && sendMessage({ type: "accept", tabId, isForNextTab, url, verdict });
  let pageTabId = (await findTab(state.pageTabId))?.id;
  // The form has opened the page's tab, and opens another one at its next submission.
  const formTabId = isSubmission ? (await findTab(state.sourceTabId))?.id : undefined;
  if (formTabId !== undefined) {
    await acceptHost(formTabId, true);
    await chrome.tabs.update(formTabId, { active: true });
    if (pageTabId !== undefined) await chrome.tabs.remove(pageTabId);
    return chrome.tabs.remove(await ownTabId);
  }
  if (pageTabId === undefined && !isSubmission && isPrivate && !(await ownTab)?.incognito) {
    pageTabId = (await chrome.windows.create({ url: "about:blank", incognito: true }))?.tabs?.[0].id;
    if (pageTabId === undefined) return;
  }
  await acceptHost(pageTabId ?? (await ownTabId));
  if (pageTabId !== undefined)
    await (isSubmission ? chrome.tabs.goBack(pageTabId) : chrome.tabs.update(pageTabId, { url }));
  else if (!isSubmission) return location.replace(url);
  await leaveWarning();
}

/** Opens a dangerous URL only if it is no longer listed, since an outage would release its request. */
async function repeatCheck() {
  if (!state || getSeverity(state.verdict) !== Severity.DANGEROUS) return openUrl(false);
  const button = /** @type {HTMLButtonElement} */ (getElement("retry"));
  button.disabled = true;
  /** @type {Verdict} */
  const verdict = await sendMessage({ type: "check", url: state.url }).finally(() => (button.disabled = false));
  if (verdict.status === "not_listed") await openUrl(false);
  // The previous verdict may have the details that a verified decision lacks.
  else if (verdict.status === "listed" && state.verdict.status !== "listed") setState({ ...state, verdict });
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

/** @param {WarningState} nextState */
function setState(nextState) {
  renderState((state = nextState));
  // A separate warning can concern a private window. The next session has other tab IDs.
  if (!isSeparate && state.url.length <= MAX_STORED_URL_LENGTH)
    history.replaceState({ ...state, sourceTabId: undefined }, "");
}

port.onMessage.addListener((/** @type {WarningState} */ nextState) => {
  // A later visit of this history entry stays.
  if (nextState.isLeaving && !state) void Promise.resolve().then(leaveWarning);
  setState(nextState);
});
port.onDisconnect.addListener(() => (document.body.dataset.status ??= "expired"));

getElement("back").addEventListener("click", () => (isPending() ? port.postMessage("leave") : leaveWarning()));
getElement("retry").addEventListener("click", repeatCheck);
getElement("proceed").addEventListener("click", () =>
  isPending() && state?.pageTabId !== -1 ? port.postMessage("proceed") : openUrl(true),
);
if (state) renderState(state);
// The list may have changed since this history entry was first shown.
if (state && !state.isSubmission && getSeverity(state.verdict) === Severity.DANGEROUS) void repeatCheck();
setInterval(renderProgress, PROGRESS_INTERVAL_MS);
