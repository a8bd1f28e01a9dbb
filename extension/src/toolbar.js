// The toolbar button, and the notification of an outage.

import { fetchStatus, statusListeners } from "./agent.js";
import { describeProtection } from "./protection.js";
import { Severity, describeVerdict, getSeverity } from "./verdict.js";
import { IS_FIREFOX } from "./warnings.js";

/** By severity. */
const BADGES = [undefined, { text: "?", color: "#f2b01e" }, { text: "!", color: "#b3261e" }];

/** Chromium grants `webRequestBlocking` only to an extension that a policy has installed. */
const holdsRequests = chrome.management.getSelf().then(({ installType }) => IS_FIREFOX || installType === "admin");
/** @type {Map<number, Verdict>} That of each tab's document. */
const verdicts = new Map();
let hasNotified = false;

/** @param {number} tabId @param {Verdict} verdict */
export function showVerdict(tabId, verdict) {
  verdicts.set(tabId, verdict);
  const [badge, [title, message]] = [BADGES[getSeverity(verdict)], describeVerdict(verdict)];
  // These values restore the state that all tabs share. The calls fail if the tab has closed.
  const [sharedText, sharedTitle] = /** @type {any[]} */ ([null, IS_FIREFOX ? null : ""]);
  void Promise.allSettled([
    chrome.action.setBadgeText({ tabId, text: badge?.text ?? sharedText }),
    badge && chrome.action.setBadgeBackgroundColor({ tabId, color: badge.color }),
    chrome.action.setTitle({ tabId, title: badge ? `Blindlist: ${title}` : sharedTitle }),
  ]);
  if (getSeverity(verdict) === Severity.UNCHECKED && !hasNotified) {
    void chrome.notifications.create("refusal", { type: "basic", iconUrl: "/icon.png", title, message });
  }
  hasNotified = verdict.status === "refused";
}

/** Returns what the popup shows. @param {number} tabId */
export async function getToolbarStatus(tabId = -1) {
  return { ...(await fetchStatus()), verdict: verdicts.get(tabId), holdsRequests: await holdsRequests };
}

statusListeners.add(async ({ protection }) => {
  const isHolding = await holdsRequests;
  void chrome.action.setBadgeText({ text: protection.state === "off" ? "off" : isHolding ? "" : "?" });
  void chrome.action.setTitle({ title: `Blindlist: ${describeProtection(protection, isHolding).title}` });
});
chrome.webNavigation.onCommitted.addListener(({ tabId, frameId }) => frameId === 0 && verdicts.delete(tabId));
chrome.tabs.onRemoved.addListener((tabId) => verdicts.delete(tabId));
