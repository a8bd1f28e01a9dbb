// Finds the documents of other extensions and of DevTools that are outside the tabs, such as popups. They cause no event
// and run no content script, and so can have started any download whose origin is unknown.

import { DOWNLOAD_START_MARGIN_MS } from "./download-source.js";

const POLL_INTERVAL_MS = 250;

/** When such a document was last found, as `performance.now()`. */
let latestMatchTime = -Infinity;

/** Returns whether one is open, or a poll has found one within `DOWNLOAD_START_MARGIN_MS`. */
export async function hasRecentExternalDocument() {
  const minTime = performance.now() - DOWNLOAD_START_MARGIN_MS;
  const isExternal = (/** @type {chrome.debugger.TargetInfo} */ { type, tabId, url }) =>
    type !== "worker" &&
    tabId === undefined &&
    /^(chrome-extension|devtools):/.test(url) &&
    !url.startsWith(location.origin);
  if ((await chrome.debugger.getTargets()).some(isExternal)) latestMatchTime = performance.now();
  return latestMatchTime >= minTime;
}

/** A popup can close before the event of its download. @param {() => boolean} isNeeded */
export function pollExternalDocuments(isNeeded) {
  setInterval(() => isNeeded() && hasRecentExternalDocument(), POLL_INTERVAL_MS);
}
