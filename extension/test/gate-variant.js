// One browser of measure-gate.js. For each line of input, a server delay in ms, it loads the page and prints the times.
// Usage: run-isolated node gate-variant.js VARIANT CLUSTER_DIRECTORY

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createPrivateKey } from "node:crypto";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Chromium, Firefox, writeFile } from "./browsers.js";
import { Site } from "./servers.js";
import { EXTENSION_DIRECTORY, readCpuTime, runBlindlist, waitUntil } from "./support.js";

const IS_FIREFOX = process.env.BROWSER_NAME === "firefox";
const [variant, clusterDirectory] = process.argv.slice(2);
const INSTALLATION_DIRECTORY = "/var/lib/blindlist-extension";
const EMPTY_LISTENER = `chrome.webRequest.onBeforeRequest.addListener(() => ({}), { urls: ["<all_urls>"] }, ["blocking"]);`;
const site = new Site();
let loadIndex = 0;

/** Replaces the installed package by one of `variant`, with the same ID. */
function replacePackage() {
  const directory = fs.mkdtempSync(join(tmpdir(), "variant-"));
  const sourceDirectory = variant === "listener" ? EXTENSION_DIRECTORY : variant;
  for (const name of ["icon.png", "src"])
    fs.cpSync(join(sourceDirectory, name), join(directory, name), { recursive: true });
  const manifest = JSON.parse(fs.readFileSync(join(sourceDirectory, "manifest.json"), "utf8"));
  writeFile(join(directory, "manifest.json"), { ...manifest, key: undefined });
  if (variant === "listener") writeFile(join(directory, "src/background.js"), EMPTY_LISTENER);
  const packageName = IS_FIREFOX ? "xpi" : "crx";
  if (IS_FIREFOX) execFileSync("zip", ["-r", `${directory}.xpi`, "."], { cwd: directory });
  else {
    const key = fs.readFileSync(join(INSTALLATION_DIRECTORY, "key.der"));
    const pem = createPrivateKey({ key, format: "der", type: "pkcs8" }).export({ format: "pem", type: "pkcs8" });
    writeFile(`${directory}.key`, pem);
    const flags = [`--pack-extension=${directory}`, `--pack-extension-key=${directory}.key`];
    execFileSync("chromium", ["--headless", "--no-sandbox", ...flags], { stdio: "pipe" });
  }
  fs.copyFileSync(`${directory}.${packageName}`, join(INSTALLATION_DIRECTORY, `blindlist.${packageName}`));
}

/** The PID namespace has only this process, the browser and its relays. */
function readBrowserCpuTime() {
  const processIds = fs.readdirSync("/proc").filter((name) => Number(name) > process.pid);
  return processIds.reduce((sum, processId) => sum + readCpuTime(processId), 0);
}

async function measureLoad(browser, tabId) {
  const title = String(loadIndex++);
  const scripts = Array.from(
    { length: 100 },
    (_, index) => `<script async src=//host-${index % 10}.test/${title}-${index}.js></script>`,
  );
  const url = `http://site.test/?body=${encodeURIComponent(`<title>${title}</title>${scripts.join("")}`)}`;
  site.requests.length = 0;
  await browser.evaluateScript(tabId, `void setTimeout(() => (location = "${url}"), 50)`);
  await waitUntil(`load ${title} of ${variant} has requested every script`, () => {
    assert.equal(site.findRequests("host-").length, 100);
    return true;
  });
  await sleep(200);
  const script = `document.title === "${title}" && performance.getEntriesByType("navigation")[0].loadEventEnd`;
  return waitUntil("the page has loaded", () => browser.evaluateScript(tabId, script));
}

const browser = IS_FIREFOX ? new Firefox() : new Chromium();
if (variant !== "none") runBlindlist("extension", "install", "--dir", clusterDirectory);
if (!["none", "installed"].includes(variant)) replacePackage();
await browser.startBrowser();
if (variant !== "none") await waitUntil("the worker runs", () => browser.findWorker(), 90_000);
const tabId = await browser.openTab("http://site.test/");
await waitUntil("the first page has loaded", () => browser.evaluateScript(tabId, `location.host === "site.test"`));
for await (const line of createInterface(process.stdin)) {
  site.delayMs = Number(line);
  const startCpuMs = readBrowserCpuTime();
  const wallMs = await measureLoad(browser, tabId);
  console.log(JSON.stringify({ wallMs, browserCpuMs: readBrowserCpuTime() - startCpuMs }));
}
await browser.stopBrowser();
site.stopServers();
