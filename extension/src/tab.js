// One tab's checks, and what their verdicts do: cover and pause the page, replace it, and delete its downloads.

import { BROWSER_CALLER, checkUrl, createRefusal } from "./agent.js";
import { applyVerdicts, canDelete } from "./downloads.js";
import { PagePause } from "./page-pause.js";
import { isSameUrl } from "./redirect-chain.js";
import { Severity, describeVerdict, getSeverity } from "./verdict.js";
import { WarningTab, findTab, ignoreClosedTab } from "./warning-tab.js";
import { BLANK_URL, MAX_STORED_URL_LENGTH, WARNING_URL, createWarningUrl } from "./warning-url.js";

/** A tab whose page keeps cancelling the warning is replaced after this many attempts. */
const MAX_WARNING_ATTEMPTS = 10;
/** A page that delays the warning, as by a dialog, is covered after this time. */
const WARNING_TIMEOUT_MS = 2000;
/** Its tab is replaced this much later. A busy machine also delays the warning, and should not cost the tab's history. */
const REPLACEMENT_DELAY_MS = 15_000;
/** A covered page that causes more warnings is replaced at its next refusal. */
const MAX_WARNING_COUNT = 32;
/** The refused check of a download is repeated this often, up to `MAX_RETRY_COUNT` times. */
const RETRY_INTERVAL_MS = 60_000;
const MAX_RETRY_COUNT = 24 * 60;
/** A tab's deferred checks are limited to this number, and their URLs to this total length. */
const MAX_DEFERRED_CHECKS = { count: 256, length: 8 * 1024 * 1024 };
const NOTIFICATION_ID = "refusal";
const BADGES = [
  { text: "", color: "#1e7a46" },
  { text: "?", color: "#f2b01e" },
  { text: "…", color: "#4a5260" },
  { text: "!", color: "#b3261e" },
];

/** @type {Set<UrlCheck>} The refused checks that have downloads. */
const refusedChecks = new Set();
let hasNotified = false;

export class Tab {
  /** @type {Set<UrlCheck>} The checks that can still warn. Only the user ends them early, so a page hides nothing. */
  #openChecks = new Set();
  /** @type {UrlCheck[]} The checks of same-document navigations that the agent has not received yet, oldest first. */
  #deferredChecks = [];
  /** @type {UrlCheck[]} The checks of the URLs that led to the current document. That of its URL is last. */
  pageChecks = [];
  /** @type {Candidates} The pages that can have created the current empty or `blob:` document. */
  creators = [[]];
  /** @type {Map<string, Candidates>} The `creators` of the `blob:` documents in the tab's history, by URL. */
  #blobChecks = new Map();
  /** @type {UrlCheck[]} The checks among `creators` that can prevent a deletion, but cause no warning. */
  #excludedChecks = [];
  /** Whether the tab has committed a document. */
  hasCommitted = false;
  /** Whether the tab still has the empty document with which a page has opened it. */
  isInitial = false;
  /** @type {string | undefined} That of the current document, if it is known. */
  origin;
  /** @type {DownloadSource | undefined} The page that the current empty document has replaced, until its origin is known. */
  previousPage;
  /** @type {NavigationReport} That of the navigation that is about to start. */
  navigationReport = {};
  /** False from a commit until the document's content script has reported, which it never does on some pages. */
  isObserved = true;
  /** @type {Tab | undefined} */
  #opener;
  /** Whether a document has had `window.opener`, which a `noopener` link does not set. */
  hasOpenerReference = false;
  /** @type {number | undefined} The document's renderer process. Pages of one origin that can reach each other share it. */
  processId;
  /** @type {string | undefined} Differs between tabs whose browsing context groups differ. Undefined if it is unknown. */
  contextGroupId = "initial";
  isOpenedByFrame = false;
  /** @type {Set<string>} The origins from which the page can start a download that no event or content script reports. */
  unreportedOrigins = new Set();
  /** @type {import("./redirect-chain.js").RedirectChain | undefined} The latest navigation, until it commits. */
  navigation;
  /** @type {Tab["navigation"]} */
  previousNavigation;
  checkCount = 0;
  /** @type {UrlCheck | undefined} */
  latestCheck;
  /** @type {string | undefined} The latest committed page that caused no warning and that a GET request reopens. */
  committedUrl;
  /** @type {Map<string, number>} The severity that the user has accepted for each origin. */
  acceptedSeverities = new Map();
  /** @type {ActiveWarning | undefined} The warning that replaces the page, until the user leaves it. */
  activeWarning;
  #isReplaced = false;
  /** Whether the current document is the browser's PDF viewer. */
  isPdf = false;
  /** @type {string | undefined} The URL of the latest page that was replaced because it could not be paused. */
  #unpausedUrl;
  /** @type {string | undefined} That URL, from its verdict `not_listed` until that of the return to it. */
  #restoredUrl;
  /** The caller of navigations whose initiator is opaque or unknown. It changes with the page's origin. */
  opaqueCaller = `#${crypto.randomUUID()}`;

  /** @param {number} tabId `TAB_ID_NONE` for a download of an unknown tab. */
  constructor(tabId) {
    this.id = tabId;
    /** Shared with the opener, also after a `noopener` link. Only pages with the same value can navigate each other's tabs. */
    this.groupId = tabId;
    this.isClosed = tabId === chrome.tabs.TAB_ID_NONE;
    this.pagePause = new PagePause(tabId, () => this.#replaceUnpausedPage());
    this.warningTab = new WarningTab(tabId, () => this.#updatePause());
  }

  /** Ends the warnings of the first `checkCount` checks, including those that are still running. */
  startEpoch(checkCount = this.checkCount) {
    this.#openChecks = new Set([...this.#openChecks].filter(({ index }) => index >= checkCount));
    this.warningTab.removeWarnings(({ url }) => ![...this.#openChecks].some((check) => check.url === url));
  }

  /** @param {string} url @param {Verdict} verdict */
  acceptVerdict(url, verdict) {
    const origin = getOrigin(url);
    const severity = getSeverity(verdict);
    this.acceptedSeverities.set(origin, Math.max(severity, this.acceptedSeverities.get(origin) ?? Severity.NONE));
    this.warningTab.removeWarnings((warning) => warning.url === url || this.isAccepted(warning.url, warning.verdict));
    refusedChecks.forEach((check) => check.tab === this && this.#updateDownloads(check));
  }

  /** @param {string} url @param {Verdict} verdict */
  isAccepted(url, verdict) {
    // The browser may have upgraded an accepted URL to HTTPS.
    const origins = [url, url.replace(/^https:/, "http:")].map(getOrigin);
    return origins.some((origin) => getSeverity(verdict) <= (this.acceptedSeverities.get(origin) ?? Severity.NONE));
  }

  /** Starts a check, whose verdict arrives later. @param {CheckedNavigation} navigation */
  checkNavigation(navigation, isSameDocument = false) {
    const previousUrl = this.committedUrl === navigation.url ? undefined : this.committedUrl;
    /** @type {UrlCheck} */
    const check = {
      ...navigation,
      tab: this,
      index: this.checkCount++,
      startTime: Date.now(),
      previousUrl,
      downloads: [],
      openedTabs: [],
    };
    this.#openChecks.add((this.latestCheck = check));
    if (isSameDocument) this.#deferCheck(check);
    else this.#submitCheck(check);
    return check;
  }

  /** A map or an editor changes its URL faster than the slots carry lookups, and would fill its queue share. @param {UrlCheck} check */
  #deferCheck(check) {
    const checks = this.#deferredChecks;
    checks.push(check);
    const getTotalLength = () => checks.reduce((length, { url }) => length + url.length, 0);
    while (checks.length > MAX_DEFERRED_CHECKS.count || getTotalLength() > MAX_DEFERRED_CHECKS.length) {
      const [oldest] = checks.splice(0, 1);
      // No warning: the page has left this URL, and gains nothing that it would not by never taking it.
      oldest.verdict = createRefusal("queue_full", "the page changes its URL faster than it can be checked");
      this.#openChecks.delete(oldest);
      this.pageChecks = this.pageChecks.filter((other) => other !== oldest);
      this.#updateDownloads(oldest);
    }
    this.#submitDeferredCheck();
  }

  /** Submits the newest one, unless the page waits for the first verdict of a submitted check. */
  #submitDeferredCheck() {
    const deferredChecks = new Set(this.#deferredChecks);
    if (this.pageChecks.some((check) => !check.verdict && !deferredChecks.has(check))) return;
    const check = this.#deferredChecks.pop();
    if (check) this.#submitCheck(Object.assign(check, { startTime: Date.now() }));
  }

  /** @param {UrlCheck} check */
  #submitCheck(check) {
    const setVerdict = (/** @type {Verdict} */ verdict) => this.#setVerdict(check, verdict);
    void checkUrl(check.url, check.caller, setVerdict).then(setVerdict);
  }

  /** @param {UrlCheck} check @param {Verdict} verdict */
  async #setVerdict(check, verdict) {
    check.verdict = verdict;
    this.#submitDeferredCheck();
    check.openedTabs.forEach((tab) => tab.#checkOpenerUrl(check, verdict));
    this.updateBadge();
    this.#updateDownloads(check);
    if (getSeverity(verdict) !== Severity.UNCHECKED) {
      hasNotified &&= verdict.status === "suspected";
      this.#warnUser(check, verdict);
    } else if (await needsRefusalWarning(verdict, check)) {
      if (check.verdict === verdict) this.#warnUser(check, verdict);
    } else if (!hasNotified) {
      hasNotified = true;
      const [title, message] = describeVerdict(verdict);
      await chrome.notifications.create(NOTIFICATION_ID, { type: "basic", iconUrl: "/icon.png", title, message });
    }
    // An answer can follow `agent_unavailable`.
    if (getSeverity(verdict) <= Severity.UNCHECKED && verdict.code !== "agent_unavailable")
      this.#openChecks.delete(check);
  }

  /** Makes this new tab a part of the page of `opener`, which can write into it until it commits a page. @param {Tab} opener */
  setOpener(opener) {
    this.groupId = opener.groupId;
    this.#opener = opener;
    this.contextGroupId = opener.contextGroupId;
    const { candidates } = opener.getDownloadSource();
    this.isInitial = this.pageChecks.length === 0;
    this.origin ??= opener.origin;
    this.setOpenerChecks(candidates);
    // The tab's first request can precede its creation event.
    if (this.navigation) this.navigation.candidates = candidates;
    opener.unreportedOrigins.forEach((origin) => this.unreportedOrigins.add(origin));
    this.addEmptyDocument();
  }

  /** @param {Tab} other */
  isOpenedBy(other) {
    return this.#opener === other;
  }

  /** @param {Tab} other */
  canShareContextGroup(other) {
    return !this.contextGroupId || !other.contextGroupId || this.contextGroupId === other.contextGroupId;
  }

  /** Returns whether `window.opener` links this tab to `other`, so that their pages can reach each other. @param {Tab} other */
  isConnected(other) {
    if (!this.canShareContextGroup(other)) return false;
    const roots = [this.#findRootOpener(), other.#findRootOpener()];
    // A root with a reference has an unknown opener, as after a restart of the service worker.
    return roots[0] === roots[1] || roots.some((root) => root.hasOpenerReference);
  }

  /** Links this tab to the opener of `tab`, if `tab` has opened it and is losing its reference. @param {Tab} tab */
  skipOpener(tab) {
    if (this.#opener === tab && tab.hasOpenerReference) this.#opener = tab.#opener;
  }

  #findRootOpener() {
    /** @type {Tab} */
    let tab = this;
    while (tab.hasOpenerReference && tab.#opener) tab = tab.#opener;
    return tab;
  }

  get openerChecks() {
    return [...new Set(this.creators.flat())];
  }

  /** Applies the verdicts of `creators`, now or as they arrive, to the current document. @param {Candidates} creators */
  setOpenerChecks(creators) {
    this.creators = creators;
    for (const check of this.openerChecks.filter((check) => !this.#openChecks.has(check))) {
      const { verdict, openedTabs } = check;
      const hasAnswer = verdict?.status === "listed" || verdict?.status === "not_listed";
      if (!hasAnswer && !openedTabs.includes(this)) openedTabs.push(this);
      if (verdict && verdict.status !== "refused") this.#checkOpenerUrl(check, verdict);
    }
  }

  /** A popup that has never had `window.opener` can reach its opener only by a name. @param {boolean} wasUnnamed */
  excludeDisconnectedPopups(wasUnnamed) {
    const isExcluded = (/** @type {UrlCheck} */ { tab }) => tab.isOpenedBy(this) && !tab.isConnected(this);
    this.#excludedChecks = wasUnnamed ? this.openerChecks.filter(isExcluded) : [];
  }

  /** Keeps `creators` for a return to the `blob:` document `url`, until all are `not_listed`. @param {string} url */
  storeBlobChecks(url) {
    this.#blobChecks.set(url.split("#", 1)[0], this.creators);
    for (const [key, creators] of this.#blobChecks) {
      if (creators.flat().every(({ verdict }) => verdict?.status === "not_listed")) this.#blobChecks.delete(key);
    }
  }

  /** @param {string} url */
  getBlobChecks(url) {
    return this.#blobChecks.get(url.split("#", 1)[0]);
  }

  /** Repeats the opener's `check` in this tab if its `verdict` warns. The caller's cache or lookup answers it. @param {UrlCheck} check @param {Verdict} verdict */
  #checkOpenerUrl(check, verdict) {
    const { url, caller, isRedirect, isSubmission } = check;
    if (this.isClosed || !this.openerChecks.includes(check) || this.pageChecks.some((own) => own.url === url)) return;
    if (getSeverity(verdict) <= Severity.UNCHECKED || check.tab.isAccepted(url, verdict)) return;
    if (this.#excludedChecks.includes(check)) return;
    const inheritedCheck = this.checkNavigation({ url, caller, isRedirect, isSubmission });
    this.setPageChecks([Object.assign(inheritedCheck, { isInherited: true }), ...this.pageChecks]);
  }

  /** @returns {DownloadSource} */
  getDownloadSource() {
    const { origin, processId, isInitial, isObserved, unreportedOrigins } = this;
    const ownChecks = this.pageChecks.filter(({ isInherited }) => !isInherited);
    const candidates = this.creators.map((checks) => [...checks, ...ownChecks]);
    return { tab: this, candidates, origin, processId, isInitial, isObserved, unreportedOrigins };
  }

  /** Consumes `navigationReport`, which is no evidence for a later navigation. */
  takeNavigationReport() {
    const report = this.navigationReport;
    this.navigationReport = {};
    return report;
  }

  /**
   * Checks the root URL of `origin`, which is listed only if all its URLs are. That verdict opens no warning here.
   * Its expressions are among those of `pageCheck`, with whose lookup it shares a caller.
   * @param {UrlCheck} pageCheck @param {string} origin
   */
  static checkOrigin(pageCheck, origin) {
    const url = `${origin}/`;
    if (pageCheck.url === url) return pageCheck;
    if (pageCheck.originCheck?.url === url) return pageCheck.originCheck;
    /** @type {UrlCheck} */
    const check = { ...pageCheck, url, verdict: undefined, downloads: [], openedTabs: [] };
    const setVerdict = (/** @type {Verdict} */ verdict) =>
      check.tab.#updateDownloads(Object.assign(check, { verdict }));
    void checkUrl(url, check.caller, setVerdict).then(setVerdict);
    return (pageCheck.originCheck = check);
  }

  /** Records a new frame or window. Its initial empty document has its creator's origin, and no content script. */
  addEmptyDocument() {
    if (this.origin && this.pageChecks.length + this.openerChecks.length > 0) this.unreportedOrigins.add(this.origin);
  }

  /** Makes the download `id` depend on the verdicts of `candidates`, whichever came first. @param {number} id @param {Candidates} candidates */
  static addDownload(id, candidates) {
    if (!candidates.every((checks) => checks.some(canDelete))) return;
    const download = { id, candidates };
    void applyVerdicts(download);
    for (const check of new Set(candidates.flat())) {
      check.downloads.push(download);
      updateRetry(check);
      if (check.tab.isClosed && check.verdict?.status === "listed") check.tab.#warnUser(check, check.verdict);
    }
  }

  /** @param {UrlCheck} check */
  #updateDownloads(check) {
    check.downloads.forEach(applyVerdicts);
    if (check.downloads.length > 0) updateRetry(check);
  }

  /** Checks `url` again, and applies an answer to the downloads of its refused checks. @param {string} url @param {string} caller */
  static async repeatCheck(url, caller) {
    const verdict = await checkUrl(url, caller);
    for (const check of refusedChecks) {
      if (check.url === url && verdict.status !== "refused")
        check.tab.#updateDownloads(Object.assign(check, { verdict }));
    }
    return verdict;
  }

  /** @param {UrlCheck} check @param {Verdict} verdict */
  #warnUser(check, verdict) {
    const { url, caller, isSubmission, startTime, previousUrl } = check;
    if (isSameUrl(this.#restoredUrl, url)) {
      // The return can have another caller, whose cache lacks the answer.
      if (verdict.status === "suspected") return;
      this.#restoredUrl = undefined;
    }
    if (!this.#openChecks.has(check)) return;
    const warning = { url, caller, verdict, isSubmission, startTime, previousUrl };
    if (this.activeWarning) {
      const shown = this.activeWarning.warning;
      const isUpgrade = verdict.status === "listed" && shown.verdict.status !== "listed" && !shown.isLeaving;
      if (isUpgrade && !this.isClosed && !this.isAccepted(url, verdict)) this.openWarning(warning);
      else if (shown.verdict.code === "page_not_paused") this.#restoreUnpausedPage(warning);
    } else if (this.isAccepted(url, verdict)) {
      this.warningTab.removeWarnings((warning) => warning.url === url);
    } else if (this.#needsWarningTab(check, verdict)) {
      this.warningTab.setWarning(warning);
    } else if (!this.isClosed) {
      this.openWarning(warning);
    }
  }

  /**
   * Replacing the page cancels its request or discards the response, and the request may not be repeatable.
   * @param {UrlCheck} check @param {Verdict} verdict
   */
  #needsWarningTab({ isSubmission, downloads }, { status, suspected }) {
    const { warningCount } = this.warningTab;
    if (status === "suspected") return true;
    if (this.isClosed) return warningCount > 0 || downloads.length > 0;
    return status === "refused" && (suspected || isSubmission) && warningCount < MAX_WARNING_COUNT;
  }

  #updatePause() {
    return this.pagePause.setPaused(
      !this.isClosed && !this.activeWarning?.isUnpaused && this.warningTab.warningCount > 0,
    );
  }

  /** Stopping a suspected page takes precedence over keeping its response. An earlier page in the tab may run. */
  #replaceUnpausedPage() {
    const warning = this.#findPageWarning();
    // No debugger attaches to the PDF viewer, but a covered PDF can neither send a request nor get input.
    if (!warning || this.activeWarning || this.isClosed || this.isPdf) return;
    this.#unpausedUrl = this.pageChecks.at(-1)?.url;
    const refusal = createRefusal("page_not_paused", "the browser cannot pause this page during its lookup", true);
    this.openWarning({ ...warning, verdict: warning.verdict.status === "suspected" ? refusal : warning.verdict });
  }

  /** Returns to the page of `#replaceUnpausedPage` if all its matches were false. @param {Warning} warning Of the latest verdict. */
  #restoreUnpausedPage(warning) {
    if (this.isClosed || [...this.#openChecks].some(({ verdict }) => verdict?.status !== "not_listed")) return;
    this.#restoredUrl = this.#unpausedUrl;
    this.openWarning(warning);
  }

  /** Replaces the page. A covered page stays covered until the warning has committed. @param {Warning} warning */
  openWarning(warning) {
    this.committedUrl = warning.previousUrl;
    const url = createWarningUrl({ ...warning, pageTabId: undefined });
    const urls = [...(this.activeWarning?.urls ?? []), url];
    const timer = this.activeWarning?.timer ?? setTimeout(() => this.#coverPage(), WARNING_TIMEOUT_MS);
    this.activeWarning = { ...this.activeWarning, url, blankUrl: `${BLANK_URL}?${urls.length}`, urls, warning, timer };
    void (urls.length <= MAX_WARNING_ATTEMPTS ? this.#replacePage(this.activeWarning) : this.#replaceTab());
  }

  /**
   * A blank page replaces a paused one first, because the debugger's unanswered commands reach the next document.
   * @param {ActiveWarning} attempt
   */
  async #replacePage(attempt) {
    attempt.isUnpaused ||= this.warningTab.warningCount === 0;
    if (attempt.isUnpaused) await this.#updatePause();
    else if (this.#findPageWarning()) await this.pagePause.clearPage();
    const url = attempt.isUnpaused ? attempt.url : attempt.blankUrl;
    if (this.activeWarning === attempt) await chrome.tabs.update(this.id, { url }).catch(ignoreClosedTab);
  }

  /** Returns a warning for which the current document is covered, rather than a navigation or a download. */
  #findPageWarning() {
    return this.pageChecks.map(({ url }) => this.warningTab.getWarning(url)).find(Boolean);
  }

  #coverPage() {
    if (!this.activeWarning || this.#isReplaced) return;
    this.warningTab.setWarning({ ...this.activeWarning.warning, isLeaving: false });
    this.activeWarning.timer = setTimeout(() => this.#replaceTab(), REPLACEMENT_DELAY_MS);
  }

  /** Opens the warning in a new tab, and closes this one. */
  async #replaceTab() {
    const url = this.activeWarning?.url;
    if (!url || this.isClosed || this.#isReplaced) return;
    this.#isReplaced = true;
    const tab = await findTab(this.id);
    await chrome.tabs.create({ windowId: tab?.windowId, index: tab?.index, active: tab?.active, url });
    this.isClosed = true;
    // Unlike a removal, discarding runs no `beforeunload` listener. It can change the ID.
    const discardedTab = await chrome.tabs.discard(this.id).catch(() => undefined);
    await chrome.tabs.remove(discardedTab?.id ?? this.id).catch(ignoreClosedTab);
    this.startEpoch();
  }

  /**
   * Handles a commit while `attempt` is active. After that of the warning, only the user can start a navigation.
   * @param {ActiveWarning} attempt @param {string} url
   */
  handleWarningCommit(attempt, url) {
    if (url.startsWith(BLANK_URL) || url.startsWith(WARNING_URL)) {
      attempt.isUnpaused = true;
      this.setPageChecks([]);
      // The page is gone, so any further delay is not its doing.
      clearTimeout(attempt.timer);
      attempt.timer = undefined;
    }
    // A navigation that the dangerous page started can commit after the warning, and replace it.
    if (!attempt.urls.includes(url)) this.openWarning(attempt.warning);
    else this.warningTab.removeWarnings(() => true);
  }

  /** A tab closes by itself as its download starts. A warning that was loading then needs its own. */
  handleRemoval() {
    this.isClosed = true;
    const { timer, warning } = this.activeWarning ?? {};
    clearTimeout(timer);
    this.activeWarning = undefined;
    const hasDownload = [...this.#openChecks].some(({ downloads }) => downloads.length > 0);
    if (warning && timer && hasDownload && !this.#isReplaced)
      this.warningTab.setWarning({ ...warning, isLeaving: false });
    void this.#updatePause();
  }

  /** Ends the active warning, if it has committed. */
  leaveWarning() {
    if (!this.activeWarning || this.activeWarning.timer !== undefined) return;
    this.activeWarning = undefined;
    this.startEpoch();
  }

  /** Handles a commit, within the document or of a new one. @param {UrlCheck[]} checks See `pageChecks`. */
  setPageChecks(checks) {
    const [previous, current] = [this.pageChecks, checks].map((checks) => checks.at(-1));
    if (current && (!previous || getOrigin(previous.url) !== getOrigin(current.url))) {
      this.opaqueCaller = `#${crypto.randomUUID()}`;
    }
    this.pageChecks = checks;
    this.latestCheck = current;
    // No debugger attaches to a page of the browser, such as that of a new tab.
    this.#updatePause();
    this.updateBadge();
  }

  /** Returns the worse verdict of the page and of a later URL, such as a download. "Not listed" needs both. */
  getVerdict() {
    if (this.activeWarning) return this.activeWarning.warning.verdict;
    const getRank = (/** @type {Verdict | undefined} */ verdict) => (verdict ? getSeverity(verdict) : 0.5);
    const [page, latest] = [this.pageChecks.at(-1)?.verdict, this.latestCheck?.verdict];
    return getRank(latest) > getRank(page) ? latest : page;
  }

  updateBadge() {
    if (this.isClosed) return;
    const [tabId, verdict] = [this.id, this.getVerdict()];
    const { text, color } = BADGES[verdict ? getSeverity(verdict) : Severity.NONE];
    // No text and an empty title restore the button's state for tabs without a verdict.
    Promise.all([
      chrome.action.setBadgeText({ tabId, text: verdict && text }),
      verdict && chrome.action.setBadgeBackgroundColor({ tabId, color }),
      chrome.action.setTitle({ tabId, title: verdict ? `Blindlist: ${describeVerdict(verdict)[0]}` : "" }),
    ]).catch(ignoreClosedTab);
  }
}

/** @param {string} url */
export function getOrigin(url) {
  return new URL(url.replace(/^view-source:/, "")).origin;
}

/** Starts or ends the repetition of a download's `check`. @param {UrlCheck} check */
function updateRetry(check) {
  if (check.verdict?.status !== "refused") refusedChecks.delete(check);
  else if (!refusedChecks.has(check)) void retryCheck(check);
}

/** Repeats the refused `check` of a download until it has an answer. @param {UrlCheck} check */
async function retryCheck(check) {
  refusedChecks.add(check);
  for (let count = 0; count < MAX_RETRY_COUNT && refusedChecks.has(check); count++) {
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    if (refusedChecks.has(check)) await Tab.repeatCheck(check.url, check.caller);
  }
  refusedChecks.delete(check);
}

/** @param {Verdict} refusal @param {CheckedNavigation} navigation */
async function needsRefusalWarning({ code, isContended }, { url, caller, isRedirect }) {
  // The author of a page, a redirect or a URL can cause these refusals, to get a listed URL past the check.
  const isChosenBySite = caller !== BROWSER_CALLER || isRedirect;
  if (url.length > MAX_STORED_URL_LENGTH || (isChosenBySite && code === "queue_full")) return true;
  if (isContended && (code === "queue_full" || code === "timeout")) return true;
  // Escapes in the path can raise the number of expressions above the smallest queue capacity.
  if (code === "too_many_lookups" && new URL(url).pathname.includes("%")) return true;
  return Boolean((await chrome.storage.local.get("warnOnRefusal")).warnOnRefusal);
}
