// Runs in every document before its own scripts, and reports the downloads that it starts: the browser names no tab for
// those without a request. A report is the name of a port, which arrives in order with the browser's own events.

/** Above the length that `download-source.js` compares. */
const MAX_REPORT_LENGTH = 1024;
/** Each report takes time of the browser's main thread, and a page can cause any number. */
const MAX_REPORTS_PER_SECOND = 20;

let intervalStart = 0;
let reportCount = 0;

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

navigation.addEventListener("navigate", ({ isTrusted, downloadRequest, destination, sourceElement }) => {
  if (!isTrusted) return;
  if (downloadRequest !== null) reportDownload(destination.url);
  // The link or form can also be that of another tab with this origin.
  else if (sourceElement?.ownerDocument.defaultView?.top === window && !destination.sameDocument)
    reportDownload(`#link ${destination.url}`);
});
// No event tells a `noopener` tab from one that its opener can navigate.
if (window === top && opener) reportDownload("#opener");
// Every connected page can target an empty window that has a name. A script can set the name at any time.
if (window === top && location.protocol === "about:") {
  const reportName = () => window.name && reportDownload("#name");
  reportName();
  addEventListener("beforeunload", reportName, { capture: true });
}
// A document with an opaque origin and an initial `about:blank` get no `navigate` event.
if (!navigation.currentEntry) {
  reportDownload("");
  const reportLink = (/** @type {Event} */ event) => {
    const link = event.composedPath().find((target) => target instanceof HTMLAnchorElement);
    if (link?.hasAttribute("download")) reportDownload(link.href);
  };
  addEventListener("click", reportLink, { capture: true });
}
// Neither does "Save image as" cause one.
addEventListener("contextmenu", () => reportDownload(""), { capture: true });
// No event has the origin of an empty document, which identifies the page that can write into it.
if (window === top && location.protocol === "about:") reportDownload("about:blank");
// A page from the back/forward cache or a prerender commits after its frames, and a commit resets their reports.
addEventListener("pageshow", (event) => event.persisted && reportActivation(event), { capture: true });
addEventListener("prerenderingchange", reportActivation, { capture: true });
