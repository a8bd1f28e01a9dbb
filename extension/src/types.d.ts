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

/** One hop of a top-level navigation. */
interface CheckedNavigation {
  url: string;
  caller: string;
  isRedirect: boolean;
  /** The URL of the first hop. */
  firstUrl: string;
  /** Whether this hop or an earlier one had a method other than GET. The extension never requests such a URL. */
  isSubmission: boolean;
}

/** The state of a warning page, which is kept in the fragment of its URL. */
interface Warning {
  url: string;
  /** Set if `url` is only a prefix. The service worker keeps the whole URL under this ID. */
  longUrlId?: string;
  isSubmission: boolean;
  /** Set if the warning has its own tab: the tab in which the page continues to load. */
  pageTabId?: number;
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
  | { type: "go_back"; tabId?: number }
  | { type: "replace_page"; warning: Warning; tabId: number }
  | { type: "get_status" }
  | { type: "get_long_url"; longUrlId: string }
  | { type: "get_verdict"; tabId: number };
