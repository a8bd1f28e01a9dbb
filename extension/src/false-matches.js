// The matches of the prefilter that the agent has verified to be false. They keep a page open, but release no request.

import { RecentMap } from "./recent-map.js";

/** @type {Map<string, true>} By the hash of the matched expression. */
const falseMatches = new RecentMap(1024);

/** @param {Verdict} result */
export function recordMatches({ status, filter_matches: hashes = [] }) {
  if (status === "not_listed") hashes.forEach((hash) => falseMatches.set(hash, true));
  if (status === "listed") hashes.forEach((hash) => falseMatches.delete(hash));
}

/** Returns whether only such matches make the URL suspected. @param {Verdict} verdict */
export function isFalseMatch({ status, verified_threat_type, filter_matches: hashes }) {
  return status !== "listed" && !verified_threat_type && Boolean(hashes?.every((hash) => falseMatches.has(hash)));
}
