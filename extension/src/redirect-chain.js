// The URLs of one request or navigation, and their checks. The browser's event of a download names no tab, so recent
// chains also tell where a download came from.

/** The recent chains hold URLs of at most this many characters. */
const MAX_TOTAL_LENGTH = 32 * 1024 * 1024;
/** A chain counts as at least this long, which limits their number. */
const MIN_CHAIN_LENGTH = 32 * 1024;

/** @type {RedirectChain[]} Oldest first. */
const recentChains = [];

/** Returns whether the agent finds a host in `url`. @param {string} url */
export function isCheckable(url) {
  return /^(view-source:)?(blob:|filesystem:)?https?:/.test(url);
}

/** Ignores the fragment and an upgrade to HTTPS, which are not part of any expression. @param {string | undefined} first @param {string} second */
export function isSameUrl(first, second) {
  const normalizeUrl = (/** @type {string} */ url) => url.split("#", 1)[0].replace(/^https:/, "http:");
  return first !== undefined && normalizeUrl(first) === normalizeUrl(second);
}

/** Returns the most recent chain that satisfies `predicate`. @param {(chain: RedirectChain) => boolean} predicate */
export function findChain(predicate) {
  return recentChains.findLast(predicate);
}

export class RedirectChain {
  /** @type {string[]} */
  urls = [];
  /** @type {UrlCheck[]} Those of the first elements of `urls`. */
  checks = [];
  /** @type {string | undefined} That of the latest hop that `webRequest` has reported. */
  requestId;
  /** @type {string | undefined} Set if the initiator is known. */
  caller;
  /** Whether a hop had a method other than GET. */
  isSubmission = false;
  isPrerender = false;
  /** Whether `webRequest` has reported it as the navigation of a top-level frame. */
  isNavigation = false;
  /** Whether the final response is a PDF document. */
  isPdf = false;
  /** Whether `webNavigation` has reported the start, which in a new tab can follow the request. */
  hasStartEvent = false;
  /** Whether it has become a document or a download. */
  hasEnded = false;
  /** @type {number[]} The download that it has become, and the retries of that. */
  downloadIds = [];
  /** @type {NavigationReport} */
  report = {};

  /** @param {import("./tab.js").Tab} tab @param {string} url */
  constructor(tab, url) {
    this.tab = tab;
    this.startUrl = url;
    this.earlierCheckCount = tab.checkCount;
    /** The pages that can have started the chain, by default the one that was open in `tab`. */
    this.candidates = tab.getDownloadSource().candidates;
    this.addUrl(url);
  }

  /** Makes the chain available to `findChain`. */
  registerChain() {
    recentChains.push(this);
    let totalLength = 0;
    const excessIndex = recentChains.findLastIndex(({ urls }) => {
      totalLength += urls.reduce((length, url) => length + url.length, MIN_CHAIN_LENGTH);
      return totalLength > MAX_TOTAL_LENGTH;
    });
    recentChains.splice(0, excessIndex + 1);
    return this;
  }

  /** Several events can report one hop. @param {string} url */
  addUrl(url) {
    if (isCheckable(url) && !this.hasUrl(url)) this.urls.push(url);
  }

  /** @param {string} url */
  hasUrl(url) {
    return this.urls.some((other) => isSameUrl(other, url));
  }

  /** Checks the hops that have no check yet. */
  checkUrls() {
    const { tab, caller = tab.opaqueCaller, isSubmission, checks } = this;
    for (const url of this.urls.slice(checks.length)) {
      checks.push(tab.checkNavigation({ url, caller, isRedirect: checks.length > 0, isSubmission }));
    }
  }
}
