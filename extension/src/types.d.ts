type ThreatType = "malware" | "phishing" | "unwanted" | "other";

/** A list entry that covers the checked URL. A verified decision has no `detail`. */
interface Match {
  expression: string;
  threat_type: ThreatType;
  detail?: string;
}

/** The agent's result of a check, or the provisional `suspected`. */
interface Verdict {
  status: "listed" | "not_listed" | "refused" | "suspected";
  version?: number;
  matches?: Match[];
  code?: string;
  reason?: string;
  /** Whether the check continues, as it does with `suspected`, and except for a subresource after `agent_timeout` or `outage`. */
  isPending?: boolean;
  /** Whether the prefilter has matched. */
  suspected?: boolean;
  /** The hashes of the expressions that it has matched, also in a verdict from the cache. */
  filter_matches?: string[];
  /** The prefilter's threat type. */
  threat_type?: ThreatType;
  verified_threat_type?: ThreatType;
  /** With `suspected`: the Unix time by which a lookup that is not queued ends, and its duration. */
  lookup?: { endTimeMs: number; durationMs: number };
  /** At the time of a refusal. */
  protection?: Protection;
}

interface Protection {
  state: "protected" | "degraded" | "off";
  cause?: string;
}

interface AgentStatus {
  protection: Protection;
  version?: number | null;
  filter_version?: number | null;
  list_age_seconds?: number | null;
}

type AgentEvent =
  | { event: "connected" }
  | { event: "hello"; lookup_time_ms: number }
  | ({ event: "status" } & AgentStatus)
  | ({ event: "suspected"; id: number; version?: number; filter_matches?: string[] } & Partial<Match>)
  | { event: "waiting"; id: number }
  | ({ event: "result"; id: number } & Verdict)
  | { event: "error"; message: string }
  | { event: "silence"; message: string };

/** Each caller has its own cache and queue share in the agent. */
interface Caller {
  /** A host name, which the relay reduces to its site, or a name that starts with "#". */
  name: string;
  isNavigation?: boolean;
}

interface Check {
  url: string;
  caller: string;
  tabId?: number;
  resolve: (verdict: Verdict) => void;
  /** Absent for a subresource, whose check fails while the agent is silent. */
  onUpdate?: (verdict: Verdict) => void;
  /** The agent's latest `suspected` or verified decision. */
  verdict?: Verdict;
  /** Whether the agent's `waiting` is so old that an outage releases the request. */
  isOverdue?: boolean;
}

/** What the warning page shows. */
interface WarningState {
  url: string;
  verdict: Verdict;
  /** The method of the blocked request was not GET, so "Proceed" cannot repeat it. */
  isSubmission?: boolean;
  /** The tab that has opened the page's tab for this request. */
  sourceTabId?: number;
  /** The URL belongs to a private window, and must open in one. */
  isPrivate?: boolean;
  /** The warning follows the history entry of the listed document. */
  followsDocument?: boolean;
  /** The user has already chosen "Go back". */
  isLeaving?: boolean;
  /** Set if the warning has a tab of its own: the tab that it concerns, or -1. */
  pageTabId?: number;
}

type PageMessage =
  | { type: "accept"; tabId: number; isForNextTab: boolean; url: string; verdict: Verdict }
  | { type: "check"; url: string }
  | { type: "get_status"; tabId?: number };

/** Firefox has `originUrl` and `documentUrl` instead of `initiator`. */
type RequestDetails = Omit<chrome.webRequest.OnBeforeRequestDetails, "requestBody"> & {
  originUrl?: string;
  documentUrl?: string;
};
