// The extension in headless Chromium, against a local cluster. SCREENSHOT_DIRECTORY receives screenshots.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { existsSync } from "node:fs";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { after, afterEach, before, beforeEach, describe, it } from "./runner.js";
import { Cluster, LIST_PATH, closeTab, launchBrowser, startPageServer, waitUntil } from "./support.js";

/** @type {Cluster} */ let cluster;
/** @type {import("playwright-core").BrowserContext} */ let browser;
/** @type {import("playwright-core").Worker} */ let worker;
/** @type {import("playwright-core").Page} */ let page;
/** @type {Awaited<ReturnType<typeof startPageServer>>} */ let pages;

/** Registers the hooks that give a suite its cluster and browser, and each test a tab. @param {string[]} options */
function setUpSuite(options) {
  before(async () => {
    cluster = new Cluster();
    await cluster.start(options);
    const userDataDirectory = join(cluster.directory, "browser");
    await cluster.runCommand(["extension", "register", "--user-data-dir", userDataDirectory]);
    pages = await startPageServer();
    browser = await launchBrowser(userDataDirectory);
    worker = browser.serviceWorkers()[0] ?? (await browser.waitForEvent("serviceworker"));
    await waitUntil("the extension listens", () =>
      worker.evaluate(() => Boolean(globalThis.chrome?.runtime?.onMessage.hasListeners())),
    );
  });
  beforeEach(async () => void (page = await browser.newPage()));
  afterEach(() => closeTab(page));
  after(async () => {
    await browser?.close();
    pages?.server.close();
    await cluster.stop();
  });
}

/** @param {string} host */
function createUrl(host, path = "/") {
  return `http://${host}:${pages.port}${path}`;
}

/** Navigates as the user does from the address bar, without waiting for a load that a warning may interrupt. @param {string} url */
async function openUrl(url) {
  await worker.evaluate((url) => chrome.tabs.update({ url }), url);
}

/** @param {string} status @param {string} title */
async function waitForWarning(status, title, target = page) {
  await target.locator(`body.warning[data-status=${status}] h1`, { hasText: title }).waitFor();
}

/** Waits until the local page at `url` is open with a final verdict, which the toolbar button shows. @param {string} url @param {string} badgeText @param {string} title */
async function waitForPage(url, badgeText, title) {
  const getToolbarState = async () => {
    const [{ id: tabId, url }] = await chrome.tabs.query({ active: true, lastFocusedWindow: true });
    return [url, await chrome.action.getBadgeText({ tabId }), await chrome.action.getTitle({ tabId })].join(" ");
  };
  const expected = `${url} ${badgeText} Blindlist: ${title}`;
  await waitUntil(`the toolbar shows ${expected}`, async () => (await worker.evaluate(getToolbarState)) === expected);
  await page.getByText("Local page").waitFor();
}

/** @param {string} url */
async function openUnlistedPage(url) {
  await openUrl(url);
  await waitForPage(url, "", "Not listed");
}

/** Submits a form from a new unlisted page. @param {string} action */
async function submitForm(action, method = "post") {
  await openUnlistedPage(createUrl("form.test"));
  pages.requests.length = 0;
  await page.evaluate(
    (attributes) => {
      const form = Object.assign(document.createElement("form"), attributes);
      form.append(Object.assign(document.createElement("input"), { name: "amount", value: "5" }));
      document.body.appendChild(form).submit();
    },
    { method, action },
  );
}

/** Returns the tab that `action` opens. @param {() => Promise<unknown>} action */
async function waitForNewTab(action) {
  return (await Promise.all([browser.waitForEvent("page"), action()]))[0];
}

/** Makes every attachment fail until the service worker's `restoreDebugger` is called. */
async function disableDebugger() {
  await worker.evaluate(() => {
    const { attach } = chrome.debugger;
    Object.assign(globalThis, { restoreDebugger: () => Object.assign(chrome.debugger, { attach }) });
    Object.assign(chrome.debugger, { attach: () => Promise.reject(new Error("disabled by policy")) });
  });
}

function openPopup() {
  const url = new URL("popup.html", worker.url()).href;
  return waitForNewTab(() => worker.evaluate((url) => chrome.tabs.create({ url, active: false }), url));
}

/** @param {string} name */
async function saveScreenshot(name, target = page) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await target.screenshot({ path: join(directory, `${name}.png`) });
}

for (const options of [[], ["--prefilter"]]) {
  describe(`extension ${options}`, () => {
    setUpSuite(options);

    it("warns about a listed link and goes back to the previous page", async () => {
      const previousUrl = createUrl("shared-host.test");
      await openUnlistedPage(previousUrl);
      await page.evaluate(
        (url) => void (location.href = url),
        createUrl("secure-login.phishing.test", "/account/verify"),
      );
      await waitForWarning("listed", "Deceptive site");
      await page.getByText("Imitates the sign-in page of Example Bank").waitFor();
      await saveScreenshot("warning");
      await page.click("#back");
      await waitForPage(previousUrl, "", "Not listed");
    });

    it("goes back to a blank page if there is no previous page", async () => {
      await openUrl(createUrl("phishing.test"));
      await waitForWarning("listed", "Deceptive site");
      await page.click("#back");
      await page.waitForURL("about:blank");
    });

    it("proceeds to one origin in one tab", async () => {
      await openUrl(createUrl("toolbar.test"));
      await waitForWarning("listed", "unwanted software");
      await page.click("#proceed");
      await waitForPage(createUrl("toolbar.test"), "!", "This site distributes unwanted software");
      await openUrl(createUrl("toolbar.test", "/next"));
      await waitForPage(createUrl("toolbar.test", "/next"), "!", "This site distributes unwanted software");
      await openUrl(createUrl("www.toolbar.test"));
      await waitForWarning("listed", "unwanted software");
      await closeTab(page);
      page = await browser.newPage();
      await openUrl(createUrl("toolbar.test"));
      await waitForWarning("listed", "unwanted software");
    });

    it("warns about any hop of a redirect", async () => {
      for (const kind of ["redirect", "script"]) {
        for (const [source, target] of [
          ["unlisted.test", "phishing.test"],
          ["phishing.test", "unlisted.test"],
        ]) {
          await openUnlistedPage(createUrl("start.test"));
          await openUrl(createUrl(`${kind}.${source}`, `/?${kind}=${createUrl(target)}`));
          await waitForWarning("listed", "Deceptive site");
        }
      }
    });

    it("keeps the warning when it races with a script redirect", async () => {
      for (let index = 0; index < 10; index++) {
        await openUnlistedPage(createUrl("start.test"));
        await openUrl(createUrl(`race.phishing.test`, `/?script=${createUrl(`target-${index}.test`)}`));
        await waitForWarning("listed", "Deceptive site");
      }
    });

    it("warns about a listed page that reloads itself continuously", async () => {
      await openUrl(createUrl("loop.phishing.test", "/?reload"));
      await waitForWarning("listed", "Deceptive site");
    });

    it("checks a page that returns from history after it was listed", async () => {
      await openUnlistedPage(createUrl("later.test"));
      await openUnlistedPage(createUrl("unlisted.test"));
      const updatePath = join(cluster.directory, "update.jsonl");
      await writeFile(
        updatePath,
        JSON.stringify({ op: "upsert", url: "later.test/", threat_type: "other", detail: "" }),
      );
      await cluster.runCommand(["publish", "--update", updatePath]);
      await cluster.waitUntilListed("later.test");
      await page.evaluate(() => history.back());
      await waitForWarning("listed", "on the blocklist");
    });

    it("renders list text and URLs as text", async () => {
      const records = (await readFile(LIST_PATH, "utf8"))
        .trim()
        .split("\n")
        .map((line) => JSON.parse(line));
      const { detail } = records.find(({ url }) => url === "markup.test/");
      const url = createUrl("markup.test", `/?<b>&amp;"#${"x".repeat(1_500_000)}`);
      await openUrl(url);
      await waitForWarning("listed", "malware");
      const expected = [`${new URL(url).href.slice(0, 280)}…`, "markup.test/ (malware)", detail];
      assert.deepEqual((await page.locator("dd").allTextContents()).slice(0, 3), expected);
      assert.equal(await page.locator("dd *").count(), 0);
      await saveScreenshot("markup");
    });

    it("warns about a listed URL of the largest size, and keeps the native port", async () => {
      const url = createUrl("long.test", "/?").padEnd(2 * 1024 * 1024, "x\\");
      const updatePath = join(cluster.directory, "update.jsonl");
      const entries = [url, "long.test/short"].map((url) =>
        JSON.stringify({ op: "upsert", url, threat_type: "other" }),
      );
      await writeFile(updatePath, entries.join("\n"));
      await cluster.runCommand(["publish", "--update", updatePath]);
      await cluster.waitUntilListed("long.test/short");
      // A closed port is opened again for the next check.
      await worker.evaluate(() => {
        const { connectNative } = chrome.runtime;
        chrome.runtime.connectNative = (name) => (
          Object.assign(globalThis, { isReconnected: true }),
          connectNative(name)
        );
      });
      await openUrl(url);
      await waitForWarning("listed", "on the blocklist");
      await openUnlistedPage(createUrl("unlisted.test"));
      assert.equal(await worker.evaluate(() => "isReconnected" in globalThis), false);
    });

    it("does not repeat a submission to a listed site, and returns to the form", async () => {
      const url = createUrl("pay.toolbar.test", "/pay");
      await submitForm(url);
      await waitForWarning("listed", "unwanted software");
      await page.getByText("return to the form").click();
      await waitForPage(createUrl("form.test"), "", "Not listed");
      const requests = pages.requests.filter((request) => request.includes(url));
      assert.ok(requests.length <= 1 && requests.every((request) => request.startsWith("POST")), requests.join());
      await submitForm(url);
      await waitForPage(url, "!", "This site distributes unwanted software");
      assert.deepEqual(pages.requests, [`POST ${url} amount=5`]);
    });

    it("does not go back to the response of a submission", async () => {
      await submitForm(createUrl("shop.test", "/order"));
      await waitForPage(createUrl("shop.test", "/order"), "", "Not listed");
      await openUrl(createUrl("phishing.test"));
      await waitForWarning("listed", "Deceptive site");
      await page.click("#back");
      await waitForPage(createUrl("form.test"), "", "Not listed");
    });

    it("gives web pages no access to the agent or the warning page", async () => {
      await openUnlistedPage(createUrl("page.test"));
      const sendRequest = (/** @type {string} */ url) =>
        fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body: '{"threatInfo":{}}' }).then(
          (response) => response.status,
          () => "blocked",
        );
      assert.equal(await page.evaluate(sendRequest, cluster.safeBrowsingUrl), "blocked");
      const warningUrl = new URL("warning.html", worker.url()).href;
      assert.equal(
        await page.evaluate(
          (url) =>
            fetch(url).then(
              () => "loaded",
              () => "blocked",
            ),
          warningUrl,
        ),
        "blocked",
      );
      // After DNS rebinding a page has the same origin as the endpoint.
      const reboundUrl = cluster.safeBrowsingUrl.replace("127.0.0.1", "rebound.test");
      await page.goto(reboundUrl);
      assert.equal(await page.evaluate(sendRequest, reboundUrl), 403);
      const address = (await cluster.listNodes()).find(({ name }) => name === "agent")?.management_address;
      assert.equal((await page.goto(`http://${address}/status`))?.status(), 200);
      assert.equal((await page.goto(`http://${address?.replace("127.0.0.1", "rebound.test")}/status`))?.status(), 403);
    });

    it("shows a missing agent, and recovers", async () => {
      await cluster.runCommand(["cluster", "down", "agent"]);
      await openUrl(createUrl("unlisted.test"));
      await waitForPage(createUrl("unlisted.test"), "?", "The Blindlist agent is not reachable");
      await cluster.runCommand(["cluster", "start"]);
      await openUnlistedPage(createUrl("unlisted.test", "/recovered"));
    });
  });
}

describe("extension with refusals", () => {
  setUpSuite([]);

  it("opens the page and shows the refusal in the toolbar, the popup and a notification", async () => {
    await cluster.pauseNodesDuring("b-frontend", async () => {
      await openUrl(createUrl("refused.test"));
      await waitForPage(createUrl("refused.test"), "?", "This page could not be checked");
      await waitUntil(
        "a notification shows",
        async () => "refusal" in (await worker.evaluate(() => chrome.notifications.getAll())),
      );
      const popup = await openPopup();
      await popup.getByText("This page could not be checked").waitFor();
      await popup.getByText("Protection is off").waitFor();
      await popup.locator("#protection-reason", { hasText: "cannot be reached" }).waitFor();
      await saveScreenshot("popup", popup);
      await closeTab(popup);
      assert.equal(await worker.evaluate(() => chrome.action.getBadgeText({})), "off");
    });
  });

  it("shows that protection is on, and the age of the list", async () => {
    await waitUntil(
      "the badge clears",
      async () => (await worker.evaluate(() => chrome.action.getBadgeText({}))) === "",
    );
    const popup = await openPopup();
    await popup.getByText("Protection is on").waitFor();
    await popup.getByText(/^The list was published \d+ (second|minute)s? ago\.$/).waitFor();
    await closeTab(popup);
  });

  it("shares a cache within a site only", async () => {
    const targetUrl = createUrl("cached.test");
    const sources = ["a.first.test", "b.first.test", "second.test"];
    const tabs = [];
    for (const host of sources) {
      tabs.push((page = await browser.newPage()));
      await openUnlistedPage(createUrl(host));
    }
    /** @param {import("playwright-core").Page} tab */
    const followLink = async (tab) => {
      await (page = tab).bringToFront();
      await page.evaluate((url) => void (location.href = url), targetUrl);
    };
    const [first, sameSite, otherSite] = tabs;
    await followLink(first);
    await waitForPage(targetUrl, "", "Not listed");
    // Only a cache can answer while an operator is paused.
    await cluster.pauseNodesDuring("b-frontend", async () => {
      await followLink(sameSite);
      await waitForPage(targetUrl, "", "Not listed");
      await followLink(otherSite);
      await waitForPage(targetUrl, "?", "This page could not be checked");
    });
  });

  it("refuses the checks of pages before their size makes the agent stop reading", async () => {
    await page.goto(new URL("popup.html", worker.url()).href);
    const checkLongUrls = (/** @type {string[]} */ callers) => {
      const url = "http://unlisted.test/?".padEnd(2_000_000, "x");
      return Promise.all(callers.map((caller) => chrome.runtime.sendMessage({ type: "check", url, caller })));
    };
    await cluster.pauseNodesDuring("agent", async () => {
      const verdicts = await page.evaluate(checkLongUrls, [...Array(5).fill("page.test"), "#browser"]);
      const expected = [...Array(4).fill("agent_unavailable"), "queue_full", "agent_unavailable"];
      assert.deepEqual(
        verdicts.map(({ code }) => code),
        expected,
      );
    });
  });

  it("can warn about a refusal, and checks again on request", async () => {
    await page.goto(new URL("popup.html", worker.url()).href);
    await page.check("#warn-on-refusal");
    await cluster.pauseNodesDuring("agent", async () => {
      await openUrl(createUrl("strict.test"));
      await waitForWarning("refused", "agent is not reachable");
      await saveScreenshot("refused");
    });
    await page.click("#retry");
    await waitForPage(createUrl("strict.test"), "", "Not listed");
  });
});

describe("extension with a short queue", () => {
  // One slot per tick, for which the queue holds exactly the 30 lookups of the largest URL.
  setUpSuite(["--clients", "4", "--slots-per-tick", "4"]);

  it("warns about a refusal that a page causes by filling its queue share", async () => {
    await openUnlistedPage(createUrl("page.test"));
    const targetUrl = createUrl("a.b.c.d.phishing.test", "/1/2/3/4.html?query");
    const fillerUrl = createUrl("a.b.c.d.filler.test", `/1/2/3/4.html?redirect=${targetUrl}`);
    await page.evaluate((url) => void (location.href = url), fillerUrl);
    await waitForWarning("refused", "could not be checked");
    await page.getByText("queue_full:").waitFor();
  });

  it("finds a listed URL among more same-document URLs than the queue holds", async () => {
    await openUnlistedPage(createUrl("a.b.c.shared-host.test"));
    await page.evaluate(() => {
      for (const name of ["a", "b", "downloads", "c"]) history.replaceState(null, "", `/${name}/1/2?query`);
    });
    await waitForWarning("listed", "distributes malware");
  });

  it("warns about a URL whose encoded dot segments need more lookups than the queue holds", async () => {
    await openUrl(createUrl("a.b.c.d.phishing.test", "/1/2/3/..%2F..%2F..%2F4/5/6/7?query"));
    await waitForWarning("refused", "could not be checked");
    await page.getByText("too_many_lookups:").waitFor();
  });
});

describe("extension with slow lookups", () => {
  // A record takes at least 2.4 s, and 16-bit prefixes make a collision easy to find.
  setUpSuite([
    "--profile",
    "fleet",
    "--tick-ms",
    process.env.TICK_MS ?? "5000",
    "--clients",
    "16",
    "--set",
    "generation.prefilter_bits=16",
  ]);

  /** Returns the neutral tab that `action` opens. @param {() => Promise<unknown>} action */
  async function waitForNeutralTab(action) {
    const neutralTab = await waitForNewTab(action);
    await waitForWarning("suspected", "Checking this address", neutralTab);
    return neutralTab;
  }

  /** @param {string} url */
  const followLink = (url) => page.evaluate((url) => void (location.href = url), url);

  it("covers a false match with a neutral page, and requests a single-use link and its redirect once", async () => {
    const host = findCollidingHost("phishing.test");
    const [url, targetUrl] = [createUrl(host, "/once?redirect=/account"), createUrl(host, "/account")];
    pages.requests.length = 0;
    const neutralTab = await waitForNeutralTab(() => openUrl(url));
    await neutralTab.getByText(/^Up to \d+ s left$/).waitFor();
    assert.ok(await neutralTab.getByRole("progressbar").isVisible());
    await saveScreenshot("suspected", neutralTab);
    await neutralTab.waitForEvent("close", { timeout: 60_000 });
    await waitForPage(targetUrl, "", "Not listed");
    assert.deepEqual(pages.requests, [`GET ${url}`, `GET ${targetUrl}`]);

    let newTabCount = 0;
    browser.on("page", () => newTabCount++);
    await closeTab(page);
    page = await browser.newPage();
    await openUnlistedPage(createUrl(host, "/cached"));
    assert.equal(newTabCount, 1);
  });

  it("returns to a page that it could not pause after a false match, and repeats no request", async () => {
    const url = createUrl(findCollidingHost("markup.test"), "/pay");
    await disableDebugger();
    try {
      await submitForm(url);
      await waitForWarning("refused", "probably dangerous");
      await waitForPage(url, "", "Not listed");
      assert.deepEqual(pages.requests, [`POST ${url} amount=5`]);
    } finally {
      await worker.evaluate("void restoreDebugger()");
    }
  });

  it("covers a listed page after a false match on its origin", async () => {
    const createExpression = (/** @type {number} */ index) => `shared-host.test/${index}`;
    const path = `/${findCollidingIndex("uncategorized.test/", createExpression)}`;
    const url = createUrl("shared-host.test", path);
    await (await waitForNeutralTab(() => openUrl(url))).waitForEvent("close", { timeout: 60_000 });
    await waitForPage(url, "", "Not listed");
    await waitForNeutralTab(() => followLink(createUrl("shared-host.test", "/downloads/")));
    await waitForWarning("listed", "distributes malware");
  });

  it("sends a GET form with a false match once, and its download arrives once", async () => {
    const url = createUrl(findCollidingHost("toolbar.test"), "/file.bin");
    const downloading = page.waitForEvent("download");
    await (await waitForNeutralTab(() => submitForm(url, "get"))).waitForEvent("close", { timeout: 60_000 });
    assert.equal(await readFile(await (await downloading).path(), "utf8"), "Local file");
    assert.deepEqual(pages.requests, [`GET ${url}?amount=5`]);
    assert.equal(page.url(), createUrl("form.test"));
  });

  it("deletes a listed download that arrived before its record", async () => {
    await openUnlistedPage(createUrl("page.test"));
    const downloading = page.waitForEvent("download");
    const url = createUrl("short.test", `/?redirect=${createUrl("shared-host.test", "/downloads/file.bin")}`);
    await waitForNeutralTab(() => followLink(url));
    const path = await (await downloading).path();
    await waitForWarning("listed", "distributes malware");
    await waitUntil("the file is deleted", async () => !existsSync(path));
  });

  it("keeps a suspected page covered, and replaces it once it is listed although the user did not wait", async () => {
    const neutralTab = await waitForNeutralTab(() => openUrl(createUrl("phishing.test")));
    const isActive = () => neutralTab.evaluate(async () => Boolean((await chrome.tabs.getCurrent())?.active));
    await page.bringToFront();
    await waitUntil("the neutral tab is in front again", isActive);
    await Promise.all([
      neutralTab.waitForEvent("close"),
      neutralTab
        .getByText("Continue without waiting")
        .click()
        .catch(() => {}),
    ]);
    await waitForWarning("listed", "Deceptive site");
  });
});

describe("extension with suspected URLs and refusals", () => {
  setUpSuite(["--set", "generation.prefilter_bits=16"]);

  /** Returns the warning tab of `url`, which is opened while an operator is paused. @param {string} url */
  async function openRefusedUrl(url) {
    const opening = browser.waitForEvent("page");
    await cluster.pauseNodesDuring("b-frontend", async () => {
      await openUrl(url);
      await waitForWarning("refused", "probably dangerous", await opening);
    });
    return opening;
  }

  it("warns if the confirmation is refused, and replaces the page if a second check lists it", async () => {
    const warningTab = await openRefusedUrl(createUrl("phishing.test"));
    await Promise.all([warningTab.waitForEvent("close"), warningTab.click("#retry").catch(() => {})]);
    await waitForWarning("listed", "Deceptive site");
  });

  it("checks and keeps the whole of a long suspected URL", async () => {
    const url = createUrl(findCollidingHost("markup.test"), `/?${"x".repeat(1_500_000)}`);
    const warningTab = await openRefusedUrl(url);
    await Promise.all([warningTab.waitForEvent("close"), warningTab.click("#retry").catch(() => {})]);
    await waitUntil("the page opens", async () => page.url().startsWith("http"));
    assert.ok(page.url() === url, `the URL has ${page.url().length} of ${url.length} characters`);
  });

  it("does not close a warning tab in which the user has opened another page", async () => {
    const warningTab = await openRefusedUrl(createUrl("uncategorized.test"));
    await warningTab.goto(createUrl("other.test"));
    await page.bringToFront();
    await openUnlistedPage(createUrl("next.test"));
    assert.equal(await warningTab.textContent("h1"), "Local page");
    await closeTab(warningTab);
  });

  it("neither repeats nor alters a suspected submission that proves not to be listed", async () => {
    const url = createUrl(findCollidingHost("toolbar.test"), "/pay");
    /** @type {import("playwright-core").Page | undefined} */
    let warningTab;
    await openUnlistedPage(createUrl("form.test"));
    await cluster.pauseNodesDuring("b-frontend", async () => {
      [warningTab] = await Promise.all([browser.waitForEvent("page"), submitForm(url)]);
      await warningTab.locator("body.warning[data-status=refused] h1", { hasText: "probably dangerous" }).waitFor();
    });
    await Promise.all([warningTab?.waitForEvent("close"), warningTab?.click("#retry").catch(() => {})]);
    await page.getByText("Local page").waitFor();
    assert.equal(page.url(), url);
    assert.deepEqual(pages.requests, [`POST ${url} amount=5`]);
  });

  it("leaves the response of a suspected submission on request", async () => {
    const url = createUrl("pay.phishing.test", "/pay");
    await openUnlistedPage(createUrl("form.test"));
    await cluster.pauseNodesDuring("b-frontend", async () => {
      const [warningTab] = await Promise.all([browser.waitForEvent("page"), submitForm(url)]);
      await warningTab.getByText("probably dangerous").waitFor();
      await page.waitForURL(url, { waitUntil: "commit" });
      // The tab may close before the click is acknowledged.
      await Promise.all([warningTab.waitForEvent("close"), warningTab.click("#back").catch(() => {})]);
      await page.waitForURL(createUrl("form.test"));
    });
    assert.deepEqual(pages.requests, [`POST ${url} amount=5`, `GET ${createUrl("form.test")}`]);
  });
});

describe("extension with hostile pages", () => {
  setUpSuite(["--set", "generation.prefilter_bits=16"]);
  afterEach(() =>
    Promise.all(
      browser
        .pages()
        .slice(1)
        .map((tab) => closeTab(tab)),
    ),
  );

  /** @param {string} host @param {string} body */
  const createPageUrl = (host, body, path = "/") => createUrl(host, `${path}?body=${encodeURIComponent(body)}`);
  /** @param {string} script */
  const runScript = (script) => page.evaluate(`void setTimeout(() => { ${script} })`);
  const countBeacons = () => pages.requests.filter((request) => /\/beacon-\w+$/.test(request)).length;
  /** @param {string} name */
  const createBeaconScript = (name) =>
    `setInterval(() => { console.log("${name}"); fetch(origin + "/beacon-${name}") }, 50)`;

  /** Waits until the only page in any tab is a warning for a listed URL, and has been for a second. */
  function waitForOnlyWarning() {
    const listUrls = () =>
      browser
        .pages()
        .slice(1)
        .map((tab) => decodeURIComponent(tab.url()));
    return waitUntil("a warning has replaced the page", async () => {
      const [url = "", ...otherUrls] = listUrls();
      if (!/^chrome-extension:.*"status":"listed"/.test(url) || url.includes("pageTabId") || otherUrls.length > 0)
        return false;
      await sleep(1000);
      return listUrls().join() === url;
    });
  }

  /** Runs `action` while no record arrives, and returns the warning tab. @param {() => Promise<unknown>} action */
  async function runWithoutRecords(action, onCovered = async () => {}) {
    const opening = browser.waitForEvent("page");
    await cluster.pauseNodesDuring("b-frontend", async () => {
      await action();
      await waitForWarning("refused", "probably dangerous", await opening);
      await onCovered();
    });
    return opening;
  }

  /** Runs `action`, and waits until the one download that it starts is deleted. @param {() => Promise<unknown>} action */
  async function expectDeletedDownload(action) {
    const downloading = page.waitForEvent("download");
    let path = "";
    const warningTab = await runWithoutRecords(action, async () => void (path = await (await downloading).path()));
    assert.ok(existsSync(path));
    await warningTab.click("#retry").catch(() => {});
    await waitUntil("the file is deleted", async () => !existsSync(path));
    await waitForOnlyWarning();
  }

  it("pauses the scripts of a suspected page, its frames and its workers, and resumes them after a false match", async () => {
    const frameUrl = createPageUrl("frame.test", `<script>${createBeaconScript("frame")}</script>`);
    const workerScript = `new Worker(URL.createObjectURL(new Blob([${JSON.stringify(createBeaconScript("worker"))}])))`;
    const body = `Local page<iframe src="${frameUrl}"></iframe><script>${workerScript}; ${createBeaconScript("page")}</script>`;
    const names = new Set();
    page.on("console", (message) => message.type() === "log" && names.add(message.text()));
    await openUnlistedPage(createPageUrl("application.test", body));
    await waitUntil("all scripts run", async () => names.size === 3);
    const index = findCollidingIndex("phishing.test/", (index) => `application.test/${index}`);
    const warningTab = await runWithoutRecords(
      () => runScript(`history.pushState(null, "", "/${index}")`),
      () =>
        waitUntil("no script runs and no request arrives for 2 s", async () => {
          names.clear();
          pages.requests.length = 0;
          await sleep(2000);
          return names.size + pages.requests.length === 0;
        }),
    );
    await warningTab.click("#retry").catch(() => {});
    await waitUntil("all scripts run again", async () => names.size === 3 && countBeacons() >= 3);
    assert.equal(pages.requests.length, countBeacons());
  });

  it("loads a paused popup completely after a false match, and requests each of its resources once", async () => {
    const host = findCollidingHost("markup.test");
    const scriptUrl = createPageUrl(host, "document.title = 'loaded'", "/a.js");
    const url = createPageUrl(host, `<script src="${new URL(scriptUrl)}"></script>`);
    await openUnlistedPage(createUrl("opener.test"));
    const popup = await waitForNewTab(() => page.evaluate(() => void open("", "_blank", "width=400,height=500")));
    pages.requests.length = 0;
    const warningTab = await runWithoutRecords(() => popup.evaluate(`void setTimeout(() => (location = "${url}"))`));
    await warningTab.click("#retry").catch(() => {});
    await popup.waitForFunction(() => document.title === "loaded" && opener);
    const hasPopup = async () => (await chrome.windows.getAll()).some(({ type }) => type === "popup");
    await waitUntil("the page is in a popup again", () => worker.evaluate(hasPopup));
    assert.deepEqual(
      pages.requests,
      [url, scriptUrl].map((url) => `GET ${new URL(url)}`),
    );
  });

  it("lets a paused page send nothing while a warning replaces it", async () => {
    const script = `onpagehide = onunload = () => navigator.sendBeacon("/beacon-unload"); ${createBeaconScript("page")}`;
    const warningTab = await runWithoutRecords(() =>
      openUrl(createPageUrl("phishing.test", `<script>${script}</script>`)),
    );
    pages.requests.length = 0;
    await warningTab.click("#retry").catch(() => {});
    await waitForOnlyWarning();
    await sleep(1000);
    assert.deepEqual(pages.requests, []);
  });

  it("replaces a suspected page that it cannot pause", async () => {
    await disableDebugger();
    await openUnlistedPage(createUrl("shared-host.test"));
    await cluster
      .pauseNodesDuring("b-frontend", async () => {
        await runScript(`history.pushState(null, "", "/downloads/unpaused")`);
        await waitForWarning("refused", "probably dangerous");
      })
      .finally(() => worker.evaluate("void restoreDebugger()"));
  });

  it("pauses the service worker of a suspected page, and resumes it after a false match", async () => {
    await openUnlistedPage(createUrl("paused.localhost"));
    const script = `onmessage = (event) => { event.waitUntil(new Promise(() => {})); ${createBeaconScript("service")} }`;
    await page.evaluate(
      async (url) => {
        await navigator.serviceWorker.register(url);
        (await navigator.serviceWorker.ready).active?.postMessage("start");
      },
      createPageUrl("paused.localhost", script, "/w.js"),
    );
    await waitUntil("the service worker runs", async () => countBeacons() > 0);
    const index = findCollidingIndex("phishing.test/", (index) => `paused.localhost/${index}`);
    const warningTab = await runWithoutRecords(
      () => runScript(`history.pushState(null, "", "/${index}")`),
      () =>
        waitUntil("no request arrives for 2 s", async () => {
          pages.requests.length = 0;
          await sleep(2000);
          return pages.requests.length === 0;
        }),
    );
    await warningTab.click("#retry").catch(() => {});
    await waitUntil("the service worker runs again", async () => countBeacons() >= 3);
    const session = await browser.newCDPSession(page);
    await session.send("Storage.clearDataForOrigin", {
      origin: createUrl("paused.localhost", ""),
      storageTypes: "all",
    });
  });

  for (const [name, script] of Object.entries({
    "asks to stay": "onbeforeunload = (event) => event.preventDefault()",
    "opens dialogs in a loop": "while (true) alert('Call support')",
    "never yields": "onbeforeunload = () => {}; while (true);",
    "stops every navigation": "setInterval(() => { stop(); history.back(); history.forward() })",
  })) {
    it(`replaces a listed page that ${name}`, async () => {
      // The user chooses to stay, and leaves other dialogs open.
      page.on("dialog", (dialog) => dialog.type() === "beforeunload" && dialog.dismiss().catch(() => {}));
      await openUnlistedPage(createUrl("shared-host.test"));
      await page.click("h1");
      await runScript(`history.pushState(null, "", "/downloads/"); ${script}`);
      await waitForOnlyWarning();
    });
  }

  it("keeps the verdict of a listed page that goes back in the history", async () => {
    await openUnlistedPage(createUrl("start.test"));
    await openUnlistedPage(createUrl("back.shared-host.test"));
    await runScript(`history.replaceState(null, "", "/downloads/"); history.back()`);
    await waitForOnlyWarning();
  });

  it("warns about a page whose verdict arrives after the extension's timeout", async () => {
    const url = createUrl("late.phishing.test");
    await cluster.pauseNodesDuring("agent", async () => {
      await openUrl(url);
      await waitForPage(url, "?", "The Blindlist agent is not reachable");
    });
    await waitForOnlyWarning();
  });

  it("checks a hop that a site's service worker requests", async () => {
    await cluster.publishUrls("worker.localhost/bad/");
    await openUnlistedPage(createUrl("worker.localhost"));
    const scriptUrl = createPageUrl(
      "worker.localhost",
      "onfetch = (event) => event.respondWith(fetch(event.request))",
      "/w.js",
    );
    await page.evaluate(async (url) => {
      await navigator.serviceWorker.register(url);
      await navigator.serviceWorker.ready;
    }, scriptUrl);
    await openUrl(createUrl("worker.localhost", "/?redirect=/bad/?redirect=/final"));
    await waitForOnlyWarning();
  });

  it("does not say that a listed page is not listed after it starts an unlisted navigation", async () => {
    const url = createUrl("toolbar.test");
    await openUrl(url);
    await waitForWarning("listed", "unwanted software");
    await page.click("#proceed");
    await waitForPage(url, "!", "This site distributes unwanted software");
    await runScript(`location = "${createUrl("unlisted.test", "/?empty")}"`);
    await waitUntil("the request arrives", async () => pages.requests.some((request) => request.endsWith("?empty")));
    await sleep(1000);
    await waitForPage(url, "!", "This site distributes unwanted software");
  });

  for (const [name, target] of Object.entries({
    blob: "URL.createObjectURL(new Blob(['payload']))",
    data: "'data:text/plain,payload'",
    unlisted: "'/file.bin'",
  })) {
    it(`deletes a listed page's download of a ${name} URL`, async () => {
      await cluster.publishUrls(`${name}.test/bad`);
      await openUnlistedPage(createUrl(`${name}.test`));
      const link = `Object.assign(document.createElement("a"), { href: ${target}, download: "a.txt", rel: "noreferrer" })`;
      await expectDeletedDownload(() => runScript(`history.pushState(null, "", "/bad"); ${link}.click()`));
    });
  }
});

describe("extension with downloads in several tabs", () => {
  setUpSuite([]);
  afterEach(async () => {
    for (const tab of browser.pages().slice(1)) await closeTab(tab);
    await worker.evaluate(() => chrome.downloads.erase({}));
    // A closed page remains a possible source for 2 s.
    await sleep(2500);
  });

  /** Returns scripts that each start one download, whose MIME type ends in `label`. @param {string} label */
  function createDownloadScripts(label) {
    const blobUrl = `URL.createObjectURL(new Blob(['1'], { type: 'application/${label}' }))`;
    const dataUrl = `'data:application/${label},' + Math.random()`;
    const createLink = (/** @type {string} */ url, owner = "document") =>
      `Object.assign(${owner}.createElement('a'), { href: ${url}, download: 'a', rel: 'noreferrer' })`;
    const createFrame = (/** @type {object} */ attributes) =>
      `document.body.appendChild(Object.assign(document.createElement('iframe'), ${JSON.stringify(attributes)}))`;
    const body = `<body><script>document.body.appendChild(${createLink(blobUrl)}).click()</script>`;
    return {
      blob: `${createLink(blobUrl)}.click()`,
      data: `${createLink(dataUrl)}.click()`,
      longData: `${createLink(`${dataUrl} + 'x'.repeat(3e6)`)}.click()`,
      dataInNewTab: `open(${dataUrl})`,
      dataAsFrame: `${createFrame({})}.src = ${dataUrl}`,
      crossOriginFrame: createFrame({ src: createUrl("cdn.test", `/?body=${encodeURIComponent(body)}`) }),
      sandboxedFrame: createFrame({ sandbox: "allow-scripts allow-downloads", srcdoc: body }),
      // The extension wraps only the methods of the link's own document.
      unreported: `HTMLElement.prototype.click.call(${createLink(dataUrl, `${createFrame({})}.contentDocument`)})`,
    };
  }

  /** Returns the label of each complete download whose file exists. */
  async function listFiles() {
    const downloads = await worker.evaluate(() => chrome.downloads.search({ state: "complete" }));
    return downloads.filter(({ filename }) => existsSync(filename)).map(({ mime }) => mime.split("/")[1]);
  }

  /** @param {import("playwright-core").Page | import("playwright-core").Frame} tab @param {string[]} scripts */
  async function runDownloads(tab, scripts) {
    for (const script of scripts) {
      const fileCount = (await listFiles()).length;
      await tab.evaluate(`void (${script})`);
      await waitUntil(`${script} has saved a file`, async () => (await listFiles()).length > fileCount);
    }
  }

  /** Runs the scripts in two pages of one origin, before the verdict. @param {string[]} listedScripts @param {string[]} unlistedScripts */
  async function expectOnlyUnlistedFiles(listedScripts, unlistedScripts) {
    await openUnlistedPage(createUrl("shared-host.test"));
    const unlistedPage = page;
    page = await browser.newPage();
    await cluster.pauseNodesDuring("agent", async () => {
      await page.goto(createUrl("shared-host.test", "/downloads/"));
      await runDownloads(page, listedScripts);
      await runDownloads(unlistedPage, unlistedScripts);
    });
    await waitForWarning("listed", "distributes malware");
    await waitUntil("the listed page's files are deleted", async () => !(await listFiles()).includes("listed"));
    await sleep(1000);
    assert.deepEqual(await listFiles(), Array(unlistedScripts.length).fill("unlisted"));
  }

  it("deletes the downloads of a listed page, its frames and its new tabs, and none of another tab", async () => {
    const listedScripts = createDownloadScripts("listed");
    await expectOnlyUnlistedFiles(
      Object.values(listedScripts).filter((script) => script !== listedScripts.unreported),
      Object.values(createDownloadScripts("unlisted")),
    );
  });

  it("deletes an unreported download that only a listed page can have started", async () => {
    const { blob, data } = createDownloadScripts("unlisted");
    await expectOnlyUnlistedFiles([createDownloadScripts("listed").unreported], [blob, data]);
  });

  /** Opens a page of `shared-host.test` by `window.open` from the current one. @param {string} path */
  async function openWindow(path, features = "") {
    const url = createUrl("shared-host.test", path);
    const tab = await waitForNewTab(() => page.evaluate(`void open("${url}", "viewer", "${features}")`));
    await tab.waitForURL(url);
    return tab;
  }

  /** Runs `action` from an unlisted page before any verdict. @param {() => Promise<void>} action @param {number} expectedCount */
  async function expectFileCount(action, expectedCount) {
    await openUnlistedPage(createUrl("shared-host.test"));
    await cluster.pauseNodesDuring("agent", action);
    await waitUntil("a warning opens", async () => browser.pages().some((tab) => tab.url().includes("warning.html")));
    await waitUntil("the listed files are deleted", async () => (await listFiles()).length <= expectedCount);
    await sleep(1000);
    assert.equal((await listFiles()).length, expectedCount);
  }

  const createFileUrl = () => `"${createUrl("cdn.test", "/file.bin")}"`;

  it("keeps a download without a referrer path that targets the tab of a listed page with the same origin", () =>
    expectFileCount(async () => {
      await openWindow("/downloads/");
      const link = `Object.assign(document.createElement("a"), { href: ${createFileUrl()}, target: "viewer" })`;
      await runDownloads(page, [`open(${createFileUrl()}, "viewer")`, `${link}.click()`]);
    }, 2));

  it("deletes the download of a listed page's link although its opener has the same origin", () =>
    expectFileCount(async () => {
      const link = `Object.assign(document.createElement("a"), { href: ${createFileUrl()} })`;
      await runDownloads(await openWindow("/downloads/"), [`${link}.click()`]);
    }, 0));

  it("deletes the download of a listed page's script after a noopener link of the same origin", () =>
    expectFileCount(async () => {
      await runDownloads(await openWindow("/downloads/", "noopener"), [`location = ${createFileUrl()}`]);
    }, 0));

  it("deletes a download in a listed page's empty window although its opener has the same origin", () =>
    expectFileCount(async () => {
      const tab = await openWindow("/downloads/");
      await waitForNewTab(() => tab.evaluate(`void (window.popup = open(""))`));
      await runDownloads(tab, [`popup.location = ${createFileUrl()}`]);
    }, 0));

  it("deletes the download of a listed page's frame although its opener has a frame of the same origin", () =>
    expectFileCount(async () => {
      const tab = await openWindow("/downloads/");
      const sandbox = "allow-scripts allow-same-origin allow-top-navigation allow-downloads";
      const html = `<iframe sandbox='${sandbox}' src='${createUrl("ads.test")}'></iframe>`;
      for (const owner of [page, tab]) {
        await Promise.all([
          owner.waitForEvent("framenavigated"),
          owner.evaluate(`document.body.innerHTML = "${html}"`),
        ]);
      }
      await runDownloads(tab.frames()[1], [`top.location = ${createFileUrl()}`]);
    }, 0));

  // Bug 1043. It asserts the wrong result, and so fails once that is fixed.
  it("known issue: keeps the download of a listed page's script if its opener has the same origin", () =>
    expectFileCount(async () => {
      await runDownloads(await openWindow("/downloads/"), [`location = ${createFileUrl()}`]);
    }, 1));

  it("deletes a download that either of two listed pages can have started", () =>
    expectFileCount(async () => {
      await page.goto(createUrl("shared-host.test", "/downloads/first"));
      await runDownloads(await openWindow("/downloads/second"), [`location = ${createFileUrl()}`]);
    }, 0));

  it("deletes the download of an empty document to which a listed page has navigated its tab", () =>
    expectFileCount(async () => {
      await page.goto(createUrl("shared-host.test", "/downloads/"));
      await page.evaluate(`void (location = "about:blank")`);
      await page.waitForURL("about:blank");
      await runDownloads(page, [createDownloadScripts("listed").blob]);
    }, 0));

  it("keeps an extension's download while a listed page with a frame is open", async () => {
    await cluster.pauseNodesDuring("agent", async () => {
      await page.goto(createUrl("phishing.test", "/?body=<iframe></iframe>"));
      await worker.evaluate(() => chrome.downloads.download({ url: "data:application/extension,1" }));
      await waitUntil("the file is saved", async () => (await listFiles()).length > 0);
    });
    await waitForWarning("listed", "Deceptive site");
    await sleep(1000);
    assert.deepEqual(await listFiles(), ["extension"]);
  });

  it("keeps the downloads of a page that the user has accepted, and stores no check for them", async () => {
    await openUrl(createUrl("toolbar.test"));
    await waitForWarning("listed", "unwanted software");
    await page.click("#proceed");
    await waitForPage(createUrl("toolbar.test"), "!", "This site distributes unwanted software");
    const scripts = createDownloadScripts("accepted");
    await runDownloads(page, Object.values(scripts));
    await cluster.pauseNodesDuring("agent", async () => {
      await runDownloads(page, [scripts.blob]);
      assert.doesNotMatch(JSON.stringify(await worker.evaluate(() => chrome.storage.local.get())), /toolbar/);
    });
    await sleep(1000);
    assert.equal((await listFiles()).length, Object.keys(scripts).length + 1);
    assert.equal(page.url(), createUrl("toolbar.test"));
  });
});

/** Returns an unlisted host whose hash starts with the same 16 bits as that of `listedHost`. @param {string} listedHost */
function findCollidingHost(listedHost) {
  return `collision-${findCollidingIndex(`${listedHost}/`, (index) => `collision-${index}.test/`)}.test`;
}

/** @param {string} listedExpression @param {(index: number) => string} createExpression */
function findCollidingIndex(listedExpression, createExpression) {
  const getPrefix = (/** @type {string} */ text) => createHash("sha256").update(text).digest().readUInt16BE();
  for (let index = 0; ; index++) {
    if (getPrefix(createExpression(index)) === getPrefix(listedExpression)) return index;
  }
}
