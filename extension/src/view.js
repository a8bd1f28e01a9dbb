// Rendering for the warning page and the popup. URLs and list text reach the DOM only through `textContent`.

import { describeVerdict, getSeverity } from "./verdict.js";

const MAX_TEXT_LENGTH = 280;

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** @param {PageMessage} message */
export function sendMessage(message) {
  return chrome.runtime.sendMessage(message);
}

/** @param {string} tagName @param {string} text */
function createTextElement(tagName, text) {
  const element = document.createElement(tagName);
  // Control and bidirectional formatting characters could disguise the text.
  const visibleText = text.slice(0, MAX_TEXT_LENGTH).replace(/[\p{Cc}\p{Bidi_Control}]/gu, "\ufffd");
  element.textContent = text.length > MAX_TEXT_LENGTH ? `${visibleText}…` : visibleText;
  return element;
}

/** @param {Verdict} verdict @param {string} [url] */
export function renderVerdict(verdict, url) {
  const [title, explanation] = describeVerdict(verdict);
  document.title = getElement("title").textContent = title;
  getElement("explanation").textContent = explanation;
  document.body.dataset.status = verdict.status;
  document.body.dataset.severity = String(getSeverity(verdict));
  const rows = [
    // Credentials in front of the host are a common disguise.
    ["Address", url?.replace(/^(https?:\/\/)[^/]*@/, "$1")],
    ...(verdict.matches ?? []).flatMap((match) => [
      ["List entry", `${match.expression} (${match.threat_type})`],
      ["Publisher's note", match.detail],
    ]),
    ["List version", verdict.version?.toString()],
    ["Reason", verdict.reason],
  ];
  const cells = rows.flatMap(([label, value]) =>
    label && value ? [createTextElement("dt", label), createTextElement("dd", value)] : [],
  );
  getElement("details").replaceChildren(...cells);
}
