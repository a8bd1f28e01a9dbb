// The words for the agent's protection state.

const STATES = { protected: "Protection is on", degraded: "Protection is limited", off: "Protection is off" };

/** @type {Record<string, string | undefined>} */
const CAUSES = {
  agent_unavailable: "The Blindlist agent is not running, or not registered with this browser.",
  connecting: "Blindlist is connecting.",
  operator_unreachable: "The lookup service cannot be reached. Check the network connection.",
  service_full: "The lookup service has no capacity for this device.",
  no_fresh_version: "The lookup service has no current version of the blocklist.",
  lookups_failing: "The lookup service does not answer lookups.",
  prefilter_loading: "The local copy of the blocklist is being downloaded.",
  download_failed: "The local copy of the blocklist cannot be downloaded.",
  download_deferred: "The download of the local copy of the blocklist is postponed.",
  links_disabled: "Lookups are turned off, so matches with the local copy of the blocklist cannot be confirmed.",
  stopped: "The Blindlist agent has stopped.",
};

const AGE_UNITS = /** @type {const} */ ([
  ["day", 86_400],
  ["hour", 3600],
  ["minute", 60],
]);

/** Returns a title and, unless protection is on, the reason. @param {Protection} protection */
export function describeProtection({ state, cause }, holdsRequests = true) {
  if (!holdsRequests && state !== "off") {
    const reason = "A listed page loads before its warning. Run `blindlist extension install` to change that.";
    return { title: "Requests are not held", reason };
  }
  return { title: STATES[state], reason: cause && (CAUSES[cause] ?? cause) };
}

/** @param {number} seconds */
export function describeAge(seconds) {
  const [unit, unitSeconds] = AGE_UNITS.find(([, unitSeconds]) => seconds >= unitSeconds) ?? ["second", 1];
  return new Intl.RelativeTimeFormat("en").format(-Math.floor(seconds / unitSeconds), unit);
}
