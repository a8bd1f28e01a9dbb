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
  reason?: string;
  suspected?: boolean;
}

type AgentEvent =
  | { event: "hello"; check_timeout_ms: number }
  | { event: "suspected"; id: number }
  | ({ event: "result"; id: number } & Verdict)
  | { event: "error"; message: string };

/** The state of a warning page, which is kept in the fragment of its URL. */
interface Warning {
  url: string;
  caller: string;
  verdict: Verdict;
  /** The page that "Go back" opens. */
  previousUrl?: string;
}

/** A message from one of the extension's pages to the service worker. */
type PageMessage =
  | { type: "check"; url: string; caller: string }
  | { type: "proceed"; url: string; verdict: Verdict }
  | { type: "go_back" }
  | { type: "get_verdict"; tabId: number };
