// The toolbar popup: the verdict for the active tab, the protection, and the refusal policy.

import { describeAge, describeProtection } from "./protection.js";
import { getElement, renderVerdict, sendMessage } from "./view.js";

const checkbox = /** @type {HTMLInputElement} */ (getElement("warn-on-refusal"));
checkbox.checked = Boolean((await chrome.storage.local.get("warnOnRefusal")).warnOnRefusal);
checkbox.addEventListener("change", () => chrome.storage.local.set({ warnOnRefusal: checkbox.checked }));

const [tab] = await chrome.tabs.query({ active: true, currentWindow: true });
/** @type {AgentStatus & { verdict?: Verdict, holdsRequests: boolean }} */
const {
  protection,
  list_age_seconds: ageSeconds,
  verdict,
  holdsRequests,
} = await sendMessage({ type: "get_status", tabId: tab?.id });
if (verdict) renderVerdict(verdict);
const { title, reason = "" } = describeProtection(protection, holdsRequests);
getElement("protection").textContent = title;
getElement("protection-reason").textContent = reason;
if (typeof ageSeconds === "number")
  getElement("list-age").textContent = `The list was published ${describeAge(ageSeconds)}.`;
