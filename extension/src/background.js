// The service worker: follows the browser's events, so that every top-level URL and every download is checked.

import { BROWSER_CALLER, fetchStatus, statusListeners } from "./agent.js";
import { addReport, getReportKey, listRecentPages, retainPage, takeDownloadSources } from "./download-source.js";
import { canHaveExternalDocument } from "./external-documents.js";
import { canDelete, loadPendingDownloads } from "./downloads.js";
import { findCreators, findInitiators, findOpaqueInitiators, mergeCandidates, selectReferrer } from "./initiator.js";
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
/** @type {Map<number, Tab["acceptedSeverities"]>} Those of the tab of each incomplete download, by its ID. */
const downloadAcceptances = new Map();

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

/** Returns the pages of the other tabs that may be able to navigate `tab`, as by a named target. @param {Tab} tab */
function listRelatedPages(tab) {
  const relatedTabs = [...tabs.values()].filter((other) => other !== tab && other.groupId === tab.groupId);
  return relatedTabs.map((other) => other.getDownloadSource());
}

/**
 * Returns the pages that can have navigated `tab` to `url`. A `report` only removes pages, so its absence deletes nothing.
 * @param {Tab} tab @param {string} url @param {NavigationReport} report
 * @param {string} [initiator] The origin of a request's initiator.
 */
function findInitiatorChecks(tab, url, report, initiator) {
  const [page, relatedPages] = [tab.getDownloadSource(), listRelatedPages(tab)];
  // Only a page with the origin of a `blob:` URL can navigate to it, and only one with the tab's causes a `navigate` event.
  const isBlob = url.startsWith("blob:");
  const isReported = isSameUrl(report.url, getReportKey(url));
  const origin = isBlob ? getOrigin(url) : (initiator ?? (isReported ? tab.origin : undefined));
  if (isReported && report.isByOwnLink && [tab.origin, report.origin].includes(origin)) return page.candidates;
  // Every connected page can target a window by its name, but the first navigation is the opener's.
  page.isInitial &&= Boolean(report.isUnnamed) || !(tab.hasCommitted || tab.previousNavigation);
  if (origin && isBlob) return findCreators(page, origin, relatedPages, listRecentPages(tab));
  return mergeCandidates(
    origin && origin !== "null"
      ? findInitiators(page, origin, relatedPages, true)
      : findOpaqueInitiators(page, origin, relatedPages),
  );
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

/** Returns the pages that can have created the document which `tab` commits. @param {Tab} tab @param {string} url @param {boolean} isTraversal */
function findCreatorChecks(tab, url, isTraversal) {
  // The content script reports the origin of a later empty document.
  if (url.startsWith("about:")) return tab.hasCommitted ? [[]] : tab.creators;
  if (!url.startsWith("blob:")) return [[]];
  const chain = [tab.navigation, tab.previousNavigation].find((chain) => chain?.startUrl === url);
  const findChecks = () => chain?.candidates ?? findInitiatorChecks(tab, url, tab.takeNavigationReport());
  return tab.getBlobChecks(url) ?? (isTraversal ? [[]] : findChecks());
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
  tab.unreportedOrigins.add((tab.origin = getOrigin(url))).add("null");
}

/** Attributes the empty document of `tab`, which has the `origin` of its initiator. @param {Tab} tab @param {string} origin */
function setEmptyDocumentOrigin(tab, origin) {
  const { previousPage } = tab;
  tab.origin = origin;
  tab.previousPage = undefined;
  if (tab.activeWarning || !previousPage) return;
  tab.setOpenerChecks(findCreators(previousPage, origin, listRelatedPages(tab), listRecentPages(tab)));
}

/** Ends the opener relations of `tab`. If its new document still has `window.opener`, it reports that. @param {Tab} tab @param {string | undefined} previousOrigin */
function disconnectTab(tab, previousOrigin) {
  // The user's cross-site navigation starts a new browsing context group. Hosts of one site share their last two labels.
  const [previousSite, site] = [previousOrigin, tab.origin].map(
    (origin) => origin?.match(/^https?:.*?([^./]+\.[^.:]+)(:\d+)?$/)?.[1],
  );
  if (previousSite && site && previousSite !== site) tab.contextGroupId = crypto.randomUUID();
  tabs.forEach((other) => other.skipOpener(tab));
  tab.hasOpenerReference = false;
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
  /** @type {Map<string, UrlCheck>} */
  const checks = new Map();
  const getCheck = (/** @type {string} */ url) => {
    const navigation = { url, caller: tab.opaqueCaller, isRedirect: false, isSubmission: false };
    const check = checks.get(url) ?? tab.checkNavigation(navigation);
    checks.set(url, check);
    return check;
  };
  for (const { id, candidateUrls } of await loadPendingDownloads()) {
    const candidates = candidateUrls.map((urls) => urls.map(getCheck));
    Tab.addDownload(id, candidates);
  }
}

/**
 * Returns a copy of `chain` whose answers are requested again. Its warnings get their own tab, since the page is gone.
 * @param {RedirectChain} chain
 */
function renewChain({ tab: { acceptedSeverities }, startUrl, urls, caller, checks, candidates }) {
  const tab = Object.assign(new Tab(chrome.tabs.TAB_ID_NONE), { acceptedSeverities });
  const renewCheck = (/** @type {UrlCheck} */ check) => {
    const { url, caller, isRedirect, isSubmission, verdict } = check;
    const hasAnswer = verdict?.status === "listed" || verdict?.status === "not_listed";
    return hasAnswer ? tab.checkNavigation({ url, caller, isRedirect, isSubmission }) : check;
  };
  return Object.assign(new RedirectChain(tab, startUrl), {
    urls: [...urls],
    caller,
    checks: checks.map(renewCheck),
    candidates: candidates.map((checks) => checks.filter(canDelete).map(renewCheck)),
  });
}

/**
 * Returns the redirect chain whose final URL the new download repeats, as "Retry" does. No field names the first attempt,
 * so each interrupted download of that URL must have come from the chain's first URL.
 * @param {chrome.downloads.DownloadItem} download
 */
async function findRetriedChain({ id, url, referrer }) {
  const chain = findChain(({ urls }) => isSameUrl(urls.at(-1), url));
  if (referrer || !chain?.downloadIds.length) return undefined;
  const items = await chrome.downloads.search({ finalUrl: url, limit: 0 });
  if (items.some((item) => item.id === id && item.byExtensionId)) return undefined;
  const attempts = items.filter((item) => item.id !== id && item.state === "interrupted");
  const isRetry = attempts.every((item) => chain.downloadIds.includes(item.id) || isSameUrl(chain.urls[0], item.url));
  return attempts.length > 0 && isRetry ? chain : undefined;
}

// The button's state for tabs without a verdict.
statusListeners.add(({ protection }) => {
  void chrome.action.setBadgeText({ text: protection.state === "off" ? "off" : "" });
  void chrome.action.setTitle({ title: `Blindlist: ${describeProtection(protection).title}` });
});

chrome.webNavigation.onCreatedNavigationTarget.addListener(({ tabId, sourceTabId, sourceFrameId, sourceProcessId }) => {
  getTab(tabId).processId ??= sourceProcessId;
  getTab(tabId).isOpenedByFrame = sourceFrameId !== 0;
  getTab(tabId).setOpener(getTab(sourceTabId));
});

// Only content scripts connect.
chrome.runtime.onConnect.addListener(({ name: url, sender: { tab, frameId, origin = "null" } = {} }) => {
  if (tab?.id === undefined) return;
  if (url === "about:blank" && frameId === 0) setEmptyDocumentOrigin(getTab(tab.id), origin);
  else if (url === "#document") getTab(tab.id).isObserved = true;
  else if (url === "#named" || url === "#unnamed") getTab(tab.id).navigationReport.isUnnamed = url === "#unnamed";
  else if (url === "#opener") getTab(tab.id).hasOpenerReference = true;
  else if (/^#(link|script) /.test(url))
    getTab(tab.id).navigationReport = {
      url: getReportKey(url.slice(url.indexOf(" ") + 1)),
      isByOwnLink: url.startsWith("#link "),
      origin,
    };
  else if (url) addReport(getTab(tab.id), url);
  else getTab(tab.id).unreportedOrigins.add(origin);
});

// This event lacks the initiator, so the check waits for the request, or else for the end of the navigation.
chrome.webNavigation.onBeforeNavigate.addListener(({ tabId, frameId, url }) => {
  if (url.startsWith(WARNING_URL)) return;
  const tab = getTab(tabId);
  if (frameId !== 0) {
    addReport(tab, url);
    return tab.addEmptyDocument();
  }
  WarningTab.releaseTab(tabId);
  tab.leaveWarning();
  const { navigation } = tab;
  const chain = navigation?.hasUrl(url) && !navigation.hasStartEvent ? navigation : startNavigation(tab, url);
  chain.hasStartEvent = true;
  chain.report = tab.takeNavigationReport();
  // No request follows for a `blob:` or `data:` URL, or for one that a site's service worker answers.
  if (!chain.requestId) chain.candidates = findInitiatorChecks(tab, url, chain.report);
  addReport(tab, url, chain.candidates);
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
      if (isNavigation && initiator) chain.candidates = findInitiatorChecks(tab, url, chain.report, initiator);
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
chrome.webNavigation.onCommitted.addListener(
  ({ tabId, frameId, processId, url, transitionType, transitionQualifiers }) => {
    const tab = getTab(tabId);
    if (frameId !== 0) return void (isCheckable(url) && tab.unreportedOrigins.add(getOrigin(url)));
    const { isUnnamed } = tab.navigation?.startUrl === url ? tab.navigation.report : tab.navigationReport;
    const creators = findCreatorChecks(tab, url, transitionQualifiers.includes("forward_back"));
    retainPage(tab);
    const isEmpty = url.startsWith("about:");
    const mayBeByPage =
      transitionType === "reload" || transitionQualifiers.some((name) => PAGE_QUALIFIERS.includes(name));
    const hasPageTransition = PAGE_TRANSITIONS.includes(transitionType);
    tab.isInitial &&= isEmpty && !tab.hasCommitted;
    const needsCreator = isEmpty && !tab.isInitial && (hasPageTransition || mayBeByPage);
    tab.previousPage = needsCreator ? tab.getDownloadSource() : undefined;
    // A history entry returns to its earlier browsing context group.
    if (transitionQualifiers.includes("forward_back")) tab.contextGroupId = undefined;
    const previousOrigin = tab.origin;
    if (!tab.isInitial) tab.origin = isEmpty ? undefined : getOrigin(url);
    tab.navigationReport = {};
    tab.hasCommitted = true;
    tab.processId = processId;
    tab.isObserved = isEmpty || url.startsWith(location.origin);
    tab.unreportedOrigins = new Set();
    if (/^(file|data|chrome-extension):/.test(url) && !url.startsWith(location.origin)) addUnobservedPage(tab, url);
    tab.creators = creators.map((checks) => checks.filter(({ verdict }) => verdict?.status !== "not_listed"));
    tab.excludeDisconnectedPopups(url.startsWith("blob:") && Boolean(isUnnamed));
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
    chain.candidates = [[]];
    chain.hasEnded = true;
    const isByUser = chain.requestId ? chain.caller === BROWSER_CALLER : !hasPageTransition;
    const isLast = (/** @type {UrlCheck} */ check) => Number(isSameUrl(check.url, url));
    if (startedChain && isByUser && !mayBeByPage) {
      tab.startEpoch(chain.earlierCheckCount);
      disconnectTab(tab, previousOrigin);
    }
    if (/^https?:/.test(url) && !chain.isSubmission) tab.committedUrl = url;
    tab.isPdf = chain.isPdf;
    tab.setPageChecks(isCheckable(url) ? chain.checks.toSorted((a, b) => isLast(a) - isLast(b)) : []);
    tab.setOpenerChecks(tab.creators);
  },
);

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
    new RedirectChain(tab, url).registerChain().candidates = findInitiatorChecks(tab, url, tab.takeNavigationReport());
});

chrome.downloads.onCreated.addListener(async (download) => {
  // The browser also reports the downloads of earlier sessions as it loads its history.
  if (download.state !== "in_progress") return;
  const latestChain =
    findChain((chain) => isSameUrl(chain.urls[0], download.url)) ?? (await findRetriedChain(download));
  latestChain?.downloadIds.push(download.id);
  // "Retry" and "Save page as" cause no request of a tab, and can follow the first request at any time.
  const knownChain = latestChain?.hasEnded ? renewChain(latestChain) : latestChain;
  const { sources, isAnonymous } = takeDownloadSources(download, [...tabs.values()]);
  const isOwner = (/** @type {DownloadSource} */ { tab }) =>
    sources.length === 1 || tab.isAccepted(download.url, { status: "listed" });
  const tab = sources.find(isOwner)?.tab ?? new Tab(chrome.tabs.TAB_ID_NONE);
  const chain = knownChain ?? new RedirectChain(tab, download.url);
  downloadAcceptances.set(download.id, chain.tab.acceptedSeverities);
  chain.hasEnded = true;
  chain.addUrl(download.finalUrl);
  chain.checkUrls();
  if (chain.checks.length > 0) Tab.addDownload(download.id, [chain.checks]);
  // The page that the user leaves by typing an address has not started the download.
  if (chain.caller === BROWSER_CALLER) return;
  const candidates = chain.isNavigation
    ? selectReferrer(chain.candidates, download.referrer, listRelatedPages(chain.tab))
    : (knownChain?.candidates ?? mergeCandidates(sources));
  chain.candidates = candidates;
  if (isAnonymous && (await canHaveExternalDocument())) return;
  // The browser sets `byExtensionId` only after this event.
  const [item] = await chrome.downloads.search({ id: download.id });
  if (!item?.byExtensionId) Tab.addDownload(download.id, candidates);
});

// A resumed download can follow a new redirect, which causes no request of a tab.
chrome.downloads.onChanged.addListener(({ id, finalUrl: { previous = "", current = "" } = {} }) => {
  if (!isCheckable(current)) return;
  const tab = new Tab(chrome.tabs.TAB_ID_NONE);
  tab.acceptedSeverities = findChain((chain) => chain.hasUrl(previous))?.tab.acceptedSeverities ?? new Map();
  const check = tab.checkNavigation({ url: current, caller: tab.opaqueCaller, isRedirect: true, isSubmission: false });
  Tab.addDownload(id, [[check]]);
});

// "Resume" causes no request of a tab either, and can follow the first verdict at any time.
chrome.downloads.onChanged.addListener(async ({ id, state }) => {
  const acceptedSeverities = downloadAcceptances.get(id) ?? new Map();
  if (state?.current === "complete") downloadAcceptances.delete(id);
  if (state?.previous !== "interrupted") return;
  const [download] = await chrome.downloads.search({ id });
  if (!download) return;
  const tab = Object.assign(new Tab(chrome.tabs.TAB_ID_NONE), { acceptedSeverities });
  const chain = new RedirectChain(tab, download.url);
  chain.addUrl(download.finalUrl);
  chain.checkUrls();
  if (chain.checks.length > 0) Tab.addDownload(id, [chain.checks]);
});
chrome.downloads.onErased.addListener((id) => downloadAcceptances.delete(id));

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
