// Finds the pages that can have started a navigation. The browser names only the initiator's origin.

import { canDelete } from "./downloads.js";
import { isSameUrl } from "./redirect-chain.js";
import { Tab } from "./tab.js";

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
 * Returns the frames of `owner` that have the origin of `page`. Their URLs have no checks, so that of the origin applies.
 * @param {DownloadSource} owner @param {DownloadSource} page @param {boolean} includesOwner @returns {DownloadSource}
 */
function getFrameSource(owner, { candidates, origin = "" }, includesOwner) {
  const pageCheck = candidates.flat().findLast(canDelete);
  const originChecks = pageCheck ? [Tab.checkOrigin(pageCheck, origin)] : [];
  const ownerCandidates = includesOwner ? owner.candidates : [[]];
  return { ...owner, candidates: ownerCandidates.map((checks) => [...checks, ...originChecks]) };
}

/**
 * Returns every page with `origin` that can have navigated the tab of `page`.
 * @param {DownloadSource} page The page that was open in that tab. @param {string} origin @param {DownloadSource[]} relatedPages
 */
export function findInitiators(page, origin, relatedPages, isRequest = true) {
  const hasOrigin = (/** @type {DownloadSource} */ other) =>
    other.origin === origin || other.unreportedOrigins.has(origin);
  // Unless the window has a name, its first navigation is its opener's, whose checks the initial document has.
  if (page.isInitial && !(page.tab.hasName && page.tab.hasCommitted) && hasOrigin(page)) return [page];
  const pages = [page, ...relatedPages].filter(hasOrigin);
  const connectedPages = pages.filter(({ tab }) => tab.isConnected(page.tab));
  if (page.origin === origin && /^https?:/.test(origin))
    return connectedPages.map((other) => (other.origin === origin ? other : getFrameSource(other, page, isRequest)));
  // Another tab's frame can navigate only a tab that has its origin, or whose opener has.
  const isFrameOrigin = !page.tab.isOpenedByFrame && connectedPages.every((other) => other.origin !== origin);
  if (isFrameOrigin && hasOrigin(page)) return [page];
  // A document without a content script reports no opener.
  return connectedPages.length > 0 ? connectedPages : pages;
}

/**
 * Returns every page with `origin` that can have created the document which replaces `page`.
 * @param {DownloadSource} page @param {string} origin @param {DownloadSource[]} relatedPages
 */
export function findCreators(page, origin, relatedPages) {
  const initiators = findInitiators(page, origin, relatedPages, false);
  // An ancestor that has cleared `window.opener` looks like one that has used `noopener`, but keeps the window.
  const ancestors = relatedPages.filter((other) => other.origin === origin && page.tab.ancestorIds.has(other.tab.id));
  if (ancestors.length === 0 || initiators.length === 0) return initiators;
  // A superset of another candidate adds warnings, and neither causes nor prevents a deletion.
  const checks = new Set([initiators[0], ...ancestors].flatMap(({ candidates }) => candidates.flat()));
  return [...initiators, { ...page, candidates: [[...checks]] }];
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
