// The service worker: follows the browser's events, so that every top-level URL and every download is checked.

import { BROWSER_CALLER, fetchStatus, statusListeners } from "./agent.js";
import { addReport, retainPage, takeDownloadSources } from "./download-source.js";
import { loadPendingDownloads } from "./downloads.js";
import { describeProtection } from "./protection.js";
import { RedirectChain, findChain, isCheckable, isSameUrl } from "./redirect-chain.js";
import { Tab, getOrigin } from "./tab.js";
import { WarningTab, findTab } from "./warning-tab.js";
import { WARNING_URL, longUrls } from "./warning-url.js";

/** The transition types of the navigations that a page can start. */
const PAGE_TRANSITIONS = ["link", "form_submit", "reload"];
/** A navigation with one of these qualifiers may be a page's, although it has the type of the user's earlier one. */
const PAGE_QUALIFIERS = ["forward_back", "client_redirect"];
const WEB_URLS = ["http://*/*", "https://*/*"];

/** @type {Map<number, Tab>} If the service worker stops, the user is only asked again. */
const tabs = new Map();

/** @param {number} tabId */
function getTab(tabId) {
  const tab = tabs.get(tabId) ?? new Tab(tabId);
  tabs.set(tabId, tab);
  return tab;
}

/**
 * Returns the caller of a navigation. Only the initiator can time it, so each site gets its own cache and queue share.
 * @param {string | undefined} initiator An origin; "null" if it is opaque, which has no caller; undefined for the user.
 */
function getCaller(initiator) {
  if (initiator === undefined || initiator.startsWith("chrome")) return BROWSER_CALLER;
  return /^https?:/.test(initiator) ? new URL(initiator).hostname : undefined;
}

/** Returns the tabs whose pages can navigate `tab`, as by a named target, including `tab`. @param {Tab} tab */
function listRelatedTabs(tab) {
  return [...tabs.values()].filter(({ groupId }) => groupId === tab.groupId);
}

/** Returns the checks that apply to the pages of all `candidates`. @param {Tab[]} candidates */
function getCommonChecks(candidates) {
  const checkLists = candidates.map((tab) => tab.getDownloadSource().checks);
  return (checkLists[0] ?? []).filter(({ url }) =>
    checkLists.every((checks) => checks.some((other) => isSameUrl(other.url, url))),
  );
}

/** Returns the checks of every page with `origin` that can have navigated `tab`. @param {Tab} tab @param {string} origin */
function findInitiatorChecks(tab, origin) {
  // The first navigation of a tab is its opener's.
  if (!tab.hasCommitted && tab.hasOrigin(origin)) return tab.getDownloadSource().checks;
  return getCommonChecks(listRelatedTabs(tab).filter((other) => other.hasOrigin(origin)));
}

/** @param {Tab} tab @param {string} url */
function startNavigation(tab, url) {
  tab.navigation?.checkUrls();
  tab.previousNavigation = tab.navigation;
  return (tab.navigation = new RedirectChain(tab, url).registerChain());
}

/** Removes the navigation that has committed `url`. The next one can start before that. @param {Tab} tab @param {string} url */
function takeNavigation(tab, url) {
  const { navigation, previousNavigation } = tab;
  const chain =
    [navigation, previousNavigation].find((chain) => chain?.startUrl === url || chain?.hasUrl(url)) ??
    // No event reports a redirect that a service worker makes up.
    (isCheckable(url) && !navigation?.requestId ? navigation : undefined);
  tab.previousNavigation = undefined;
  if (chain === navigation) tab.navigation = undefined;
  return chain;
}

/** Returns the checks of the page that created the document which `tab` commits. @param {Tab} tab @param {string} url @param {boolean} isTraversal */
function findCreatorChecks(tab, url, isTraversal) {
  // The content script reports the origin of a later empty document.
  if (url.startsWith("about:")) return tab.hasCommitted ? [] : tab.openerChecks;
  if (!url.startsWith("blob:")) return [];
  const chain = [tab.navigation, tab.previousNavigation].find((chain) => chain?.startUrl === url);
  return (
    tab.getBlobChecks(url) ?? (isTraversal ? [] : (chain?.sourceChecks ?? findInitiatorChecks(tab, getOrigin(url))))
  );
}

/** Checks the URL that the current document of `tab` has taken. @param {Tab} tab @param {string} url @param {string} [caller] */
function checkDocumentUrl(tab, url, caller) {
  if (!isCheckable(url) || isSameUrl(tab.pageChecks.at(-1)?.url, url)) return;
  const navigation = { url, caller: caller ?? tab.opaqueCaller, isRedirect: false, isSubmission: false };
  const check = tab.checkNavigation(navigation, true);
  tab.setPageChecks([...tab.pageChecks.filter(({ verdict }) => verdict?.status !== "not_listed"), check]);
  if (!tab.activeWarning) tab.committedUrl = url;
}

/** Records that the page of `tab` has no content script. @param {Tab} tab @param {string} url */
function addUnobservedPage(tab, url) {
  tab.unreportedOrigins.add(getOrigin(url)).add("null");
}

/** Attributes the empty document of `tab`, which has the `origin` of its initiator. @param {Tab} tab @param {string} origin */
function setEmptyDocumentOrigin(tab, origin) {
  if (tab.activeWarning || tab.getDownloadSource().checks.length > 0) return;
  tab.setOpenerChecks(findInitiatorChecks(tab, origin));
}

/** A separate warning outlasts its page, since a tab that was opened for a download closes by itself. @param {number} tabId */
function removeTab(tabId) {
  const tab = getTab(tabId);
  tab.handleRemoval();
  tab.navigation?.checkUrls();
  retainPage(tab);
  tabs.delete(tabId);
  WarningTab.releaseTab(tabId);
}

/** Checks the pages that were opened before the extension started or was enabled. */
async function checkOpenTabs() {
  const { hasStarted } = await chrome.storage.session.get("hasStarted");
  await chrome.storage.session.set({ hasStarted: true });
  for (const { id, url } of await chrome.tabs.query({ url: WEB_URLS, discarded: false })) {
    if (id === undefined || !url) continue;
    // Their openers are unknown.
    getTab(id).groupId = chrome.tabs.TAB_ID_NONE;
    if (getTab(id).latestCheck) continue;
    // A restart of the service worker also loses what the content scripts have reported.
    addUnobservedPage(getTab(id), url);
    if (!hasStarted) checkDocumentUrl(getTab(id), url, BROWSER_CALLER);
  }
}

/** Resumes the checks of downloads that had no answer when the browser or the service worker stopped. */
async function checkPendingDownloads() {
  const tab = new Tab(chrome.tabs.TAB_ID_NONE);
  for (const { url, downloadIds } of await loadPendingDownloads()) {
    const check = tab.checkNavigation({ url, caller: tab.opaqueCaller, isRedirect: false, isSubmission: false });
    downloadIds.forEach((id) => tab.addDownload(check, id));
  }
}

// The button's state for tabs without a verdict.
statusListeners.add(({ protection }) => {
  void chrome.action.setBadgeText({ text: protection.state === "off" ? "off" : "" });
  void chrome.action.setTitle({ title: `Blindlist: ${describeProtection(protection).title}` });
});

chrome.webNavigation.onCreatedNavigationTarget.addListener(({ tabId, sourceTabId }) =>
  getTab(tabId).setOpener(getTab(sourceTabId)),
);

// Only content scripts connect.
chrome.runtime.onConnect.addListener(({ name: url, sender: { tab, frameId, origin = "null" } = {} }) => {
  if (tab?.id === undefined) return;
  if (url === "about:blank" && frameId === 0) setEmptyDocumentOrigin(getTab(tab.id), origin);
  else if (url) addReport(getTab(tab.id), url);
  else getTab(tab.id).unreportedOrigins.add(origin);
});

// This event lacks the initiator, so the check waits for the request, or else for the end of the navigation.
chrome.webNavigation.onBeforeNavigate.addListener(({ tabId, frameId, url }) => {
  if (url.startsWith(WARNING_URL)) return;
  const tab = getTab(tabId);
  addReport(tab, url);
  if (frameId !== 0) return tab.addEmptyDocument();
  WarningTab.releaseTab(tabId);
  tab.leaveWarning();
  const { navigation } = tab;
  const chain = navigation?.hasUrl(url) && !navigation.hasStartEvent ? navigation : startNavigation(tab, url);
  chain.hasStartEvent = true;
  // Only a page with the origin of a `blob:` URL can navigate to it.
  if (url.startsWith("blob:")) chain.sourceChecks = findInitiatorChecks(tab, getOrigin(url));
});

// Reports each hop of a redirect chain, with its initiator, as the request starts. Requests other than a tab's
// navigation are checked only if they become a download or a page.
chrome.webRequest.onBeforeRequest.addListener(
  ({ tabId, type, url, method, initiator, requestId, documentLifecycle }) => {
    if (tabId === chrome.tabs.TAB_ID_NONE) return undefined;
    const tab = getTab(tabId);
    const isPrerender = documentLifecycle === "prerender";
    const isNavigation = type === "main_frame" && !isPrerender;
    let chain = findChain((chain) => chain.requestId === requestId);
    if (!chain) {
      // A navigation gets another request ID after a failed upgrade to HTTPS, or a hop through a service worker.
      chain = isNavigation
        ? (tab.navigation ?? startNavigation(tab, url))
        : new RedirectChain(tab, url).registerChain();
      Object.assign(chain, { requestId, isPrerender, isNavigation, caller: getCaller(initiator) });
      // With the origin of the tab's own page, only the referrer of a download can identify another page.
      const pageUrl = tab.pageChecks.at(-1)?.url;
      if (isNavigation && initiator && initiator !== "null" && !isSameUrl(pageUrl && getOrigin(pageUrl), initiator))
        chain.sourceChecks = findInitiatorChecks(tab, initiator);
    }
    chain.isSubmission ||= method !== "GET";
    chain.addUrl(url);
    if (isNavigation) chain.checkUrls();
    return undefined;
  },
  { urls: WEB_URLS, types: ["main_frame", "sub_frame", "object", "other"] },
);

// A hop that a site's service worker answers has no request of the tab, and that worker's own requests have no tab.
chrome.webRequest.onBeforeRedirect.addListener(
  ({ tabId, url, redirectUrl, requestId }) => {
    const chains =
      tabId === chrome.tabs.TAB_ID_NONE
        ? [...tabs.values()].map((tab) => tab.navigation).filter((chain) => isSameUrl(chain?.urls.at(-1), url))
        : [findChain((chain) => chain.requestId === requestId)];
    for (const chain of chains) {
      chain?.addUrl(redirectUrl);
      if (chain && chain === chain.tab.navigation) chain.checkUrls();
    }
  },
  { urls: WEB_URLS },
);

chrome.webRequest.onResponseStarted.addListener(
  ({ requestId, responseHeaders = [] }) => {
    const chain = findChain((chain) => chain.requestId === requestId);
    const types = responseHeaders.filter(({ name }) => name.toLowerCase() === "content-type").map(({ value }) => value);
    // Of several types, the browser may choose another.
    if (chain) chain.isPdf = /^application\/pdf *(;[^,]*)?$/i.test(types.join());
  },
  { urls: WEB_URLS, types: ["main_frame"] },
  ["responseHeaders"],
);

// Also covers pages that arrive without a request: from the back/forward cache, a service worker, a blob or a prerender.
chrome.webNavigation.onCommitted.addListener(({ tabId, frameId, url, transitionType, transitionQualifiers }) => {
  const tab = getTab(tabId);
  if (frameId !== 0) return void (isCheckable(url) && tab.unreportedOrigins.add(getOrigin(url)));
  const creatorChecks = findCreatorChecks(tab, url, transitionQualifiers.includes("forward_back"));
  retainPage(tab);
  tab.hasCommitted = true;
  tab.unreportedOrigins = new Set();
  if (/^(file|data|chrome-extension):/.test(url) && !url.startsWith(location.origin)) addUnobservedPage(tab, url);
  tab.openerChecks = creatorChecks.filter(({ verdict }) => verdict?.status !== "not_listed");
  if (url.startsWith("blob:")) tab.storeBlobChecks(url);
  if (tab.activeWarning) {
    tab.navigation?.checkUrls();
    return tab.handleWarningCommit(tab.activeWarning, url);
  }
  const startedChain = takeNavigation(tab, url);
  const chain = startedChain ?? new RedirectChain(tab, url);
  if (!chain.requestId) {
    findChain((other) => other.isPrerender && other.hasUrl(url))?.urls.forEach((url) => chain.addUrl(url));
    chain.isSubmission = transitionType === "form_submit";
  }
  chain.addUrl(url);
  chain.checkUrls();
  // If the user saves this page, the previous one has not started that download.
  chain.sourceChecks = [];
  const mayBeByPage =
    transitionType === "reload" || transitionQualifiers.some((name) => PAGE_QUALIFIERS.includes(name));
  const isByUser = chain.requestId ? chain.caller === BROWSER_CALLER : !PAGE_TRANSITIONS.includes(transitionType);
  const isLast = (/** @type {UrlCheck} */ check) => Number(isSameUrl(check.url, url));
  if (startedChain && isByUser && !mayBeByPage) tab.startEpoch(chain.earlierCheckCount);
  if (/^https?:/.test(url) && !chain.isSubmission) tab.committedUrl = url;
  tab.isPdf = chain.isPdf;
  tab.setPageChecks(isCheckable(url) ? chain.checks.toSorted((a, b) => isLast(a) - isLast(b)) : []);
  tab.setOpenerChecks(tab.openerChecks);
});

chrome.webNavigation.onHistoryStateUpdated.addListener(({ tabId, frameId, url }) => {
  if (frameId === 0) checkDocumentUrl(getTab(tabId), url, getCaller(getOrigin(url)));
});

// A download also ends its navigation with an error.
chrome.webNavigation.onErrorOccurred.addListener(({ tabId, frameId, url }) => {
  const tab = frameId === 0 ? tabs.get(tabId) : undefined;
  // A page that commits or navigates while the warning is loading cancels it.
  if (tab?.activeWarning && [tab.activeWarning.url, tab.activeWarning.blankUrl].includes(url))
    tab.openWarning(tab.activeWarning.warning);
  else if (tab?.navigation?.hasUrl(url)) tab.navigation.checkUrls();
  // No earlier event reports a page's navigation to its own `blob:` URL, and `downloads.onCreated` follows this one.
  else if (tab && url.startsWith("blob:"))
    new RedirectChain(tab, url).registerChain().sourceChecks = findInitiatorChecks(tab, getOrigin(url));
});

chrome.downloads.onCreated.addListener(async (download) => {
  // The browser also reports the downloads of earlier sessions as it loads its history.
  if (download.state !== "in_progress") return;
  const knownChain = findChain((chain) => isSameUrl(chain.urls[0], download.url));
  const sources = takeDownloadSources(download, [...tabs.values()]);
  const isOwner = (/** @type {DownloadSource} */ { tab }) =>
    sources.length === 1 || tab.isAccepted(download.url, { status: "listed" });
  const tab = sources.find(isOwner)?.tab ?? new Tab(chrome.tabs.TAB_ID_NONE);
  const chain = knownChain ?? new RedirectChain(tab, download.url);
  chain.addUrl(download.finalUrl);
  chain.checkUrls();
  // The page that the user leaves by typing an address has not started the download.
  const isByUser = chain.caller === BROWSER_CALLER;
  // Neither has a page whose tab another one of its origin navigates. A referrer without a path identifies no page.
  const isReferrer = (/** @type {UrlCheck} */ { url }) => isSameUrl(download.referrer, url);
  const referrerTabs = listRelatedTabs(chain.tab).filter(
    (other) => other !== chain.tab && other.pageChecks.some(isReferrer),
  );
  const isByOtherTab =
    chain.isNavigation &&
    /^https?:\/\/[^/]+\/./.test(download.referrer) &&
    !chain.sourceChecks.some(isReferrer) &&
    referrerTabs.length > 0;
  // A verdict deletes the file only if it applies to every page that can have started the download.
  const commonChecks = sources[0]?.checks.filter((check) => sources.every(({ checks }) => checks.includes(check)));
  const pageChecks = isByOtherTab ? getCommonChecks(referrerTabs) : (knownChain?.sourceChecks ?? commonChecks ?? []);
  const sourceChecks = isByUser ? [] : pageChecks;
  const addDownload = (/** @type {UrlCheck} */ check) => check.tab.addDownload(check, download.id);
  chain.checks.forEach(addDownload);
  // The browser sets `byExtensionId` only after this event.
  const [item] = await chrome.downloads.search({ id: download.id });
  if (!item?.byExtensionId) new Set(sourceChecks).forEach(addDownload);
});

chrome.tabs.onActivated.addListener(({ tabId }) => tabs.get(tabId)?.warningTab.activateTab());
// The cover can be in another window than its page.
chrome.windows.onFocusChanged.addListener(async (windowId) => {
  if (windowId === chrome.windows.WINDOW_ID_NONE) return;
  const [tab] = await chrome.tabs.query({ windowId, active: true });
  if (tab?.id !== undefined) tabs.get(tab.id)?.warningTab.activateTab();
});
chrome.tabs.onRemoved.addListener(removeTab);
chrome.tabs.onReplaced.addListener((_, removedTabId) => removeTab(removedTabId));

chrome.runtime.onMessage.addListener((/** @type {PageMessage} */ message, sender, sendResponse) => {
  // A compromised renderer can send messages in the name of its content script.
  if (sender.origin !== location.origin) return false;
  if (message.type === "check") {
    void Tab.repeatCheck(message.url, message.caller).then(sendResponse);
    return true;
  }
  if (message.type === "get_status") {
    void fetchStatus().then(sendResponse);
    return true;
  }
  if (message.type === "get_verdict") {
    sendResponse(tabs.get(message.tabId)?.getVerdict());
  } else if (message.type === "get_long_url") {
    sendResponse(longUrls.get(message.longUrlId));
  } else if (message.type === "is_cover") {
    sendResponse(WarningTab.isOpen(sender.tab?.id));
  } else if (message.type === "replace_page") {
    void findTab(message.tabId).then((tab) => tab && getTab(message.tabId).openWarning(message.warning));
    // Whether the sender will be closed. A closed tab has no cover, and a restart of the service worker forgets it.
    sendResponse(Boolean(tabs.get(message.tabId)?.warningTab.warningCount));
  } else if (sender.tab?.id !== undefined) {
    getTab(message.tabId ?? sender.tab.id).acceptVerdict(message.url, message.verdict);
    sendResponse();
  }
  return false;
});

// Content scripts need no access to the stored URLs. Older versions of Chromium cannot deny it.
chrome.storage.local.setAccessLevel({ accessLevel: "TRUSTED_CONTEXTS" }).catch(() => {});
void checkOpenTabs();
void checkPendingDownloads();
