// The meaning of a verdict, and its words.

import { describeProtection } from "./protection.js";

/** A user who accepts one level has accepted the lower ones. */
export const Severity = { NONE: 0, UNCHECKED: 1, DANGEROUS: 2 };

/** The confirmed title, the provisional title, and the explanation. */
const THREATS = {
  phishing: [
    "Deceptive site",
    "Suspected deceptive site",
    "It may trick you into revealing passwords or payment details.",
  ],
  malware: [
    "This site distributes malware",
    "Suspected malware site",
    "It may install programs that steal or delete your data.",
  ],
  unwanted: [
    "This site distributes unwanted software",
    "Suspected unwanted software",
    "It may trick you into installing harmful programs.",
  ],
  other: [
    "This site is on the blocklist",
    "Suspected dangerous site",
    "The publisher of the list advises against opening it.",
  ],
};

/** A suspected URL stays dangerous after a refusal, since an operator can refuse at will. @param {Verdict} verdict */
export function getSeverity({ status, suspected, verified_threat_type }) {
  if (status === "not_listed") return Severity.NONE;
  return status === "refused" && !suspected && !verified_threat_type ? Severity.UNCHECKED : Severity.DANGEROUS;
}

/** Returns a title and an explanation. @param {Verdict} verdict */
export function describeVerdict(verdict) {
  const { status, matches, code, suspected, protection, threat_type, verified_threat_type, isPending } = verdict;
  if (status === "not_listed") return ["Not listed", "This page is not on the blocklist."];
  const threatType = matches?.[0]?.threat_type ?? verified_threat_type ?? threat_type ?? "other";
  const [title, provisionalTitle, explanation] = THREATS[threatType] ?? THREATS.other;
  if (status === "listed" || verified_threat_type) return [title, explanation];
  const suspicion = `${threatType === "other" ? "" : `${explanation} `}It matches the local copy of the blocklist`;
  if (status === "suspected") {
    return [
      provisionalTitle,
      `${suspicion}, and Blindlist is confirming that. If the match is false, the page opens by itself.`,
    ];
  }
  if (suspected) return ["This site is probably dangerous", `${suspicion}, but no confirmation came.`];
  if (code === "agent_timeout" || code === "connection_lost" || code === "stopped") {
    const remedy = isPending ? "It is checked when the agent answers. If this lasts" : "If this repeats";
    return ["The Blindlist agent did not answer", `The page may or may not be listed. ${remedy}, restart the agent.`];
  }
  if (code === "agent_unavailable") {
    return ["The Blindlist agent is not reachable", "Pages are not checked until the agent is running and registered."];
  }
  if (code === "invalid_url" || code === "url_too_long") {
    return ["This page could not be checked", "Its address is malformed or too long."];
  }
  const reason = (protection && describeProtection(protection).reason) ?? "The lookup service gave no answer.";
  return ["This page could not be checked", `${reason} The page may or may not be listed.`];
}
