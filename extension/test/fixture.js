// One cluster, site and browser for the tests of a file. BROWSER_NAME selects "chromium" or "firefox".

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Chromium, DOWNLOAD_DIRECTORY, Firefox, writeFile } from "./browsers.js";
import { after, afterEach, before } from "./runner.js";
import { AgentProxy, Site } from "./servers.js";
import { Cluster, runBlindlist, waitUntil } from "./support.js";

export const IS_FIREFOX = process.env.BROWSER_NAME === "firefox";
export const PREFILTER_OPTIONS = ["--set", "generation.prefilter_bits=16"];
export const browser = IS_FIREFOX ? new Firefox() : new Chromium();
export const cluster = new Cluster();
export const site = new Site();
export let proxy;

async function installExtension(configPath) {
  runBlindlist("extension", "install", "--config", configPath);
  await browser.startBrowser();
}

/** `startBrowser` gets the path of an agent's configuration whose socket is the proxy. */
export function setUpSuite(clusterOptions, startBrowser = installExtension) {
  before(async () => {
    await cluster.start(clusterOptions);
    const [configPath, socketPath] = ["agent.toml", "proxy.sock"].map((name) =>
      join(cluster.directory, "nodes/agent", name),
    );
    const config = fs.readFileSync(join(cluster.directory, "nodes/agent/config.toml"), "utf8");
    writeFile(configPath, config.replace(/^api_socket = .*/m, `api_socket = ${JSON.stringify(socketPath)}`));
    proxy = new AgentProxy(socketPath, cluster.socketPath);
    await startBrowser(configPath);
    await waitUntil("the worker runs", () => browser.findWorker(), 60_000);
    await waitUntilChecking();
  });
  afterEach(resetBrowser);
  after(async () => {
    await browser.stopBrowser();
    site.stopServers();
    proxy.stopServer();
    await cluster.stop();
  });
}

let readinessIndex = 0;

export async function waitUntilChecking() {
  await waitUntil("the extension checks pages", async () => {
    const url = `http://ready.test/${readinessIndex++}`;
    const tabId = await openPage(url);
    await browser.closeTab(tabId);
    return proxy.checks.some((check) => check.url === url);
  });
}

export async function resetBrowser() {
  proxy.mapEvent = (event) => [event];
  proxy.resumeLookups();
  const remainingTabId = await browser.openTab("about:blank");
  await waitUntil("the tabs have closed", async () => {
    const tabs = (await browser.listTabs()).filter(({ id }) => id !== remainingTabId);
    await Promise.allSettled(tabs.map(({ id }) => browser.closeTab(id)));
    return tabs.length === 0;
  });
  listFiles().forEach((name) => fs.rmSync(join(DOWNLOAD_DIRECTORY, name), { force: true }));
  site.stallsDownloads = false;
  site.supportsRanges = true;
  site.redirects.clear();
  site.requests.length = proxy.checks.length = 0;
}

export const listFiles = () => fs.readdirSync(DOWNLOAD_DIRECTORY).sort();
export const createPageUrl = (url, body) => `${url}?body=${encodeURIComponent(body).replaceAll("'", "%27")}`;
export const createScriptUrl = (url, script) => createPageUrl(url, `<!doctype html><body><script>${script}</script>`);
export const runScript = (tabId, script) => browser.evaluateScript(tabId, `void setTimeout(() => { ${script} }, 50)`);

export function waitForFile(size) {
  const isComplete = (name) => /^file\.\w+$/.test(name) && fs.statSync(join(DOWNLOAD_DIRECTORY, name)).size === size;
  return waitUntil(`a file has ${size} bytes`, () => listFiles().some(isComplete));
}

export function waitForPage(tabId, url) {
  const script = `document.readyState === "complete" && location.href`;
  return waitUntil(`${url.slice(0, 80)} has loaded`, async () => {
    const actual = await browser.evaluateScript(tabId, script);
    if (actual === url) return true;
    const text = await browser.evaluateScript(tabId, "document.body?.textContent.replace(/\\s+/g, ' ')");
    throw new Error(JSON.stringify([actual, text, tabId, await browser.listTabs()]).slice(0, 2000));
  });
}

export async function openPage(url) {
  const tabId = await browser.openTab(url);
  await waitForPage(tabId, url);
  return tabId;
}

export function clickLink(tabId, url, attributes = "") {
  return runScript(
    tabId,
    `document.body.innerHTML = '<a href="${url}" ${attributes}>Link</a>'; document.links[0].click()`,
  );
}

/** Returns the tab of the form. */
export async function submitForm(url) {
  const tabId = await openPage(
    createPageUrl("http://form.test/", `<form method=post action=${url}><input name=amount value=5></form>`),
  );
  await runScript(tabId, "document.forms[0].submit()");
  return tabId;
}

/** Adds a frame at `url` that runs `script`, and waits for its load. */
export async function embedFrame(tabId, url, script = "") {
  const source = createScriptUrl(url, `${script}; setInterval(() => parent.postMessage(0, "*"), 50)`);
  await runScript(
    tabId,
    `onmessage = () => (self.messageTime = Date.now()); document.body.innerHTML = '<iframe src="${source}"></iframe>'`,
  );
  await waitUntil("the frame runs", () => browser.evaluateScript(tabId, "self.messageTime"));
}

/** The timers of a tab in the background run once a second. */
export const waitForEmptyFrame = (tabId) =>
  waitUntil("the frame has stopped", () => browser.evaluateScript(tabId, "Date.now() - self.messageTime > 3000"));

export async function listWarnings() {
  return (await browser.listTabs()).filter(({ url }) => url.startsWith(`${browser.extensionUrl}src/warning.html`));
}

/** Waits until the only warning has `status` and matches `pattern`, and returns its tab. */
export function waitForWarning(status, pattern = /./) {
  const script = "{ status: document.body.dataset.status, text: document.body.innerText }";
  return waitUntil(`the only warning is ${status} and matches ${pattern}`, async () => {
    // A tab that closes meanwhile never responds.
    const readWarning = async ({ id }) => ({
      id,
      ...(await Promise.race([browser.evaluateScript(id, script), sleep(2000).then(() => ({ status: "unknown" }))])),
    });
    // In a sandbox the page has no status, and a separate tab has the warning.
    const warnings = (await Promise.all((await listWarnings()).map(readWarning))).filter((warning) => warning.status);
    const isExpected = warnings.length === 1 && warnings[0].status === status && pattern.test(warnings[0].text);
    if (!isExpected) throw new Error(JSON.stringify([warnings, await browser.listTabs()]).slice(0, 1500));
    return warnings[0].id;
  });
}

/** Waits until a warning has replaced a listed page. A slow browser first shows a separate one. */
export function waitForWarningInPlace(pattern = /./) {
  return waitUntil("the warning is in the page's tab", async () => {
    const tabId = await waitForWarning("listed", pattern);
    return (await listWarnings()).some(({ id, url }) => id === tabId && !url.endsWith("&separate")) && tabId;
  });
}

export const waitForNoWarning = () => waitUntil("no warning is open", async () => (await listWarnings()).length === 0);
export const clickButton = (tabId, id) => runScript(tabId, `document.getElementById("${id}").click()`);
export const expectNoRequest = (prefix) => assert.deepEqual(site.findRequests(prefix), []);

/** Evaluates `expression` in a page of the extension. */
export async function evaluateInExtension(expression) {
  const tabId = await openPage(`${browser.extensionUrl}src/popup.html`);
  return browser.evaluateScript(tabId, expression).finally(() => browser.closeTab(tabId));
}

/** Waits until the toolbar has `expected` as its badge for the tab at `url`, and returns the popup's tab. */
export async function waitForToolbar(url, expected, popupPattern) {
  const tabId = await openPage(`${browser.extensionUrl}src/popup.html`);
  const findTab = `chrome.tabs.query({}).then((tabs) => tabs.find((tab) => tab.url === "${url}").id)`;
  await waitUntil(`a tab shows ${url}`, () =>
    browser.evaluateScript(tabId, `${findTab}.then((id) => chrome.tabs.update(id, { active: true }))`),
  );
  await waitUntil(`the badge is "${expected}"`, async () => {
    const script = `${findTab}.then((tabId) => chrome.action.getBadgeText({ tabId }))`;
    assert.equal(await browser.evaluateScript(tabId, script), expected);
    return true;
  });
  await runScript(tabId, "location.reload()");
  const readText = () => browser.evaluateScript(tabId, "document.body.textContent.replace(/\\s+/g, ' ')");
  await waitUntil(
    `the popup matches ${popupPattern}`,
    async () => (assert.match(await readText(), popupPattern), true),
  );
  return tabId;
}

const usedHosts = new Set();

/** Returns a new unlisted host whose hash starts with the same 16 bits as that of `phishing.test`. */
export function createFalseMatchHost(prefix = "", suffix = "test") {
  const getPrefix = (host) => createHash("sha256").update(`${host}/`).digest().readUInt16BE();
  const expected = getPrefix("phishing.test");
  for (let index = 0; ; index++) {
    const host = `${prefix}collision-${usedHosts.size}-${index}.${suffix}`;
    if (getPrefix(host) === expected) return (usedHosts.add(host), host);
  }
}

/** Writes to the directory SCREENSHOTS, if that is set. */
export async function saveScreenshot(name, tabId) {
  if (!process.env.SCREENSHOTS) return;
  const path = join(process.env.SCREENSHOTS, `${process.env.BROWSER_NAME}-${name}.png`);
  fs.writeFileSync(path, await browser.captureScreenshot(tabId), "base64");
}
