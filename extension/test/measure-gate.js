// Times the load of a page with 100 scripts on 10 hosts, alternately without and with the extension.
// Usage: BROWSER_NAME=chromium|firefox test/run-isolated node test/measure-gate.js [OPTIONS OF cluster up]

import fs from "node:fs";
import { cpus, loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { Chromium, Firefox } from "./browsers.js";
import { Site } from "./servers.js";
import { Cluster, runBlindlist, waitUntil } from "./support.js";

const [ROUND_COUNT, WARMUP_COUNT, LOAD_COUNT] = [3, 3, 11];
const SERVER_DELAYS_MS = [0, 30];
const [cluster, site] = [new Cluster(), new Site()];
let loadIndex = 0;

async function measureLoad(browser, tabId) {
  const title = String(loadIndex++);
  const scripts = Array.from(
    { length: 100 },
    (_, index) => `<script async src=//host-${index % 10}.test/${title}-${index}.js></script>`,
  );
  const url = `http://site.test/?body=${encodeURIComponent(`<title>${title}</title>${scripts.join("")}`)}`;
  site.requests.length = 0;
  await browser.evaluateScript(tabId, `void setTimeout(() => (location = "${url}"), 50)`);
  await waitUntil("every script is requested", () => site.findRequests("host-").length === 100);
  await sleep(200);
  const script = `document.title === "${title}" && performance.getEntriesByType("navigation")[0].loadEventEnd`;
  return waitUntil("the page has loaded", () => browser.evaluateScript(tabId, script));
}

await cluster.start(process.argv.slice(2));
console.log(
  `${cpus()[0].model}; minimum/median of ${LOAD_COUNT} loads, in ms, at server delays of ${SERVER_DELAYS_MS} ms`,
);
for (let round = 0; round < 2 * ROUND_COUNT; round++) {
  const browser = process.env.BROWSER_NAME === "firefox" ? new Firefox() : new Chromium();
  const hasExtension = round % 2 === 1;
  if (hasExtension) runBlindlist("extension", "install", "--dir", cluster.directory);
  await browser.startBrowser();
  if (hasExtension) await waitUntil("the worker runs", () => browser.findWorker());
  const tabId = await browser.openTab("http://site.test/");
  await sleep(3000);
  const summaries = [];
  for (site.delayMs of SERVER_DELAYS_MS) {
    const durations = [];
    while (durations.length < WARMUP_COUNT + LOAD_COUNT) durations.push(await measureLoad(browser, tabId));
    const sorted = durations
      .slice(WARMUP_COUNT)
      .map(Math.round)
      .sort((a, b) => a - b);
    summaries.push(`${sorted[0]}/${sorted[LOAD_COUNT >> 1]}`);
  }
  console.log(`${hasExtension ? "with" : "without"}: ${summaries.join(", ")}; load average ${loadavg()[0]}`);
  await browser.stopBrowser();
  runBlindlist("extension", "uninstall");
  fs.rmSync(browser.profileDirectory, { recursive: true, maxRetries: 5 });
}
site.stopServers();
await cluster.stop();
