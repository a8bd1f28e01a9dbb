// A stopped worker, floods, outages, private windows and restarts let no listed page through.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { writeFile } from "./browsers.js";
import {
  IS_FIREFOX,
  PREFILTER_OPTIONS,
  browser,
  clickButton,
  clickLink,
  cluster,
  createFalseMatchHost,
  createPageUrl,
  embedFrame,
  evaluateInExtension,
  expectNoRequest,
  listFiles,
  listWarnings,
  openPage,
  proxy,
  runScript,
  saveScreenshot,
  setUpSuite,
  site,
  submitForm,
  waitForEmptyFrame,
  waitForNoWarning,
  waitForPage,
  waitForToolbar,
  waitForWarning,
  waitForWarningInPlace,
  waitUntilChecking,
} from "./fixture.js";
import { describe, it } from "./runner.js";
import { runBlindlist, waitUntil } from "./support.js";

const LISTED_URL = "https://phishing.test/";
const countChecks = (url) => proxy.checks.filter((check) => check.url === url).length;

const readProtectionState = () =>
  evaluateInExtension(`chrome.runtime.sendMessage({ type: "get_status" }).then((status) => status.protection.state)`);

const INTERRUPTIONS = {
  stops: () => browser.stopWorker(),
  "is killed": async () => process.kill(await browser.findExtensionProcessId(), "SIGKILL"),
};

/** A status arrives on the navigations' connection, and a request needs that of the subresources. */
async function waitUntilReconnected() {
  await waitUntil("protection is on", async () => (await readProtectionState()) === "protected");
  const tabId = await openPage("http://ready.test/");
  await waitUntil("a request succeeds", () => browser.evaluateScript(tabId, `fetch("/data").then(({ ok }) => ok)`));
}

/** Calls `callback` with the worker's global object. `helperTabId` shows a page of the extension. */
async function evaluateInBackground(helperTabId, callback) {
  return IS_FIREFOX
    ? browser.evaluateScript(helperTabId, `chrome.runtime.getBackgroundPage().then(${callback})`)
    : browser.evaluateScript((await browser.findWorker()).targetId, `(${callback})(self)`);
}

function openPrivateWindow(url) {
  if (!IS_FIREFOX)
    return evaluateInExtension(`chrome.windows.create({ incognito: true, url: "${url}" }).then(() => true)`);
  return browser.evaluateInChrome(`(async () => {
    const privateWindow = OpenBrowserWindow({ private: true });
    await new Promise((resolve) => privateWindow.addEventListener("load", resolve, { once: true }));
    await privateWindow.delayedStartupPromise;
    privateWindow.openTrustedLinkIn("${url}", "current");
  })()`);
}

describe("faults", () => {
  setUpSuite(PREFILTER_OPTIONS);

  for (const [name, interruptWorker] of Object.entries(INTERRUPTIONS)) {
    it(`keeps holding a page, a frame and a POST if the worker ${name}`, async () => {
      const [frameUrl, formUrl] = [`${LISTED_URL}frame`, `https://${createFalseMatchHost()}/`];
      proxy.pauseLookups();
      await runScript(
        await openPage("https://frames.test/"),
        `document.body.innerHTML = "<iframe src=${frameUrl}></iframe>"`,
      );
      await clickLink(await openPage("https://site.test/"), LISTED_URL);
      const formTabId = await submitForm(formUrl);
      await waitUntil("two warnings show", async () => (await listWarnings()).length === 2 && countChecks(frameUrl));
      await interruptWorker();
      await waitUntil("a new worker repeats the checks", () =>
        [LISTED_URL, frameUrl, formUrl].every((url) => countChecks(url) > 1),
      );
      proxy.resumeLookups();
      await waitForPage(formTabId, formUrl);
      await waitForWarning("listed");
      expectNoRequest("phishing.test");
      assert.deepEqual(
        site.requests.filter(({ url }) => url === formUrl).map(({ body }) => body),
        ["amount=5"],
      );
    });
  }

  it("keeps holding while the worker's process is suspended", async () => {
    const [tabId, processId] = [await openPage("https://site.test/"), await browser.findExtensionProcessId()];
    process.kill(processId, "SIGSTOP");
    await clickLink(tabId, `${LISTED_URL}file.txt`);
    await sleep(4000);
    process.kill(processId, "SIGCONT");
    await waitForWarning("listed");
    expectNoRequest("phishing.test");
  });

  it("keeps a warning and an exception when the worker stops", async () => {
    const tabId = await browser.openTab(LISTED_URL);
    await waitForWarning("listed");
    await browser.stopWorker();
    await runScript(tabId, "location.reload()");
    await waitUntil("the page has reloaded", () =>
      browser.evaluateScript(tabId, "performance.getEntriesByType('navigation')[0].type === 'reload'"),
    );
    await clickButton(await waitForWarning("listed"), "proceed");
    await waitForPage(tabId, LISTED_URL);
    await browser.stopWorker();
    await clickLink(tabId, "/next");
    await waitForPage(tabId, `${LISTED_URL}next`);
  });

  it("keeps the warning of a closed page whose replacement connects after the timeout", async () => {
    const helperTabId = await openPage(`${browser.extensionUrl}src/popup.html`);
    const evaluateInWorker = (callback) => evaluateInBackground(helperTabId, callback);
    // The replacement does not commit, and this port stands for its page, which starts while the tab closes.
    const connectLate = `(tabId, change, { url }) => {
      const name = /\\?(.*)&separate$/.exec(url)?.[1];
      if (name) (self.port = chrome.runtime.connect({ name })).onMessage.addListener(() => (self.isConnected = true));
    }`;
    await browser.evaluateScript(helperTabId, `chrome.tabs.onUpdated.addListener(${connectLate})`);
    await evaluateInWorker(
      "({ chrome: { tabs } }) => void ([tabs.original, tabs.update] = [tabs.update, async () => {}])",
    );
    try {
      await runScript(await openPage("https://shared-host.test/"), "history.pushState(null, '', '/downloads/')");
      await waitUntil("the port has connected", () => browser.evaluateScript(helperTabId, "self.isConnected"));
      await waitUntil("the page has closed", async () =>
        (await browser.listTabs()).every(({ url }) => !url.includes("shared-host.test")),
      );
      await waitForWarning("listed");
    } finally {
      await evaluateInWorker("({ chrome: { tabs } }) => void (tabs.update = tabs.original)");
    }
  });

  it("keeps the tab and the history of a listed page whose replacement is too slow", async () => {
    const helperTabId = await openPage(`${browser.extensionUrl}src/popup.html`);
    const tabId = await openPage("https://site.test/");
    await clickLink(tabId, "https://shared-host.test/");
    await waitForPage(tabId, "https://shared-host.test/");
    const dropNextUpdate =
      "({ chrome: { tabs } }) => { const { update } = tabs; tabs.update = async () => void (tabs.update = update) }";
    await evaluateInBackground(helperTabId, dropNextUpdate);
    await runScript(tabId, "history.pushState(null, '', '/downloads/')");
    const warningTabId = await waitForWarningInPlace();
    await runScript(warningTabId, "history.go(-3)");
    await waitForPage(warningTabId, "https://site.test/");
  });

  async function expectServiceDuringFlood(script) {
    await runScript(await openPage("https://flood.test/"), `${script}; open("${LISTED_URL}")`);
    await openPage(`https://${createFalseMatchHost()}/`);
    await waitForWarning("listed");
    ["phishing.test", "toolbar.test"].forEach(expectNoRequest);
  }

  const createFlood = (count, url) => `for (let index = 0; index < ${count}; index++) fetch(${url}).catch(() => {})`;
  for (const [name, script] of Object.entries({
    "2,000 unlisted URLs": createFlood(2000, "`/${index}?empty`"),
    "2,000 listed URLs": createFlood(2000, "`https://toolbar.test/${index}`"),
    "40 URLs of 1 MB": createFlood(40, "`https://toolbar.test/${index}`.padEnd(1e6, 'a')"),
  })) {
    it(`blocks a page's popup and serves the user during requests for ${name}`, () => expectServiceDuringFlood(script));
  }

  it("blocks a page's popup and serves the user during requests for 70 sites in frames", async () => {
    // Firefox would start 70 processes before it loads the user's page, which takes minutes on busy CPUs.
    const preference = "fission.webContentIsolationStrategy";
    if (IS_FIREFOX) await browser.evaluateInChrome(`Services.prefs.setIntPref("${preference}", 0)`);
    await expectServiceDuringFlood(
      "for (let index = 0; index < 70; index++) document.body.append(Object.assign(document.createElement('iframe'), { src: `https://frame-${index}.test/?body=<img src=//toolbar.test/${index}>` }))",
    ).finally(() => IS_FIREFOX && browser.evaluateInChrome(`Services.prefs.clearUserPref("${preference}")`));
  });

  it("withdraws the lookups of a page that the tab has left", async () => {
    const codes = [];
    proxy.mapEvent = (event) => (codes.push(event.code), [event]);
    const tabId = await openPage("https://first.test/");
    await cluster.pauseNodesDuring("b-frontend", async () => {
      await runScript(
        tabId,
        `navigator.sendBeacon("https://toolbar.test/"); setTimeout(() => (location = "https://second.test/"), 300)`,
      );
      await waitUntil("the agent has cancelled the lookup", () => codes.includes("cancelled"));
    });
    expectNoRequest("toolbar.test");
  });

  it("holds a POST and a listed page while the agent hangs, and continues both when it answers", async () => {
    const url = "https://unlisted.test/";
    const formTabId = await openPage(createPageUrl("https://form.test/", `<form method=post action=${url}>`));
    const linkTabId = await openPage("https://site.test/");
    await cluster.pauseNodesDuring("agent", async () => {
      await runScript(formTabId, "document.forms[0].submit()");
      await saveScreenshot("refused", await waitForWarning("refused", /^(?![^]*Check again)[^]*did not answer/));
      await clickLink(linkTabId, LISTED_URL);
      await waitUntil("two warnings show", async () => (await listWarnings()).length === 2);
      ["unlisted.test", "phishing.test"].forEach(expectNoRequest);
    });
    await waitForPage(formTabId, url);
    assert.equal(await waitForWarning("listed"), linkTabId);
    assert.deepEqual(
      site.findRequests("unlisted.test").map(({ method }) => method),
      ["POST"],
    );
    expectNoRequest("phishing.test");
  });

  it("fails a subresource while the agent hangs, and opens only a host that the user accepts", async () => {
    const tabId = await openPage("https://site.test/");
    await cluster.pauseNodesDuring("agent", async () => {
      assert.equal(await browser.evaluateScript(tabId, `fetch("${LISTED_URL}").catch(() => "blocked")`), "blocked");
      await clickLink(tabId, "https://unlisted.test/");
      await clickButton(await waitForWarning("refused", /did not answer/), "proceed");
      await waitForPage(tabId, "https://unlisted.test/");
      await clickLink(tabId, "/next");
      await waitForPage(tabId, "https://unlisted.test/next");
      await waitForNoWarning();
    });
    expectNoRequest("phishing.test");
  });

  it("does not take a delay of the native messages for a hung agent", async () => {
    const tabId = await openPage("https://site.test/");
    // The PID namespace has only this test's processes. A stopped relay stands for a browser that serves it late.
    const relayIds = execFileSync("pgrep", ["-f", "extension relay"], { encoding: "utf8" }).trim().split("\n");
    relayIds.forEach((processId) => process.kill(Number(processId), "SIGSTOP"));
    try {
      await browser.evaluateScript(tabId, `void (self.result = fetch("/data").then(({ status }) => status, String))`);
      await sleep(8000);
    } finally {
      // A relay whose port has closed can have exited.
      const remainingIds = relayIds.filter((processId) => fs.existsSync(`/proc/${processId}`));
      remainingIds.forEach((processId) => process.kill(Number(processId), "SIGCONT"));
    }
    assert.equal(await browser.evaluateScript(tabId, "self.result"), 200);
  });

  it("releases no listed request in an outage because of the time before the agent has read it", async () => {
    const tabId = await openPage("https://site.test/");
    const protection = { state: "degraded", cause: "lookups_failing" };
    proxy.mapEvent = (event) => [event.event === "status" ? { ...event, protection } : event];
    // These heartbeats make the extension learn the state.
    proxy.pauseLookups();
    await browser.evaluateScript(tabId, `void fetch("https://${createFalseMatchHost()}/")`);
    await sleep(2500);
    // As in a backlog, the agent sends other events while the request waits.
    await proxy.withholdRequestsDuring({ event: "result", id: -1 }, async () => {
      await browser.evaluateScript(tabId, `void (self.result = fetch("${LISTED_URL}").catch(() => "blocked"))`);
      await sleep(7000);
    });
    proxy.resumeLookups();
    assert.equal(await browser.evaluateScript(tabId, "self.result"), "blocked");
    expectNoRequest("phishing.test");
  });

  it("releases no listed request that the agent has not read, however many unsolicited statuses arrive", async () => {
    const tabId = await openPage("https://site.test/");
    const status = { event: "status", protection: { state: "degraded", cause: "lookups_failing" } };
    await proxy.withholdRequestsDuring(status, async () => {
      await runScript(tabId, `self.result = fetch("${LISTED_URL}").catch(() => "blocked"); open("${LISTED_URL}")`);
      await sleep(7000);
    });
    expectNoRequest("phishing.test");
    await waitForWarning("listed");
    assert.equal(await browser.evaluateScript(tabId, "self.result"), "blocked");
  });

  it("releases a request without a match whose check the agent has queued during an outage", async () => {
    const tabId = await openPage("https://site.test/");
    const [url, protection] = ["https://site.test/queued", { state: "degraded", cause: "lookups_failing" }];
    proxy.mapEvent = (event) =>
      event.url === url
        ? [{ event: "waiting", id: event.id }]
        : [event.event === "status" ? { ...event, protection } : event];
    try {
      await browser.evaluateScript(tabId, `void fetch("${url}")`);
      await waitUntil("the request arrives", () => site.findRequests("site.test/queued").length);
    } finally {
      // This ends the check whose result was dropped.
      proxy.mapEvent = (event) => [event];
      proxy.closeConnections();
      // This page is blocked if its check precedes the loss, and otherwise uses a new connection.
      await browser.openTab("http://ready.test/loss");
      const isDecided = async () => site.findRequests("ready.test/loss").length || (await listWarnings()).length;
      await waitUntil("the extension has seen the loss", isDecided);
      await waitUntilChecking();
    }
  });

  /** Runs `body` while the agent appears degraded, and the verdicts of `phishing.test` wait for `sendVerdicts`. */
  async function delayVerdictsDuring(hasReadPrefilter, body) {
    const protection = { state: "degraded", cause: "download_failed" };
    proxy.pauseLookups();
    proxy.mapEvent = (event) => {
      if (event.event === "suspected") return hasReadPrefilter ? [{ event: "waiting", id: event.id }] : [];
      return [event.event === "status" ? { ...event, protection } : event];
    };
    await body(() => proxy.resumeLookups());
  }

  it("replaces a page and empties a frame whose verdicts follow their release in an outage", async () => {
    const frameTabId = await openPage("https://site.test/");
    await delayVerdictsDuring(true, async (sendVerdicts) => {
      await embedFrame(frameTabId, `${LISTED_URL}frame`);
      await openPage(LISTED_URL);
      await browser.closeTab(await waitForToolbar(LISTED_URL, "?", /could not be checked/));
      sendVerdicts();
      await waitForWarningInPlace();
      await waitForEmptyFrame(frameTabId);
    });
  });

  it("warns about a download whose verdict follows its release in an outage", () =>
    delayVerdictsDuring(true, async (sendVerdicts) => {
      await clickLink(await openPage("https://site.test/"), `${LISTED_URL}file.txt`);
      await waitUntil("the file is saved", () => listFiles().includes("file.txt"));
      sendVerdicts();
      await waitForWarning("listed");
    }));

  it("holds a request in an outage until the agent has read the prefilter", () =>
    delayVerdictsDuring(false, async (sendVerdicts) => {
      await runScript(
        await openPage("https://site.test/"),
        `fetch("${LISTED_URL}data").catch(() => {}); open("${LISTED_URL}")`,
      );
      await sleep(7000);
      sendVerdicts();
      await waitForWarning("listed");
      expectNoRequest("phishing.test");
    }));

  it("keeps the later pages of a false match whose next check is refused", async () => {
    await waitUntilReconnected();
    const host = createFalseMatchHost();
    const tabId = await openPage(`https://${host}/0`);
    for (const path of ["/1", "/2"]) {
      await clickLink(tabId, path);
      await waitForPage(tabId, `https://${host}${path}`);
    }
    const protection = { state: "degraded", cause: "operator_unreachable" };
    const refusal = { status: "refused", code: "no_response", suspected: true };
    proxy.mapEvent = (event) => [
      { ...event, ...(event.url?.includes(host) && refusal), ...(event.protection && { protection }) },
    ];
    // The popup requests the status, whose change causes a check of every tab.
    await browser.closeTab(await waitForToolbar(`https://${host}/2`, "?", /could not be checked/));
    await runScript(tabId, "history.pushState(null, '', '/3')");
    await browser.closeTab(await waitForToolbar(`https://${host}/3`, "?", /could not be checked/));
    assert.deepEqual(await listWarnings(), []);
  });

  it("checks the open tabs again when only the prefilter is new", async () => {
    await waitUntilReconnected();
    const url = "https://site.test/open";
    await openPage(url);
    const countTabChecks = () => proxy.checks.filter((check) => check.url === url && check.caller === "#tabs").length;
    const previousCount = countTabChecks();
    proxy.mapEvent = (event) => [
      event.event === "status" ? { ...event, filter_version: event.filter_version + 1 } : event,
    ];
    await waitUntil(
      "the tab is checked",
      async () => (await readProtectionState()) && countTabChecks() > previousCount,
    );
  });

  it("holds requests while the agent restarts", async () => {
    const [tabId, linkTabId] = [await openPage("https://site.test/"), await openPage("https://site.test/")];
    const helperTabId = await openPage(`${browser.extensionUrl}src/warning.html`);
    const fetchUrls = `Promise.all(["/data", "${LISTED_URL}"].map((url) => fetch(url).then(({ status }) => status, () => "blocked")))`;
    proxy.stopServer();
    try {
      const readBadge = () => browser.evaluateScript(helperTabId, "chrome.action.getBadgeText({})");
      await waitUntil("the extension has seen the loss", async () => (await readBadge()) === "off");
      await browser.evaluateScript(tabId, `void setTimeout(() => (self.result = ${fetchUrls}), 1000)`);
      await clickLink(linkTabId, LISTED_URL);
      await sleep(3000);
    } finally {
      proxy.startServer();
    }
    await browser.closeTab(helperTabId);
    await waitForWarning("listed");
    assert.deepEqual(await waitUntil("the requests end", () => browser.evaluateScript(tabId, "self.result")), [
      200,
      "blocked",
    ]);
    expectNoRequest("phishing.test");
  });

  it("replaces a page that takes a listed URL while the agent hangs, when it answers", async () => {
    // Unlike the popup, this page requests no status, whose silence would cause a check of every tab.
    const helperTabId = await openPage(`${browser.extensionUrl}src/warning.html`);
    const tabId = await openPage("https://shared-host.test/");
    await waitUntil("the document is checked", () => countChecks("https://shared-host.test/") >= 2);
    await cluster.pauseNodesDuring("agent", async () => {
      assert.equal(await browser.evaluateScript(tabId, `fetch("/data").catch(() => "blocked")`), "blocked");
      await browser.evaluateScript(tabId, "history.pushState(null, '', '/downloads/silent')");
      const readBadge = `chrome.tabs.query({ url: "*://shared-host.test/downloads/*" }).then(([{ id }]) => chrome.action.getBadgeText({ tabId: id }))`;
      await waitUntil("the badge shows", async () => (await browser.evaluateScript(helperTabId, readBadge)) === "?");
      await browser.closeTab(helperTabId);
    });
    await waitForWarning("listed");
  });

  it("saves the response to a released POST if the agent then hangs, and sends no GET", async () => {
    const form = "<form method=post action=https://bank.test/file.txt>";
    const tabId = await openPage(createPageUrl("https://form.test/", form));
    let resumeResponses;
    site.responsesResumed = new Promise((resolve) => (resumeResponses = resolve));
    await runScript(tabId, "document.forms[0].submit()");
    await waitUntil("the POST arrives", () => site.findRequests("bank.test").length);
    await cluster.pauseNodesDuring("agent", async () => {
      resumeResponses();
      // The relay reports silence after 5 s.
      await sleep(9000);
    });
    await waitUntil("the file is saved", () => listFiles().includes("file.txt"));
    assert.deepEqual(
      site.findRequests("bank.test").map(({ method }) => method),
      ["POST"],
    );
  });

  it("blocks a suspected URL whose connection to the agent is lost", async () => {
    proxy.pauseLookups();
    await browser.openTab(LISTED_URL);
    await waitForWarning("suspected");
    proxy.closeConnections();
    await waitForWarning("refused", /probably dangerous/);
    expectNoRequest("phishing.test");
  });

  it("blocks requests while the agent closes each connection before its first event", async () => {
    const tabId = await openPage("https://site.test/");
    proxy.agentPath = "/nonexistent";
    proxy.closeConnections();
    try {
      // At most the first one uses the old connection.
      for (let index = 0; index < 10; index++) {
        const script = `fetch("${LISTED_URL}${index}").then(() => "sent", () => "blocked")`;
        assert.equal(await browser.evaluateScript(tabId, script), "blocked");
      }
      await clickLink(tabId, LISTED_URL);
      await waitForWarning("refused", /did not answer/);
      expectNoRequest("phishing.test");
    } finally {
      proxy.agentPath = cluster.socketPath;
      await waitUntilReconnected();
    }
  });

  it("blocks a suspected URL and opens an unlisted one while an operator is silent", async () => {
    await cluster.pauseNodesDuring("b-frontend", async () => {
      await browser.openTab("https://uncategorized.test/");
      await saveScreenshot("unconfirmed", await waitForWarning("refused", /probably dangerous/));
      await openPage("https://unlisted.test/");
    });
    await clickButton(await waitForWarning("refused"), "retry");
    await waitForWarning("listed");
    expectNoRequest("uncategorized.test");
  });

  it("opens pages without an agent unless the user prefers warnings, and checks them when it returns", async () => {
    const setPreference = (warnOnRefusal) =>
      evaluateInExtension(`chrome.storage.local.set({ warnOnRefusal: ${warnOnRefusal} })`);
    proxy.stopServer();
    try {
      // A check that is sent before the extension sees the loss is blocked as `connection_lost`.
      await waitUntil("the extension has seen the loss", async () => (await readProtectionState()) === "off");
      const tabId = await openPage(LISTED_URL);
      await saveScreenshot("popup-off", await waitForToolbar(LISTED_URL, "?", /not reachable.*Protection is off/));
      // Headless Firefox displays no notification.
      if (!IS_FIREFOX) assert.deepEqual(await evaluateInExtension("chrome.notifications.getAll()"), { refusal: true });
      await setPreference(true);
      await browser.openTab("https://unlisted.test/");
      await browser.closeTab(await waitForWarning("refused", /not reachable/));
      expectNoRequest("unlisted.test");
      proxy.startServer();
      assert.equal(await waitForWarning("listed"), tabId);
    } finally {
      proxy.startServer();
      await setPreference(false);
    }
  });

  it("holds the page that the browser starts with", async () => {
    await browser.stopBrowser();
    await browser.startBrowser([LISTED_URL]);
    await waitForWarning("listed");
    expectNoRequest("phishing.test");
  });

  it("holds a restored tab that was listed meanwhile", async () => {
    await browser.stopBrowser();
    await browser.restoreSession();
    await openPage("https://restored.test/");
    await browser.stopBrowser();
    await cluster.publishUrls("restored.test/");
    site.requests.length = 0;
    await browser.restoreSession();
    await waitForWarning("listed");
    expectNoRequest("restored.test");
  });

  it("prevents bug 2024: holds a page and a download in a private window", async () => {
    if (!IS_FIREFOX) {
      // The policy blocks the window until the user's consent, which the profile stores like this.
      await openPrivateWindow(LISTED_URL);
      const { id } = await waitUntil("the window opens", async () =>
        (await browser.listTabs()).find(({ url }) => url === LISTED_URL),
      );
      await waitUntil("the browser blocks it", async () =>
        /Blindlist/.test(await browser.evaluateScript(id, "document.body.innerText")),
      );
      await browser.stopBrowser();
      const path = join(browser.profileDirectory, "Default/Preferences");
      const preferences = JSON.parse(fs.readFileSync(path, "utf8"));
      preferences.extensions.settings[browser.extensionId].incognito = true;
      writeFile(path, preferences);
      await browser.startBrowser();
      await waitUntilChecking();
    }
    await openPrivateWindow(`${LISTED_URL}file.txt`);
    await browser.closeTab(await waitForWarning("listed"));
    await openPrivateWindow(LISTED_URL);
    const warningTabId = await waitForWarning("listed");
    expectNoRequest("phishing.test");
    assert.deepEqual(listFiles(), []);
    await clickButton(warningTabId, "proceed");
    await waitUntil("the page opens", () => site.findRequests("phishing.test").length);
    await waitForNoWarning();
    assert.deepEqual(
      await evaluateInExtension(
        `chrome.tabs.query({ url: "${LISTED_URL}" }).then((tabs) => tabs.map((tab) => tab.incognito))`,
      ),
      [true],
    );
  });

  it(
    "proceeds privately to a page that was listed while it was open in a private window",
    { skip: IS_FIREFOX && "its warning is in that tab" },
    async () => {
      const url = "https://private.test/";
      await openPrivateWindow(url);
      await waitUntil("the page opens", () => site.findRequests("private.test").length);
      await cluster.publishUrls("private.test/");
      await waitUntil("the page is gone", async () => (await browser.listTabs()).every((tab) => tab.url !== url));
      await clickButton(await waitForWarning("listed"), "proceed");
      await waitForNoWarning();
      const readStates = () =>
        evaluateInExtension(`chrome.tabs.query({ url: "${url}" }).then((tabs) => tabs.map((tab) => tab.incognito))`);
      await waitUntil("the page is private", async () => (assert.deepEqual(await readStates(), [true]), true));
    },
  );

  it("uses the installed host if the user's registration is outdated", async () => {
    await browser.stopBrowser();
    // Chromium refuses this manifest, and in Firefox no agent has the socket.
    const configPath = join(cluster.directory, "outdated.toml");
    writeFile(configPath, 'client_file = "client.toml"\napi_socket = "outdated.sock"\n');
    runBlindlist("extension", "register", "--config", configPath, "--extension-id", "a".repeat(32));
    await browser.startBrowser([LISTED_URL]);
    await waitForWarning("listed");
    expectNoRequest("phishing.test");
  });

  it("uses the user's own registration, and ends with the uninstallation", async () => {
    await browser.stopBrowser();
    await cluster.runCommand(["extension", "register"]);
    proxy.checks.length = 0;
    await browser.startBrowser([LISTED_URL]);
    await waitForWarning("listed");
    assert.deepEqual(proxy.checks, []);
    await browser.stopBrowser();
    runBlindlist("extension", "uninstall");
    await browser.startBrowser();
    if (IS_FIREFOX)
      assert.equal(
        await browser.evaluateInChrome(`Services.policies.isAllowed("uninstall-extension:extension@blindlist.org")`),
        true,
      );
    else await waitUntil("the worker has ended", async () => !(await browser.findWorker()));
  });
});
