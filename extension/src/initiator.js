// Finds the pages that can have started a navigation. The browser names only the initiator's origin.

import { isSameUrl } from "./redirect-chain.js";

/** Pages that create each other's documents in turn would multiply their candidates without end. */
const MAX_CANDIDATE_COUNT = 64;

/** Returns the candidates of all `sources`, or one without checks if there is none. @param {DownloadSource[]} sources @returns {Candidates} */
export function mergeCandidates(sources) {
  const candidates = sources.flatMap((source) => source.candidates);
  if (candidates.length <= MAX_CANDIDATE_COUNT) return candidates.length > 0 ? candidates : [[]];
  // These two warn for the same verdicts, and delete no further download.
  return [
    candidates[0].filter((check) => candidates.every((checks) => checks.includes(check))),
    [...new Set(candidates.flat())],
  ];
}

/**
 * Returns every page with `origin` that can have navigated the tab of `page`.
 * @param {DownloadSource} page The page that was open in that tab. @param {string} origin @param {DownloadSource[]} relatedPages
 */
export function findInitiators(page, origin, relatedPages) {
  const hasOrigin = (/** @type {DownloadSource} */ other) =>
    other.origin === origin || other.unreportedOrigins.has(origin);
  // The first navigation of a tab is its opener's, whose checks the initial document has.
  if (page.isInitial && hasOrigin(page)) return [page];
  const pages = [page, ...relatedPages].filter(hasOrigin);
  const connectedPages = pages.filter(({ tab }) => tab.isConnected(page.tab));
  // Another tab's frame can navigate only a tab that has its origin, or whose opener has.
  const isFrameOrigin = !page.tab.isOpenedByFrame && connectedPages.every((other) => other.origin !== origin);
  if (isFrameOrigin && hasOrigin(page)) return [page];
  // A document without a content script reports no opener.
  return connectedPages.length > 0 ? connectedPages : pages;
}

/**
 * Returns the candidates of a navigation's download. Its `referrer` identifies a page only if it has a path.
 * @param {Candidates} candidates @param {string} referrer @param {DownloadSource[]} relatedPages
 */
export function selectReferrer(candidates, referrer, relatedPages) {
  if (!/^https?:\/\/[^/]+\/./.test(referrer)) return candidates;
  const isReferrer = (/** @type {UrlCheck[]} */ checks) => checks.some(({ url }) => isSameUrl(referrer, url));
  const matches = [candidates, mergeCandidates(relatedPages)].map((candidates) => candidates.filter(isReferrer));
  return matches.find(({ length }) => length > 0) ?? candidates;
}
