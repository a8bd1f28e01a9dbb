// The service worker: checks every top-level navigation, covers a suspected page, and replaces a listed one.

import { BROWSER_CALLER, checkUrl, fetchStatus, statusListeners } from "./agent.js";
import { describeProtection } from "./protection.js";
import { Severity, describeVerdict, getSeverity } from "./verdict.js";
import { WarningTab, ignoreClosedTab } from "./warning-tab.js";
import { MAX_STORED_URL_LENGTH, WARNING_URL, createWarningUrl, longUrls } from "./warning-url.js";

/** A tab whose page keeps cancelling the warning is replaced after this many attempts. */
const MAX_WARNING_ATTEMPTS = 10;
/** The transition types of the navigations that a page can start. */
const PAGE_TRANSITIONS = ["link", "form_submit", "reload"];
/** A covered page that causes more warnings is replaced at its next refusal. */
const MAX_WARNING_COUNT = 32;
/** A download can start this long before the service worker learns of its request. */
const DOWNLOAD_START_MARGIN_MS = 2000;
const NOTIFICATION_ID = "refusal";
const BADGES = [
  { text: "", color: "#1e7a46" },
  { text: "?", color: "#f2b01e" },
  { text: "…", color: "#4a5260" },
  { text: "!", color: "#b3261e" },
];

class Tab {
  /** Changes when the user navigates or a warning opens. Until then late verdicts count, so redirects hide nothing. */
  epoch = 0;
  /** @type {string | undefined} The URL of the navigation in progress, if `webRequest` reported it. */
  requestedUrl;
  /** @type {string | undefined} The same for all hops of a redirect chain. */
  requestId;
  /** The URL of the first hop of that chain. */
  firstUrl = "";
  /** Whether a hop of that chain had a method other than GET. */
  isSubmission = false;
  /** @type {{ url: string, verdict?: Verdict } | undefined} */
  latestCheck;
  /** @type {string | undefined} The latest committed page that caused no warning and that a GET request reopens. */
  committedUrl;
  /** @type {Map<string, number>} The severity that the user has accepted for each origin. */
  acceptedSeverities = new Map();
  /** @type {{ url: string, warning: Warning, attemptCount: number } | undefined} Until the user leaves it. */
  activeWarning;
  isClosed = false;

  /** @param {number} tabId */
  constructor(tabId) {
    this.warningTab = new WarningTab(tabId);
  }

  /** Ends the warnings so far, including those of checks that are still running. */
  startEpoch() {
    this.epoch++;
    this.warningTab.removeWarnings(() => true);
  }

  /** @param {string} url @param {Verdict} verdict */
  acceptVerdict(url, verdict) {
    const { origin } = new URL(url);
    const severity = getSeverity(verdict);
    this.acceptedSeverities.set(origin, Math.max(severity, this.acceptedSeverities.get(origin) ?? Severity.NONE));
    this.warningTab.removeWarnings((warning) => warning.url === url || this.isAccepted(warning.url, warning.verdict));
  }

  /** @param {string} url @param {Verdict} verdict */
  isAccepted(url, verdict) {
    return getSeverity(verdict) <= (this.acceptedSeverities.get(new URL(url).origin) ?? Severity.NONE);
  }
}

/** @type {Map<number, Tab>} If the service worker stops, the user is only asked again. */
const tabs = new Map();
let hasNotified = false;

/** @param {number} tabId */
function getTab(tabId) {
  const tab = tabs.get(tabId) ?? new Tab(tabId);
  tabs.set(tabId, tab);
  return tab;
}

/**
 * Returns the caller of a navigation. Only the initiator can time it, so each site gets its own cache and queue share.
 * @param {string | undefined} initiator An origin; "null" if it is opaque or unknown; undefined for the user.
 */
function getCaller(initiator) {
  if (initiator === undefined || initiator.startsWith("chrome")) return BROWSER_CALLER;
  return /^https?:/.test(initiator) ? new URL(initiator).hostname : `#${crypto.randomUUID()}`;
}

/** @param {number} tabId @param {CheckedNavigation} navigation */
async function checkNavigation(tabId, navigation) {
  const { url, caller, isSubmission } = navigation;
  const tab = getTab(tabId);
  const { epoch, committedUrl: previousUrl } = tab;
  /** @type {Tab["latestCheck"]} */
  const check = (tab.latestCheck = { url });
  const startTime = Date.now();
  /** @param {Verdict} verdict */
  const warnUser = (verdict) => {
    if (tab.epoch !== epoch) return;
    if (tab.isAccepted(url, verdict)) return tab.warningTab.removeWarnings((warning) => warning.url === url);
    const warning = {
      url,
      caller,
      verdict,
      isSubmission,
      startTime,
      previousUrl: previousUrl === url ? undefined : previousUrl,
    };
    if (needsWarningTab(tab, warning)) tab.warningTab.setWarning(warning);
    else openWarning(tabId, tab, warning);
  };
  check.verdict = await checkUrl(url, caller, (verdict) => {
    check.verdict = verdict;
    updateBadge(tabId, tab);
    warnUser(verdict);
  });
  updateBadge(tabId, tab);
  if (getSeverity(check.verdict) !== Severity.UNCHECKED) {
    hasNotified = false;
    warnUser(check.verdict);
    if (check.verdict.status === "listed" && !tab.isAccepted(url, check.verdict)) {
      await removeDownloads(navigation.firstUrl, startTime);
    }
  } else if (await needsRefusalWarning(check.verdict, navigation)) {
    warnUser(check.verdict);
  } else if (!hasNotified) {
    hasNotified = true;
    const [title, message] = describeVerdict(check.verdict);
    await chrome.notifications.create(NOTIFICATION_ID, { type: "basic", iconUrl: "/icon.png", title, message });
  }
}

/**
 * Replacing the page cancels its request or discards the response, and the request may not be repeatable.
 * @param {Tab} tab @param {Warning} warning
 */
function needsWarningTab({ isClosed, warningTab }, { verdict: { status, suspected }, isSubmission }) {
  if (status === "suspected") return true;
  if (isClosed) return warningTab.warningCount > 0;
  return status === "refused" && (suspected || isSubmission) && warningTab.warningCount < MAX_WARNING_COUNT;
}

/** Cancels and deletes what the navigation to `url` has downloaded since `startTime`. @param {string} url @param {number} startTime */
async function removeDownloads(url, startTime) {
  const startedAfter = new Date(startTime - DOWNLOAD_START_MARGIN_MS).toISOString();
  for (const { id } of await chrome.downloads.search({ url, startedAfter })) {
    await chrome.downloads.cancel(id);
    // It fails unless the download was complete, and the cancellation has then removed the partial file.
    await chrome.downloads.removeFile(id).catch(() => {});
  }
}

/** @param {Verdict} refusal @param {CheckedNavigation} navigation */
async function needsRefusalWarning({ code }, { url, caller, isRedirect }) {
  // The author of a page, a redirect or a URL can cause these refusals, to get a listed URL past the check.
  const isChosenBySite = caller !== BROWSER_CALLER || isRedirect;
  if (url.length > MAX_STORED_URL_LENGTH || (isChosenBySite && code === "queue_full")) return true;
  // Escapes in the path can raise the number of expressions above the smallest queue capacity.
  if (code === "too_many_lookups" && new URL(url).pathname.includes("%")) return true;
  return Boolean((await chrome.storage.local.get("warnOnRefusal")).warnOnRefusal);
}

/** @param {number} tabId @param {Tab} tab @param {Warning} warning */
function openWarning(tabId, tab, warning) {
  tab.startEpoch();
  tab.committedUrl = warning.previousUrl;
  const url = createWarningUrl(warning);
  const attemptCount = (tab.activeWarning?.attemptCount ?? 0) + 1;
  tab.activeWarning = { url, warning, attemptCount };
  if (attemptCount <= MAX_WARNING_ATTEMPTS) {
    chrome.tabs.update(tabId, { url }).catch(ignoreClosedTab);
  } else if (attemptCount === MAX_WARNING_ATTEMPTS + 1) {
    replaceTab(tabId, url).catch(ignoreClosedTab);
  }
}

/** @param {number} tabId @param {string} url */
async function replaceTab(tabId, url) {
  const { windowId, index, active } = await chrome.tabs.get(tabId);
  await chrome.tabs.create({ windowId, index, active, url });
  await chrome.tabs.remove(tabId);
}

/** @param {number} tabId @param {Tab} tab */
function updateBadge(tabId, tab) {
  const verdict = tab.latestCheck?.verdict;
  if (!verdict) return;
  const { text, color } = BADGES[getSeverity(verdict)];
  Promise.all([
    chrome.action.setBadgeText({ tabId, text }),
    chrome.action.setBadgeBackgroundColor({ tabId, color }),
    chrome.action.setTitle({ tabId, title: `Blindlist: ${describeVerdict(verdict)[0]}` }),
  ]).catch(ignoreClosedTab);
}

// The button's state for tabs without a verdict.
statusListeners.add(({ protection }) => {
  void chrome.action.setBadgeText({ text: protection.state === "off" ? "off" : "" });
  void chrome.action.setTitle({ title: `Blindlist: ${describeProtection(protection).title}` });
});

// Reports each hop of a redirect chain, with its initiator, as the request starts.
chrome.webRequest.onBeforeRequest.addListener(
  ({ tabId, url, method, initiator, requestId, documentLifecycle }) => {
    if (tabId === chrome.tabs.TAB_ID_NONE || documentLifecycle === "prerender") return undefined;
    const tab = getTab(tabId);
    const caller = getCaller(initiator);
    const isRedirect = requestId === tab.requestId;
    if (caller === BROWSER_CALLER && !isRedirect) {
      tab.startEpoch();
      tab.activeWarning = undefined;
    }
    if (!isRedirect) tab.firstUrl = url;
    tab.requestId = requestId;
    tab.requestedUrl = url;
    tab.isSubmission = method !== "GET" || (isRedirect && tab.isSubmission);
    void checkNavigation(tabId, { url, caller, isRedirect, firstUrl: tab.firstUrl, isSubmission: tab.isSubmission });
    return undefined;
  },
  { urls: ["http://*/*", "https://*/*"], types: ["main_frame"] },
);

// Covers pages that arrive without a request: from the back/forward cache, a service worker or a prerender.
chrome.webNavigation.onCommitted.addListener(({ tabId, frameId, url, transitionType, transitionQualifiers }) => {
  if (frameId !== 0) return;
  const tab = getTab(tabId);
  if (/^https?:/.test(url)) {
    // A navigation that the dangerous page started can commit after the warning, and replace it.
    if (!PAGE_TRANSITIONS.includes(transitionType) || transitionQualifiers.includes("forward_back")) {
      tab.activeWarning = undefined;
    } else if (tab.activeWarning) {
      return openWarning(tabId, tab, tab.activeWarning.warning);
    }
    const isChecked = url === tab.requestedUrl;
    const isSubmission = isChecked ? tab.isSubmission : transitionType === "form_submit";
    if (!isChecked)
      void checkNavigation(tabId, { url, caller: getCaller("null"), isRedirect: false, firstUrl: url, isSubmission });
    if (!isSubmission) tab.committedUrl = url;
  } else if (!url.startsWith(WARNING_URL)) {
    tab.activeWarning = undefined;
    tab.latestCheck = undefined;
  }
  tab.requestedUrl = undefined;
  // The browser resets the badge at each commit.
  updateBadge(tabId, tab);
});

// A page that commits or navigates while the warning is loading cancels it.
chrome.webNavigation.onErrorOccurred.addListener(({ tabId, url }) => {
  const tab = tabs.get(tabId);
  if (tab?.activeWarning?.url === url) openWarning(tabId, tab, tab.activeWarning.warning);
});

chrome.webNavigation.onBeforeNavigate.addListener(({ tabId, frameId, url }) => {
  if (frameId === 0 && !url.startsWith(WARNING_URL)) WarningTab.releaseTab(tabId);
});

chrome.tabs.onActivated.addListener(({ tabId }) => tabs.get(tabId)?.warningTab.activateTab());

// A separate warning outlasts its page, since a tab that was opened for a download closes by itself.
chrome.tabs.onRemoved.addListener((tabId) => {
  getTab(tabId).isClosed = true;
  tabs.delete(tabId);
  WarningTab.releaseTab(tabId);
});

// Only the extension's own pages can send messages: it has no content script and no external listener.
chrome.runtime.onMessage.addListener((/** @type {PageMessage} */ message, sender, sendResponse) => {
  if (message.type === "check") {
    void checkUrl(message.url, message.caller).then(sendResponse);
    return true;
  }
  if (message.type === "get_status") {
    void fetchStatus().then(sendResponse);
    return true;
  }
  if (message.type === "get_verdict") {
    sendResponse(tabs.get(message.tabId)?.latestCheck?.verdict);
  } else if (message.type === "get_long_url") {
    sendResponse(longUrls.get(message.longUrlId));
  } else if (sender.tab?.id !== undefined) {
    const tab = getTab(message.tabId ?? sender.tab.id);
    tab.activeWarning = undefined;
    if (message.type === "proceed") tab.acceptVerdict(message.url, message.verdict);
    else if (message.type === "replace_page") openWarning(message.tabId, tab, message.warning);
    else tab.startEpoch();
    sendResponse();
  }
  return false;
});
