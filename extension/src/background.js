// The background worker. Each imported module registers its listeners.

import { connectAgent } from "./agent.js";
import "./documents.js";
import "./downloads.js";
import "./gate.js";
import { addException } from "./policy.js";
import { getToolbarStatus } from "./toolbar.js";

// Only the extension's own pages can send messages, since it has no content script.
chrome.runtime.onMessage.addListener((/** @type {PageMessage} */ message, _, sendResponse) => {
  if (message.type === "accept") void addException(message.tabId, message.url, message.verdict).then(sendResponse);
  else void getToolbarStatus(message.tabId).then(sendResponse);
  return true;
});
// This listener makes the browser start the worker with the profile.
chrome.runtime.onStartup.addListener(() => {});
connectAgent();
