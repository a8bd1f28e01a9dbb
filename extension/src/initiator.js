// Finds the pages that can have started a navigation. The browser names only the initiator's origin.

import { canDelete } from "./downloads.js";
import { isSameUrl } from "./redirect-chain.js";
import { Tab } from "./tab.js";

/** Pages that create each other's documents in turn would multiply their candidates without end. */
const MAX_CANDIDATE_COUNT = 64;

/** Returns whether `page` or one of its frames has `origin`. @param {DownloadSource} page @param {string} origin */
function hasPageOrigin(page, origin) {
  return page.origin === origin || page.unreportedOrigins.has(origin);
}

/** @param {Candidates} candidates */
function findCommonChecks(candidates) {
  return candidates[0].filter((check) => candidates.every((checks) => checks.includes(check)));
}

/** Returns the candidates of all `sources`, or one without checks if there is none. @param {DownloadSource[]} sources @returns {Candidates} */
export function mergeCandidates(sources) {
  const candidates = sources.flatMap((source) => source.candidates);
  if (candidates.length <= MAX_CANDIDATE_COUNT) return candidates.length > 0 ? candidates : [[]];
  // These two warn for the same verdicts, and delete no further download.
  return [findCommonChecks(candidates), [...new Set(candidates.flat())]];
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
 * Returns those of `pages` that can reach the tab of `page`. A script can clear `window.opener` and keep the window, so
 * only another renderer process excludes a page with the origin of a connected one.
 * @param {DownloadSource} page @param {DownloadSource[]} pages
 */
function selectConnectedPages(page, pages) {
  const connectedPages = [page, ...pages].filter(({ tab }) => tab.isConnected(page.tab));
  const canShareProcess = (/** @type {DownloadSource} */ other) =>
    other.tab.canShareContextGroup(page.tab) &&
    connectedPages.some(
      ({ origin, processId }) => other.origin === origin && (other.processId ?? processId) === processId,
    );
  return pages.filter((other) => connectedPages.includes(other) || canShareProcess(other));
}

/**
 * Returns every page with `origin` that can have navigated the tab of `page`.
 * @param {DownloadSource} page The page that was open in that tab. @param {string} origin @param {DownloadSource[]} relatedPages
 * @param {boolean} isRequest False if the initiator has created the document, as an empty or `blob:` one.
 */
export function findInitiators(page, origin, relatedPages, isRequest) {
  const hasOrigin = (/** @type {DownloadSource} */ other) => hasPageOrigin(other, origin);
  // The initial document has the checks of its opener.
  if (page.isInitial && hasOrigin(page)) return [page];
  const pages = [page, ...relatedPages].filter(hasOrigin);
  const connectedPages = selectConnectedPages(page, pages);
  if (page.origin === origin && /^https?:/.test(origin))
    return connectedPages.map((other) => (other.origin === origin ? other : getFrameSource(other, page, isRequest)));
  // Another tab's frame can navigate only a tab that has its origin, or whose opener has.
  const isFrameOrigin = !page.tab.isOpenedByFrame && connectedPages.every((other) => other.origin !== origin);
  if (isFrameOrigin && hasOrigin(page)) return [page];
  // A document without a content script reports no opener.
  return connectedPages.length > 0 ? connectedPages : pages;
}

/**
 * Returns the candidates of the empty or `blob:` document that replaces `page`. Its creator can close before the commit.
 * @param {DownloadSource} page @param {string} origin @param {DownloadSource[]} relatedPages @param {DownloadSource[]} recentPages
 * @returns {Candidates}
 */
export function findCreators(page, origin, relatedPages, recentPages) {
  const closedPages = recentPages.filter(({ tab }) => tab.isClosed);
  const creators = findInitiators(page, origin, [...relatedPages, ...closedPages], false);
  // Without an open creator, it can also be a page that its tab has left. That prevents a deletion, but causes no warning.
  const canBeLeftPage =
    creators.length > 0 &&
    creators.every(({ tab }) => tab.isClosed) &&
    recentPages.some((other) => !other.tab.isClosed && hasPageOrigin(other, origin));
  return canBeLeftPage ? [...mergeCandidates(creators), []] : mergeCandidates(creators);
}

/**
 * Returns every page that can have navigated the tab of `page` from an opaque or unknown origin.
 * @param {DownloadSource} page @param {string | undefined} origin "null" if it is opaque. @param {DownloadSource[]} relatedPages
 */
export function findOpaqueInitiators(page, origin, relatedPages) {
  if (page.isInitial) return [page];
  // A sandboxed document can navigate no other tab than one that it has opened.
  const canNavigate = (/** @type {DownloadSource} */ { tab, unreportedOrigins }) =>
    !origin || (unreportedOrigins.has(origin) && page.tab.isOpenedBy(tab));
  return [page, ...selectConnectedPages(page, relatedPages).filter(canNavigate)];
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
