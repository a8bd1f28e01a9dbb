// The URL of a warning page, whose fragment holds the page's state.

export const WARNING_URL = chrome.runtime.getURL("src/warning.html");
export const BLANK_URL = chrome.runtime.getURL("src/blank.html");
/** The fragment holds URLs in escaped form, and the browser drops a navigation above 2 MiB. */
export const MAX_STORED_URL_LENGTH = 100_000;
const MAX_LONG_URL_COUNT = 16;

/** @type {Map<string, string>} The URLs that did not fit the most recent fragments, by `longUrlId`. */
export const longUrls = new Map();

/** @param {Warning} warning */
export function createWarningUrl(warning) {
  const stored = { ...warning };
  if (warning.url.length > MAX_STORED_URL_LENGTH) {
    stored.url = warning.url.slice(0, MAX_STORED_URL_LENGTH);
    stored.longUrlId = warning.longUrlId ??= crypto.randomUUID();
    longUrls.set(stored.longUrlId, warning.url);
    if (longUrls.size > MAX_LONG_URL_COUNT) longUrls.delete([...longUrls.keys()][0]);
  }
  if ((warning.previousUrl?.length ?? 0) > MAX_STORED_URL_LENGTH) delete stored.previousUrl;
  // The query identifies this attempt, and keeps a second warning from being a same-document navigation.
  return `${WARNING_URL}?${crypto.randomUUID()}#${encodeURIComponent(JSON.stringify(stored))}`;
}
