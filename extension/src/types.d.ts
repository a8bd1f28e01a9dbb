/** A list entry that covers the checked URL. */
interface Match {
  expression: string;
  threat_type: "malware" | "phishing" | "unwanted" | "other";
  detail: string;
}

/** The agent's result of a check, or the provisional `suspected`. */
interface Verdict {
  status: "listed" | "not_listed" | "refused" | "suspected";
  version?: number;
  matches?: Match[];
  code?: string;
  reason?: string;
  suspected?: boolean;
  /** With `suspected`: the longest time of one lookup. */
  lookupTimeMs?: number;
  /** Whether checks by pages were unanswered during this one, and so could take its slots. */
  isContended?: boolean;
  /** At the time of a final result. */
  protection?: Protection;
}

interface Protection {
  state: "protected" | "degraded" | "off";
  cause?: string;
}

interface AgentStatus {
  protection: Protection;
  list_age_seconds?: number | null;
}

type AgentEvent =
  | { event: "hello"; check_timeout_ms: number; lookup_time_ms: number }
  | ({ event: "status" } & AgentStatus)
  | { event: "suspected"; id: number }
  | ({ event: "result"; id: number } & Verdict)
  | { event: "error"; message: string };

/** One hop of a top-level navigation or of a download. */
interface CheckedNavigation {
  url: string;
  caller: string;
  isRedirect: boolean;
  /** Whether this hop or an earlier one had a method other than GET. The extension never requests such a URL. */
  isSubmission: boolean;
}

/** A check with what depends on its verdict. */
interface UrlCheck extends CheckedNavigation {
  /** See `Tab.checkOrigin`. */
  originCheck?: UrlCheck;
  tab: import("./tab.js").Tab;
  /** The position among the checks of `tab`. */
  index: number;
  verdict?: Verdict;
  startTime: number;
  previousUrl?: string;
  /** Set if it repeats the check of a page that can have created the document. It then only warns. */
  isInherited?: boolean;
  /** The downloads that depend on its verdict. */
  downloads: CheckedDownload[];
  /** The tabs that its page has opened, or has created a document in, before the answer. */
  openedTabs: import("./tab.js").Tab[];
}

/**
 * The checks of each page that can have started a download or created a document. A page is listed if one of its checks
 * is. One listed page suffices for a warning, but a deletion is irreversible and needs all.
 */
type Candidates = UrlCheck[][];

interface CheckedDownload {
  id: number;
  candidates: Candidates;
}

/** A page, with its frames, as the possible initiator of a download. */
interface DownloadSource {
  tab: import("./tab.js").Tab;
  /** Several if the page is an empty or `blob:` document whose creator is ambiguous. */
  candidates: Candidates;
  /** See the fields of `Tab`. */
  origin: string | undefined;
  processId: number | undefined;
  isInitial: boolean;
  isObserved: boolean;
  unreportedOrigins: Set<string>;
}

/** What the content script has reported of one navigation of its tab. A page can suppress any part. */
interface NavigationReport {
  /** The `getReportKey` of the destination of a `navigate` event, or of a link in a sandboxed page. */
  url?: string;
  /** Whether a link or form of the tab's own page has caused that event. */
  isByOwnLink?: boolean;
  /** That of the reporting document. "null" if it is opaque, as in a sandbox. */
  origin?: string;
  /** Whether an empty document, or one that navigates to a `blob:` URL, had no `window.name` at that time. */
  isUnnamed?: boolean;
}

/** The used part of the Navigation API. */
declare const navigation: EventTarget & {
  currentEntry: { index: number } | null;
  addEventListener(
    type: "navigate",
    listener: (
      event: Event & {
        downloadRequest: string | null;
        destination: { url: string; sameDocument: boolean };
        signal: AbortSignal;
        sourceElement?: Element | null;
      },
    ) => void,
  ): void;
};

/** A warning that replaces a tab's page. */
interface ActiveWarning {
  /** The URL of the latest attempt. */
  url: string;
  warning: Warning;
  /** That of the blank page which precedes it in a paused tab. */
  blankUrl: string;
  /** The URLs of all attempts. The commit of an earlier one can cancel the latest. */
  urls: string[];
  /** Set once the debugger must stay detached, because the warning itself is loading. */
  isUnpaused?: boolean;
  /** Covers and then replaces the tab. It is set until the warning has committed. */
  timer?: ReturnType<typeof setTimeout>;
}

/** The used fields of `Target.attachedToTarget` and `Fetch.requestPaused`. */
interface DebuggerEventParameters {
  sessionId?: string;
  targetInfo?: { type: string };
  requestId?: string;
  resourceType?: string;
}

/** The state of a warning page, which is kept in the fragment of its URL. */
interface Warning {
  url: string;
  /** Set if `url` is only a prefix. The service worker keeps the whole URL under this ID. */
  longUrlId?: string;
  isSubmission: boolean;
  /** Set if the warning has its own tab: the tab of the paused page. */
  pageTabId?: number;
  /** Set if the user has chosen "Go back" in that separate tab, so that the page opens `previousUrl` at once. */
  isLeaving?: boolean;
  caller: string;
  verdict: Verdict;
  /** The start of the check, as `Date.now()`. */
  startTime: number;
  /** The page that "Go back" opens. */
  previousUrl?: string;
}

/** A message from one of the extension's pages to the service worker. */
type PageMessage =
  | { type: "check"; url: string; caller: string }
  | { type: "proceed"; url: string; verdict: Verdict; tabId?: number }
  | { type: "replace_page"; warning: Warning; tabId: number }
  | { type: "is_cover" }
  | { type: "get_status" }
  | { type: "get_long_url"; longUrlId: string }
  | { type: "get_verdict"; tabId: number };
