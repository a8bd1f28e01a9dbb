// The meaning of a verdict, and its words.

import { describeProtection } from "./protection.js";

/** A user who accepts one level has accepted the lower ones. */
export const Severity = { NONE: 0, UNCHECKED: 1, PENDING: 2, DANGEROUS: 3 };

const THREATS = {
  phishing: ["Deceptive site", "It may trick you into revealing passwords or payment details."],
  malware: ["This site distributes malware", "It may install programs that steal or delete your data."],
  unwanted: ["This site distributes unwanted software", "It may trick you into installing harmful programs."],
  other: ["This site is on the blocklist", "The publisher of the list advises against opening it."],
};

/** A suspected URL stays dangerous after a refusal, since an operator can refuse at will. @param {Verdict} verdict */
export function getSeverity({ status, suspected }) {
  if (status === "not_listed") return Severity.NONE;
  if (status === "suspected") return Severity.PENDING;
  return status === "refused" && !suspected ? Severity.UNCHECKED : Severity.DANGEROUS;
}

/** Returns a title and an explanation. @param {Verdict} verdict */
export function describeVerdict({ status, matches, code, suspected, protection }) {
  if (status === "listed") return THREATS[matches?.[0]?.threat_type ?? "other"];
  if (status === "not_listed") return ["Not listed", "This page is not on the blocklist."];
  if (status === "suspected") {
    return [
      "Checking this address",
      "It resembles an entry of the blocklist, so Blindlist is looking it up. If it is not listed, this tab closes and the page appears. Until then, do not open a download from it.",
    ];
  }
  if (suspected) {
    return ["This site is probably dangerous", "It matches the local copy of the blocklist, but no confirmation came."];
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
