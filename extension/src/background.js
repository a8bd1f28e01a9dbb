// The background worker. Each imported module registers its listeners.

import { checkUrl, connectAgent } from "./agent.js";
import { USER_CALLER } from "./callers.js";
import "./documents.js";
import "./downloads.js";
import "./gate.js";
import { addException, getNextTabKey } from "./policy.js";
import { getToolbarStatus } from "./toolbar.js";

/** @param {PageMessage} message */
function handleMessage(message) {
  if (message.type === "get_status") return getToolbarStatus(message.tabId);
  if (message.type === "check") return checkUrl(message.url, USER_CALLER);
  const { tabId, isForNextTab, url, verdict } = message;
  return addException(isForNextTab ? getNextTabKey(tabId) : tabId, url, verdict);
}

// Only the extension's own pages can send messages, since it has no content script.
chrome.runtime.onMessage.addListener((message, _, sendResponse) => {
  void handleMessage(message).then(sendResponse);
  return true;
});
// This listener makes the browser start the worker with the profile.
chrome.runtime.onStartup.addListener(() => {});
connectAgent();
