// Finds the page that started a download without a request of a tab, as of a `blob:` or `data:` URL.

/** A download can start this long after its page was paused or left. */
const DOWNLOAD_START_MARGIN_MS = 2000;
/** The browser truncates the `data:` URL of a complete download to 1,024 characters. */
const COMPARED_URL_LENGTH = 1000;
const MAX_REPORT_COUNT = 1024;
/** The start of a `data:` URL whose content has the PNG signature. */
const PNG_URL_PREFIX = "data:image/png;base64,iVBORw0KGg";

/** @type {{ key: string, source: DownloadSource }[]} The URLs that may become downloads, oldest first. */
const reports = [];
/** @type {Set<DownloadSource>} The pages that were left within `DOWNLOAD_START_MARGIN_MS`. */
const recentPages = new Set();

/** @param {string} url */
export function getReportKey(url) {
  return url.slice(0, COMPARED_URL_LENGTH).split("#", 1)[0];
}

/** Returns the origin of a URL with a host, or of the creator of a `blob:` URL. @param {string} url */
function findOrigin(url) {
  return url.match(/^(?:blob:|filesystem:)?(null|[\w-]+:\/\/[^/]*)/)?.[1];
}

/**
 * Records that a download of `url` in `tab` would come from one of `candidates`, by default from the current page.
 * @param {import("./tab.js").Tab} tab @param {string} url @param {Candidates} [candidates]
 */
export function addReport(tab, url, candidates) {
  const page = tab.getDownloadSource();
  page.candidates = candidates ?? page.candidates;
  if (reports.push({ key: getReportKey(url), source: page }) <= MAX_REPORT_COUNT) return;
  const [{ key, source }] = reports.splice(0, 1);
  source.unreportedOrigins.add(findOrigin(key) ?? source.origin ?? "null");
}

/** Keeps the current page of `tab` for the downloads that it has started. @param {import("./tab.js").Tab} tab */
export function retainPage(tab) {
  const source = tab.getDownloadSource();
  recentPages.add(source);
  setTimeout(() => recentPages.delete(source), DOWNLOAD_START_MARGIN_MS);
}

/** Returns the retained pages of the group of `tab`. @param {import("./tab.js").Tab} tab */
export function listRecentPages({ groupId }) {
  return [...recentPages].filter(({ tab }) => tab.groupId === groupId);
}

/**
 * Consumes the report of `download` and returns its page. Without one, returns every page that can have started it.
 * `isAnonymous` is set if its origin is unknown or opaque.
 * @param {chrome.downloads.DownloadItem} download @param {import("./tab.js").Tab[]} tabs
 */
export function takeDownloadSources({ url, referrer }, tabs) {
  const reportKey = getReportKey(url);
  const reportIndex = reports.findLastIndex(({ key }) => key === reportKey);
  if (reportIndex >= 0) return { sources: [reports.splice(reportIndex, 1)[0].source], isAnonymous: false };
  // The browser's own interface saves such an image, as of a QR code, without any event.
  if (url.startsWith(PNG_URL_PREFIX) && !referrer) return { sources: [], isAnonymous: true };
  const origin = findOrigin(url.startsWith("data:") ? referrer : url);
  const runningTabs = tabs.filter((tab) => Date.now() < tab.pagePause.startTime + DOWNLOAD_START_MARGIN_MS);
  const isAnonymous = !origin || origin === "null";
  const pages = [...runningTabs.map((tab) => tab.getDownloadSource()), ...recentPages];
  const hasOrigin = (/** @type {DownloadSource} */ { unreportedOrigins }) =>
    origin ? unreportedOrigins.has(origin) : unreportedOrigins.size > 0;
  // A page without a content script can prevent a deletion, but is no evidence for one.
  const canBeSource = (/** @type {DownloadSource} */ page) =>
    hasOrigin(page) || (!page.isObserved && (isAnonymous || page.origin === origin));
  return { sources: pages.some(hasOrigin) ? pages.filter(canBeSource) : [], isAnonymous };
}
