// The toolbar popup: the verdict for the active tab, and the refusal policy.

import { getElement, renderVerdict, sendMessage } from "./view.js";

const checkbox = /** @type {HTMLInputElement} */ (getElement("warn-on-refusal"));
checkbox.checked = Boolean((await chrome.storage.local.get("warnOnRefusal")).warnOnRefusal);
checkbox.addEventListener("change", () => chrome.storage.local.set({ warnOnRefusal: checkbox.checked }));

const [tab] = await chrome.tabs.query({ active: true, currentWindow: true });
const verdict = tab?.id !== undefined && (await sendMessage({ type: "get_verdict", tabId: tab.id }));
if (verdict) renderVerdict(verdict);
