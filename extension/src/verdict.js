// The meaning of a verdict, and its words.

/** A user who accepts one level has accepted the lower ones. */
export const Severity = { NONE: 0, UNCHECKED: 1, DANGEROUS: 2 };

const THREATS = {
  phishing: ["Deceptive site", "It may trick you into revealing passwords or payment details."],
  malware: ["This site distributes malware", "It may install programs that steal or delete your data."],
  unwanted: ["This site distributes unwanted software", "It may trick you into installing harmful programs."],
  other: ["This site is on the blocklist", "The publisher of the list advises against opening it."],
};

/** A suspected URL stays dangerous after a refusal, since an operator can refuse at will. @param {Verdict} verdict */
export function getSeverity({ status, suspected }) {
  if (status === "not_listed") return Severity.NONE;
  return status === "refused" && !suspected ? Severity.UNCHECKED : Severity.DANGEROUS;
}

/** Returns a title and an explanation. @param {Verdict} verdict */
export function describeVerdict({ status, matches, reason, suspected }) {
  if (status === "listed") return THREATS[matches?.[0]?.threat_type ?? "other"];
  if (status === "not_listed") return ["Not listed", "This page is not on the blocklist."];
  if (status === "suspected") {
    return ["This site is probably dangerous", "It matches the local copy of the blocklist. Confirming the match…"];
  }
  if (suspected) {
    return ["This site is probably dangerous", "It matches the local copy of the blocklist, but no confirmation came."];
  }
  if (reason?.startsWith("agent_unavailable:")) {
    return ["The Blindlist agent is not reachable", "Pages are not checked until the agent is running and registered."];
  }
  if (/^(invalid_url|url_too_long):/.test(reason ?? "")) {
    return ["This page could not be checked", "Its address is malformed or too long."];
  }
  return ["This page could not be checked", "The lookup service gave no answer, so the page may or may not be listed."];
}
