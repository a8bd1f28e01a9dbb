// Runs in every document before its own scripts, and reports the downloads that it starts: the browser names no tab for
// those without a request. A report is the name of a port, which arrives in order with the browser's own events.

/** Above the length that `download-source.js` compares. */
const MAX_REPORT_LENGTH = 1024;
/** Each report takes time of the browser's main thread, and a page can cause any number. */
const MAX_REPORTS_PER_SECOND = 20;

const isEmptyWindow = window === top && location.protocol === "about:";
/** A document with an opaque origin and an initial `about:blank` get no `navigate` event. */
const hasNavigateEvents = Boolean(navigation.currentEntry);
const isSandboxedPage = window === top && !isEmptyWindow && !hasNavigateEvents;

let intervalStart = 0;
let reportCount = 0;
/** Whether the window has had a name as it lost the focus or its visibility, as to a popup that can clear that name. */
let hadName = false;
/** @type {{ event: Event, link: HTMLAnchorElement }[]} The clicks on links, until their task has ended. */
const currentClicks = [];

/** @param {string} url Empty if the document can start a download without a further report. */
function reportDownload(url) {
  // A page can have any number of frames, so the limit of a frame applies to its lifetime.
  if (window === top && performance.now() > intervalStart + 1000) [intervalStart, reportCount] = [performance.now(), 0];
  if (++reportCount > MAX_REPORTS_PER_SECOND) return;
  const name = reportCount < MAX_REPORTS_PER_SECOND ? url.slice(0, MAX_REPORT_LENGTH) : "";
  // The ID is unset once the extension has been disabled or updated.
  if (chrome.runtime?.id) chrome.runtime.connect({ name }).disconnect();
}

/** Reports the document again, even if it has reached its limit. @param {Event} event */
function reportActivation({ isTrusted }) {
  if (!isTrusted) return;
  reportCount = Math.min(reportCount, MAX_REPORTS_PER_SECOND - 1);
  reportDownload("");
}

/** Reports a `url` that the page has chosen, unless it would pass for another kind of report. @param {string} url */
function reportUrl(url) {
  if (URL.canParse(url) && !url.startsWith("about:")) reportDownload(url);
}

/** @param {Event} event */
function findLink(event) {
  return event.composedPath().find((target) => target instanceof HTMLAnchorElement);
}

/** @param {Event} event */
function reportLink(event) {
  const link = findLink(event);
  if (link?.hasAttribute("download")) reportUrl(link.href);
}

/** @param {Event} event */
function recordClick(event) {
  const link = findLink(event);
  if (!link || currentClicks.push({ event, link }) > 1) return;
  // The page could cancel a timer, since all worlds share the timer IDs.
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    currentClicks.splice(0);
    port1.close();
  };
  port2.postMessage(null);
}

/** The report of a cancelled navigation is no evidence for another page's navigation to the same URL. */
function clearNavigationReport() {
  reportDownload("#script ");
}

/**
 * Replaces the `navigate` event of a sandboxed page. A link that navigates this tab causes `beforeunload` during its click.
 * @param {Event} event
 */
function reportLinkNavigation({ isTrusted }) {
  if (!isTrusted) return;
  const click = currentClicks.splice(0).findLast(({ event }) => !event.defaultPrevented);
  if (click) reportDownload(`#link ${click.link.href}`);
  else clearNavigationReport();
}

/** @param {Event} event */
function recordName({ isTrusted }) {
  if (isTrusted) hadName ||= Boolean(window.name);
}

/** Every connected page can target a window that has a name. A script can set it at any time. @param {Event} event */
function reportName({ isTrusted }) {
  if (isTrusted) reportDownload(window.name || hadName ? "#named" : "#unnamed");
}

/** "Save image as" causes no `navigate` event. */
function reportContextMenu() {
  reportDownload("");
}

/** @param {PageTransitionEvent} event */
function reportRestoration(event) {
  if (event.persisted) reportActivation(event);
}

function addWindowListeners() {
  if (isEmptyWindow) addEventListener("beforeunload", reportName, { capture: true });
  if (window === top) addEventListener("blur", recordName);
  if (window === top) addEventListener("visibilitychange", recordName, { capture: true });
  if (!hasNavigateEvents) addEventListener("click", reportLink, { capture: true });
  if (isSandboxedPage) addEventListener("click", recordClick, { capture: true });
  if (isSandboxedPage) addEventListener("beforeunload", reportLinkNavigation, { capture: true });
  addEventListener("contextmenu", reportContextMenu, { capture: true });
  // A page from the back/forward cache or a prerender commits after its frames, and a commit resets their reports.
  addEventListener("pageshow", reportRestoration, { capture: true });
  addEventListener("prerenderingchange", reportActivation, { capture: true });
}

navigation.addEventListener("navigate", (event) => {
  const { isTrusted, downloadRequest, destination, sourceElement } = event;
  if (!isTrusted) return;
  // The link or form can also be that of another tab with this origin.
  const isByOwnLink = sourceElement?.ownerDocument.defaultView?.top === window;
  if (downloadRequest !== null) reportDownload(destination.url);
  else if (window === top && !destination.sameDocument) {
    reportDownload(`${isByOwnLink ? "#link" : "#script"} ${destination.url}`);
    event.signal.addEventListener("abort", () => event.defaultPrevented && clearNavigationReport());
  }
  if (window === top && downloadRequest === null && destination.url.startsWith("blob:")) reportName(event);
});
if (window === top) reportDownload("#document");
// No event tells a `noopener` tab from one that its opener can navigate.
if (window === top && opener) reportDownload("#opener");
if (!hasNavigateEvents) {
  reportDownload("");
  // `detached-links.js` dispatches it.
  navigation.addEventListener("detacheddownload", (event) => {
    const { detail } = /** @type {CustomEvent<unknown>} */ (event);
    if (typeof detail === "string") reportUrl(detail);
  });
}
// No event has the origin of an empty document, which identifies the page that can write into it.
if (isEmptyWindow) reportDownload("about:blank");
addWindowListeners();
// `document.open()` removes the window's listeners and the root element.
new MutationObserver(addWindowListeners).observe(document, { childList: true });
