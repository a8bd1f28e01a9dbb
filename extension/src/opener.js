// Infers the opener of a tab for which the browser names none: `onCreatedNavigationTarget` is omitted if the source is a
// `blob:` document or one whose loading was aborted. The `openerTabId` of a new tab is merely the previously active tab.

import { findCommonChecks, hasPageOrigin, mergeCandidates } from "./initiator.js";

/** @typedef {import("./tab.js").Tab} Tab */

/** Stores the pages of `tabs` that can have opened the new `tab`. @param {Tab} tab @param {Tab[]} tabs */
export function recordEarlierPages(tab, tabs) {
  const isNeeded = tabs.some(({ canOpenWithoutEvent }) => canOpenWithoutEvent);
  tab.earlierPages ??= isNeeded ? tabs.filter((other) => other !== tab).map((other) => other.getDownloadSource()) : [];
}

/**
 * Consumes the `earlierPages` of `tab`, and connects it to those that can have started its first navigation. Returns them.
 * @param {Tab} tab @param {Tab[]} tabs @param {string | undefined} origin That of the initiator.
 * @param {number} [processId] The renderer process of the tab's document, if that has `origin`.
 */
export function inferOpeners(tab, tabs, origin = "null", processId) {
  const originPages = (tab.earlierPages ?? []).filter((page) => hasPageOrigin(page, origin));
  tab.earlierPages = [];
  // A service worker or the user can also open a tab with a site's origin as the initiator.
  if (!/^https?:/.test(origin) || !originPages.some((page) => page.canOpenWithoutEvent)) return [];
  // A `noopener` tab gets a new process, and that of a frame is unknown.
  const hasSharedProcess = processId !== undefined && originPages.some((page) => page.processId === processId);
  const pages = originPages.filter(
    (page) => !hasSharedProcess || page.origin !== origin || (page.processId ?? processId) === processId,
  );
  const groupIds = new Set(pages.map((page) => page.tab.groupId));
  tab.connectOpeners(pages.map((page) => page.tab));
  tab.isOpenedByFrame = true;
  tabs.filter(({ groupId }) => groupIds.has(groupId)).forEach((other) => (other.groupId = tab.groupId));
  return pages;
}

/**
 * Makes `tab` a part of the one among `pages` that has opened it. Those can be unrelated, so only their common checks warn.
 * @param {Tab} tab @param {DownloadSource[]} pages @param {string | undefined} origin
 */
export function inheritOpenerPages(tab, pages, origin) {
  if (pages.length === 0) return;
  const candidates = mergeCandidates(pages);
  tab.inheritPage({ ...pages[0], origin, candidates: pages.length > 1 ? [findCommonChecks(candidates)] : candidates });
  if (tab.navigation) tab.navigation.candidates = candidates;
}
